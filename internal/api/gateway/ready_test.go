package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func TestGatewayIsNotReadyWithARefusedToken(t *testing.T) {
	var own, foreign auth.Authority
	own.SetKeys([]*auth.Key{auth.GenerateKey()})
	foreign.SetKeys([]*auth.Key{auth.GenerateKey()})
	metadata := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleAnonymous}, nil })
	protocol.VerifyToken.Handle(metadata, func(_ context.Context, request *protocol.VerifyTokenRequest) (*protocol.VerifyTokenResponse, error) {
		return &protocol.VerifyTokenResponse{}, own.VerifyToken(request.Token, auth.Scope(request.Scope))
	})
	protocol.Lookup.Handle(metadata, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return nil, rpc.Errorf(rpc.NotFound, "no such volume")
	})
	listener := httptest.NewTLSServer(metadata)
	defer listener.Close()
	defer metadata.Close()

	future, past := time.Now().Add(time.Hour), time.Now().Add(-time.Hour)
	for token, expectedError := range map[string]string{
		"":                                    "",
		own.IssueToken(auth.ScopeAPI, future): "",
		own.IssueToken(auth.ScopeMonitor, future): "",
		own.IssueToken(auth.ScopeAPI, past):       "token expired",
		foreign.IssueToken(auth.ScopeAPI, future): "retired",
	} {
		config := client.Config{Addresses: []string{listener.Listener.Addr().String()}, Token: token, TLS: listener.Client().Transport.(*http.Transport).TLSClientConfig}
		gateway, err := New(Config{Client: config, MemoryLimit: 1 << 20},
			node.Environment{Admission: admission.NewController(admission.Config{MaxConnections: 1, ThreadCount: 1})})
		require.NoError(t, err)
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			if err := gateway.CheckReady(t.Context()); expectedError == "" {
				require.NoError(collector, err)
			} else {
				require.ErrorContains(collector, err, expectedError)
				require.Equal(collector, rpc.Unavailable, rpc.CodeOf(err))
			}
		}, 10*time.Second, time.Millisecond)
		require.NoError(t, gateway.client.Close())
	}
}
