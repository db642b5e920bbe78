package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestPauseOfEncodingFailsAtANodeThatWouldIgnoreIt(t *testing.T) {
	procedures := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleAdmin}, nil })
	protocol.Members.Handle(procedures, func(context.Context, *protocol.Empty) (*protocol.MembersResponse, error) {
		return &protocol.MembersResponse{ClusterVersion: uint32(version.Cluster3)}, nil
	})
	protocol.ListVolumeDetails.Handle(procedures, func(context.Context, *protocol.ListVolumeDetailsRequest) (*protocol.ListVolumeDetailsResponse, error) {
		return new(protocol.ListVolumeDetailsResponse), nil
	})
	protocol.Pause.Handle(procedures, func(context.Context, *protocol.PauseRequest) (*protocol.Empty, error) {
		return new(protocol.Empty), nil
	})
	server := httptest.NewServer(procedures)
	defer server.Close()
	defer procedures.Close()
	s := &adminSession{session: &session{pool: rpc.NewPool(rpc.Dialer{}), addresses: []string{server.Listener.Addr().String()}}}
	defer s.pool.Close()

	require.ErrorContains(t, (&pauseCommand{Activity: "encoding"}).Run(t.Context(), s), "smalti admin finalize")
	require.NoError(t, (&pauseCommand{Activity: "repair"}).Run(t.Context(), s))
}
