package volumeserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Clients try another replica after Unauthenticated, but not after PermissionDenied.
func TestReadOfAReservedCollectionGetsTheRefusalOfTheToken(t *testing.T) {
	for expectedCode, refusal := range map[rpc.Code]error{
		rpc.Unauthenticated:  rpc.Errorf(rpc.Unauthenticated, "token was signed by an unknown key"),
		rpc.PermissionDenied: nil,
	} {
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) {
			return rpc.Grant{Role: rpc.RoleAnonymous, Credential: rpc.Caller{Role: rpc.RoleAnonymous}, Refusal: refusal}, nil
		})
		// Any procedure that needs no role provides the context of the connection.
		protocol.Lookup.Handle(server, func(ctx context.Context, _ *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			_, err := getFrameAccess(ctx, &protocol.GetRequest{Id: &protocol.FileID{ReservedCollection: protocol.IndexCollection}})
			return new(protocol.LookupResponse), err
		})
		listener, pool := httptest.NewServer(server), rpc.NewPool(rpc.Dialer{})
		t.Cleanup(listener.Close)
		t.Cleanup(server.Close)
		t.Cleanup(pool.Close)
		_, err := protocol.Lookup.Call(t.Context(), pool.Client(listener.Listener.Addr().String()), new(protocol.LookupRequest))
		require.Equal(t, expectedCode, rpc.CodeOf(err), err)
	}
}
