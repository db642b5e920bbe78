package statuspage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func TestIndexNodeThatAnswersQueriesInTimeIsReady(t *testing.T) {
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	indexrpc.GetStatus.Handle(server, func(_ context.Context, request *indexrpc.StatusRequest) (*indexrpc.NodeStatus, error) {
		if request.ReadinessTimeoutMs < timeouts.Request.Milliseconds() {
			return &indexrpc.NodeStatus{NotReady: "the commits in progress are slow"}, nil
		}
		return new(indexrpc.NodeStatus), nil
	})
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	peers := rpc.NewPool(rpc.Dialer{ClusterID: "test"})
	t.Cleanup(peers.Close)

	s := &service{environment: node.Environment{Peers: peers}, indexAddresses: []string{listener.Listener.Addr().String()}}
	require.Empty(t, s.fetchIndexNodes(t.Context(), nil)[0].Cause)
}
