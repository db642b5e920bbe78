package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestPutReturnsNoSpaceOnlyIfNoAttemptCanTakeEffect(t *testing.T) {
	for firstStatus, expected := range map[int]error{http.StatusInsufficientStorage: ErrNoSpace, http.StatusServiceUnavailable: ErrSealed} {
		var requestCount atomic.Int32
		cluster, store := startMockCluster(t)
		cluster.serveHTTP.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if requestCount.Add(1) == 1 {
				w.WriteHeader(firstStatus)
			} else {
				w.WriteHeader(http.StatusInsufficientStorage)
			}
		})))
		assignment, err := store.Assign(t.Context())
		require.NoError(t, err)
		_, err = store.Put(t.Context(), assignment, bytes.NewReader(make([]byte, maxHedgedSize+1)), Attributes{})
		require.ErrorIs(t, err, expected)
	}
}

func TestFramedPutReturnsNoSpaceOnlyIfOneReplicaGotIt(t *testing.T) {
	for name, test := range map[string]struct {
		firstCode  rpc.Code // With 0, the first replica does not answer.
		hedgeDelay time.Duration
		expected   error
	}{
		"only attempt":   {rpc.NoSpace, time.Hour, ErrNoSpace},
		"failed attempt": {rpc.Unavailable, time.Hour, ErrSealed},
		"silent attempt": {0, time.Millisecond, ErrSealed},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
			protocol.Put.Handle(server, func(ctx context.Context, _ *protocol.PutRequest) (*protocol.FileInfo, error) {
				if requestCount.Add(1) > 1 {
					return nil, rpc.Errorf(rpc.NoSpace, "no space")
				} else if test.firstCode != 0 {
					return nil, rpc.Errorf(test.firstCode, "refused")
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			var locations []Location
			for range 2 {
				listener := httptest.NewServer(server)
				t.Cleanup(listener.Close)
				locations = append(locations, Location{Address: listener.Listener.Addr().String()})
			}
			t.Cleanup(server.Close)
			_, store := startMockCluster(t)
			store.putHedger.MinDelay = test.hedgeDelay
			assignment, err := store.Assign(t.Context())
			require.NoError(t, err)
			store.locations.set(1, store.connect(locations))
			_, err = store.Put(t.Context(), assignment, strings.NewReader("photo"), Attributes{})
			require.ErrorIs(t, err, test.expected)
		})
	}
}

func TestUploadWaitsForSpaceOnlyWhileMemoryIsFree(t *testing.T) {
	const memoryLimit, refusalCount = 1 << 20, 3
	for usedBytes, expected := range map[int]error{0: ErrInvalid, memoryLimit * 9 / 10: ErrNoSpace} {
		var assignCount atomic.Int32
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
		listener := httptest.NewServer(server)
		t.Cleanup(listener.Close)
		t.Cleanup(server.Close)
		protocol.Assign.Handle(server, func(context.Context, *protocol.AssignRequest) (*protocol.AssignResponse, error) {
			if assignCount.Add(1) <= refusalCount {
				return nil, rpc.Errorf(rpc.NoSpace, "no space")
			}
			return nil, rpc.Errorf(rpc.InvalidArgument, "the assign was repeated")
		})
		store, err := New(Config{Addresses: []string{listener.Listener.Addr().String()}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		budget := bufferpool.NewBudget(memoryLimit)
		require.NoError(t, budget.Reserve(usedBytes, bufferpool.ShareRequest))
		store.ServeRemoteCallers(func(context.Context) bool { return false })
		store.WatchMemory(nil, budget)
		_, err = store.Upload(t.Context(), bytes.NewReader(make([]byte, 2<<20)), Attributes{})
		require.ErrorIs(t, err, expected)
	}
}
