package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestWriteIsUnauthorizedOnlyIfNoAttemptCanTakeEffect(t *testing.T) {
	for name, test := range map[string]struct {
		firstCode  rpc.Code // With 0, the first replica does not answer.
		hedgeDelay time.Duration
		expected   error
	}{
		"all refuse":     {rpc.Unauthenticated, time.Hour, ErrUnauthorized},
		"failed attempt": {rpc.Unavailable, time.Hour, ErrUnavailable},
		"silent attempt": {0, time.Millisecond, ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			refuse := func(ctx context.Context) error {
				if requestCount.Add(1) > 1 {
					return rpc.Errorf(rpc.Unauthenticated, "the token has expired")
				} else if test.firstCode != 0 {
					return rpc.Errorf(test.firstCode, "refused")
				}
				<-ctx.Done()
				return ctx.Err()
			}
			server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
			protocol.Put.Handle(server, func(ctx context.Context, _ *protocol.PutRequest) (*protocol.FileInfo, error) { return nil, refuse(ctx) })
			protocol.Remove.Handle(server, func(ctx context.Context, _ *protocol.FileID) (*protocol.RemoveResponse, error) {
				return nil, refuse(ctx)
			})
			var locations []Location
			for range 3 {
				listener := httptest.NewServer(server)
				t.Cleanup(listener.Close)
				locations = append(locations, Location{Address: listener.Listener.Addr().String()})
			}
			t.Cleanup(server.Close)
			_, store := startMockCluster(t)
			store.putHedger.MinDelay, store.removeHedger.MinDelay = test.hedgeDelay, test.hedgeDelay
			assignment, err := store.Assign(t.Context())
			require.NoError(t, err)
			store.locations.set(1, store.connect(locations))
			_, err = store.Put(t.Context(), assignment, strings.NewReader("photo"), Attributes{})
			require.ErrorIs(t, err, test.expected)
			requestCount.Store(0)
			err = store.Delete(t.Context(), assignment.ID)
			require.ErrorIs(t, err, test.expected)
		})
	}
}
