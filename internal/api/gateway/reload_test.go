package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func TestReloadAdoptsOnlyAVerifiedToken(t *testing.T) {
	var own, foreign auth.Authority
	own.SetKeys([]*auth.Key{auth.GenerateKey()})
	foreign.SetKeys([]*auth.Key{auth.GenerateKey()})
	var isStalled atomic.Bool
	metadata := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleAnonymous}, nil })
	protocol.VerifyToken.Handle(metadata, func(ctx context.Context, request *protocol.VerifyTokenRequest) (*protocol.VerifyTokenResponse, error) {
		if isStalled.Load() {
			<-ctx.Done()
		}
		return &protocol.VerifyTokenResponse{}, own.VerifyToken(request.Token, auth.Scope(request.Scope))
	})
	listener := httptest.NewTLSServer(metadata)
	defer listener.Close()
	defer metadata.Close()

	expiry := time.Now().Add(time.Hour)
	firstToken := own.IssueToken(auth.ScopeAPI, expiry)
	config := client.Config{Addresses: []string{listener.Listener.Addr().String()}, Token: firstToken, TLS: listener.Client().Transport.(*http.Transport).TLSClientConfig}
	gateway, err := New(Config{Client: config, ReadClient: func() (client.Config, error) { return config, nil }, MemoryLimit: 1 << 20},
		node.Environment{Admission: admission.NewController(admission.Config{MaxConnections: 1, ThreadCount: 1})})
	require.NoError(t, err)
	defer gateway.client.Close()

	config.Token = foreign.IssueToken(auth.ScopeAPI, expiry)
	for _, stalls := range []bool{true, false} {
		isStalled.Store(stalls)
		require.Error(t, gateway.Reload())
		require.Equal(t, firstToken, *gateway.ownToken.Load())
	}
	config.Token = own.IssueToken(auth.ScopeMonitor, expiry)
	require.NoError(t, gateway.Reload())
	require.Equal(t, config.Token, *gateway.ownToken.Load())
}
