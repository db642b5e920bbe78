package client

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// simulateCongestion reports a queue of 2 s to the link of store, until the test ends.
func simulateCongestion(t *testing.T, store *Client) {
	recordQueue := func() {
		for _, address := range "abcdefgh" {
			store.pool.GetLink().Record(string(address), dial.SendState{}, dial.SendState{DeliveredCount: 100, RoundTrip: 2 * time.Second})
		}
	}
	recordQueue()
	go func() {
		for async.Sleep(t.Context(), time.Second) {
			recordQueue()
		}
	}()
}

func TestCongestedLinkNeitherFailsNorRepeatsAnUpload(t *testing.T) {
	const replyDelay = 3 * time.Second // Above the timeouts of a ping and of a connection.
	var uploads sync.WaitGroup
	for _, size := range []int{100_000, 1 << 20, maxHedgedSize + 1} {
		cluster, store := startMockCluster(t)
		simulateCongestion(t, store)
		assignment, err := store.Assign(t.Context())
		require.NoError(t, err)
		var sendCount atomic.Int32
		var locations []Location
		for range cluster.locations {
			server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) {
				time.Sleep(replyDelay)
				return rpc.Grant{Role: rpc.RoleClient}, nil
			})
			protocol.Put.Handle(server, func(context.Context, *protocol.PutRequest) (*protocol.FileInfo, error) {
				sendCount.Add(1)
				time.Sleep(2 * minLateDelay) // A hedge arrives meanwhile.
				return new(protocol.FileInfo), nil
			})
			mux := http.NewServeMux()
			mux.Handle(rpc.Path, server)
			mux.HandleFunc("/{id}", func(writer http.ResponseWriter, request *http.Request) {
				sendCount.Add(1)
				time.Sleep(replyDelay)
				cluster.ServeHTTP(writer, request)
			})
			replica := httptest.NewServer(mux)
			t.Cleanup(replica.Close)
			t.Cleanup(server.Close)
			locations = append(locations, Location{Address: replica.Listener.Addr().String()})
		}
		store.locations.set(1, store.connect(locations))
		store.photoHedger.recordLatency(1<<20, time.Millisecond)
		uploads.Go(func() {
			_, err := store.Put(t.Context(), assignment, bytes.NewReader(newContent(size)), Attributes{})
			assert.NoError(t, err, "size %d", size)
			assert.EqualValues(t, 1, sendCount.Load(), "size %d", size)
		})
	}
	uploads.Wait()
}

func newCongestedClient(t *testing.T) *Client {
	store := &Client{core: &core{
		config: Config{RetryTimeout: DefaultRetryTimeout, QueueTimeout: DefaultRetryTimeout},
		pool:   rpc.NewPool(rpc.Dialer{Link: new(dial.Link)}), ctx: t.Context(),
	}}
	simulateCongestion(t, store)
	return store
}

func TestQueuedUploadsWaitForACongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newCongestedClient(t)
		var uploads sync.WaitGroup
		for index := range 600 {
			uploads.Go(func() {
				for range 15 {
					assert.NoError(t, store.limitUpload(t.Context(), &source{size: 2000}, func() error {
						time.Sleep(5*time.Second + time.Duration(index)*time.Millisecond)
						return nil
					}))
					if t.Failed() {
						return
					}
				}
			})
		}
		uploads.Wait()
	})
}

func TestCongestionExtendsTheRetriesUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		require.Error(t, newCongestedClient(t).RetryCall(t.Context(), func() error {
			attemptCount++
			time.Sleep(2 * DefaultRetryTimeout)
			return errNoReplica
		}))
		require.Equal(t, maxCongestedFailureCount+1, attemptCount)
	})
}

func TestUploadReplacesAnIDThatAgedInTheQueue(t *testing.T) {
	_, store := startMockCluster(t)
	queued, err := store.assign(t.Context())
	require.NoError(t, err)
	queued.assignedAt = time.Now().Add(time.Hour) // The prefetcher keeps it however slowly the test runs.
	store.prefetcher.add([]target{queued})
	window := &store.putWindow
	var blocker *windowWaiter
	for range minWindowCount {
		blocker = &windowWaiter{size: minWindowBytes, admitted: make(chan struct{})}
		require.NoError(t, window.acquire(t.Context(), blocker, time.Second))
	}
	go func() {
		for isQueued := false; !isQueued && async.Sleep(t.Context(), time.Millisecond); {
			window.mutex.Lock()
			if isQueued = window.waiters.Len() > 0; isQueued {
				queued.assignedAt = time.Now().Add(-time.Minute)
				window.release(blocker)
			}
			window.mutex.Unlock()
		}
	}()
	info, err := store.Upload(t.Context(), bytes.NewReader(newContent(10_000)), Attributes{})
	require.NoError(t, err)
	require.NotEqual(t, queued.id.String(), info.ID)
}

func TestFastConnectionDoesNotGrowTheWindowOfACongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := sendWindow{link: newCongestedClient(t).pool.GetLink()}
		require.NoError(t, window.acquire(t.Context(), &windowWaiter{size: 100_000, admitted: make(chan struct{})}, time.Second))
		time.Sleep(time.Second)
		require.NoError(t, window.run(t.Context(), 100_000, time.Second, func() error { return nil }))
		require.Zero(t, window.extraBytes)
	})
}

func TestUploadLeavesASilentServerDespiteTheLinkEstimate(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0") // The kernel acknowledges, and nothing reads.
	require.NoError(t, err)
	defer paused.Close()
	var uploads sync.WaitGroup
	for _, size := range []int{1000, 1 << 20, maxHedgedSize + 1} {
		cluster, store := startMockCluster(t)
		simulateCongestion(t, store)
		assigned, err := store.assign(t.Context())
		require.NoError(t, err)
		replicas := []*rpc.Client{store.pool.Client(paused.Addr().String()), store.pool.Client(cluster.locations[0].Address)}
		body, err := store.newSource(t.Context(), bytes.NewReader(newContent(size)))
		require.NoError(t, err)
		uploads.Go(func() {
			defer body.close()
			ctx, cancel := context.WithTimeout(t.Context(), dial.MaxLinkDelay-time.Second)
			defer cancel()
			_, err := store.put(ctx, target{assigned.id, "", &destination{replicas: replicas}}, body, Attributes{})
			assert.NoError(t, err, "size %d", size)
		})
	}
	uploads.Wait()
}
