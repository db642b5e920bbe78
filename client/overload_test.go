package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// pipeListener accepts connections in memory, which simulated time requires.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestPausedServerDelaysNoUploadPastOneSecondInAnOverload(t *testing.T) {
	_, store := startMockCluster(t) // Only its hedger is used.
	var latency time.Duration
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))) // Package rpc holds the real time at which the process started.
		listener := make(pipeListener)
		defer close(listener)
		server := rpc.NewServer("", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
		defer server.Close()
		var pausesNextCall atomic.Bool
		protocol.Put.Handle(server, func(ctx context.Context, _ *protocol.PutRequest) (*protocol.FileInfo, error) {
			if pausesNextCall.Swap(false) {
				async.Sleep(ctx, time.Minute)
			}
			async.Sleep(ctx, targetLatency) // The limiter holds an overloaded cluster at this latency.
			return new(protocol.FileInfo), nil
		})
		go func() { _ = http.Serve(listener, server) }()
		pool := rpc.NewPool(rpc.Dialer{Connect: func(context.Context, string) (net.Conn, error) {
			local, remote := net.Pipe()
			listener <- remote
			return local, nil
		}})
		defer pool.Close()
		replicas := []*rpc.Client{pool.Client("a:1"), pool.Client("b:1"), pool.Client("c:1")}
		measureUpload := func() time.Duration {
			startTime := time.Now()
			_, err := protocol.Put.CallHedged(t.Context(), &store.putHedger, replicas, new(protocol.PutRequest))
			require.NoError(t, err)
			return time.Since(startTime)
		}
		for range 100 {
			require.Less(t, measureUpload(), time.Second)
		}
		pausesNextCall.Store(true)
		latency = measureUpload()
		require.Less(t, latency, 2*time.Second, "the upload was not hedged")
		time.Sleep(2 * time.Minute) // The paused handler returns.
	})
	knownbug.ExpectFailure(t, "At 40,000 uploads/s, the one-second promise is missed", func(t require.TestingT) {
		require.Less(t, latency, time.Second)
	})
}
