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

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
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

func TestWriteIsNotUnauthorizedAfterARetryWithUnknownOutcome(t *testing.T) {
	for _, code := range []rpc.Code{rpc.Unauthenticated, rpc.PermissionDenied} {
		var requestCount atomic.Int32
		refuseRequest := func() error {
			if requestCount.Add(1) == 1 {
				return rpc.Errorf(rpc.Unavailable, "the commit has timed out")
			}
			return rpc.Errorf(code, "the token is revoked")
		}
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
		listener := httptest.NewServer(server)
		t.Cleanup(listener.Close)
		t.Cleanup(server.Close)
		address := listener.Listener.Addr().String()
		protocol.Lookup.Handle(server, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			return &protocol.LookupResponse{Locations: []*protocol.Location{{Address: address}}}, nil
		})
		protocol.Put.Handle(server, func(context.Context, *protocol.PutRequest) (*protocol.FileInfo, error) { return nil, refuseRequest() })
		protocol.Remove.Handle(server, func(context.Context, *protocol.FileID) (*protocol.RemoveResponse, error) { return nil, refuseRequest() })
		store, err := New(Config{Addresses: []string{address}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })

		id := fileid.ID{Volume: 1, BatchCount: 1}.String()
		_, err = store.Put(t.Context(), Assignment{ID: id}, strings.NewReader("photo"), Attributes{})
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, ErrUnauthorized)
		requestCount.Store(0)
		require.ErrorIs(t, store.Delete(t.Context(), id), ErrUnavailable)
		require.ErrorIs(t, store.Delete(t.Context(), id), ErrUnauthorized, "the only attempt was refused")
	}
}
