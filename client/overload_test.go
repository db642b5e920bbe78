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

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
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

// pausableConn is a server's side of a connection. It sends nothing from pauseTime on, for a minute.
type pausableConn struct {
	net.Conn
	pauseTime *atomic.Pointer[time.Time]
}

func (c pausableConn) Write(data []byte) (int, error) {
	if pauseTime := c.pauseTime.Load(); pauseTime != nil && time.Since(*pauseTime) >= 0 {
		time.Sleep(time.Minute - time.Since(*pauseTime))
	}
	return c.Conn.Write(data)
}

// measurePausedUpload returns the latency of an upload in an overload, whose server pauses pauseDelay after its start.
// With answersPings, only the handler of the upload pauses.
func measurePausedUpload(t *testing.T, pauseDelay time.Duration, answersPings bool) (latency time.Duration) {
	_, store := startMockCluster(t) // Only its hedger is used.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))) // Package rpc holds the real time at which the process started.
		listener := make(pipeListener)
		defer close(listener)
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
		defer server.Close()
		var callCount atomic.Int32
		var hangsNextCall atomic.Bool
		protocol.Put.Handle(server, func(ctx context.Context, _ *protocol.PutRequest) (*protocol.FileInfo, error) {
			callCount.Add(1)
			if hangsNextCall.Swap(false) {
				async.Sleep(ctx, time.Minute)
			}
			async.Sleep(ctx, targetLatency) // The limiter holds an overloaded cluster at this latency.
			return new(protocol.FileInfo), nil
		})
		go func() { _ = http.Serve(listener, server) }()
		var pauseTime atomic.Pointer[time.Time]
		pool := rpc.NewPool(rpc.Dialer{Connect: func(_ context.Context, address string) (net.Conn, error) {
			local, remote := net.Pipe()
			if address == "a:1" {
				remote = pausableConn{remote, &pauseTime}
			}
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
		callCount.Store(0)
		for range 100 {
			measureUpload()
		}
		require.EqualValues(t, 100, callCount.Load(), "uploads were hedged without a pause")
		if answersPings {
			hangsNextCall.Store(true)
		} else {
			pauseTime.Store(new(time.Now().Add(pauseDelay)))
		}
		latency = measureUpload()
		require.Greater(t, latency, targetLatency, "the upload did not go to the paused server")
		require.Less(t, latency, 2*time.Second, "the upload was not hedged")
		time.Sleep(2 * time.Minute) // The paused write returns.
	})
	return latency
}

func TestPausedServerDelaysNoUploadPastOneSecondInAnOverload(t *testing.T) {
	require.Less(t, measurePausedUpload(t, 0, false), time.Second)
}

func TestHungUploadAtAServerThatAnswersPingsIsHedgedInAnOverload(t *testing.T) {
	require.Less(t, measurePausedUpload(t, 0, true), 2*time.Second)
}

func TestServerThatPausesBeforeItsReplyDelaysNoUploadPastOneSecondInAnOverload(t *testing.T) {
	latency := measurePausedUpload(t, targetLatency*9/10, false)
	knownbug.ExpectFailure(t, "At 40,000 uploads/s, the one-second promise is missed", `is not less than "1s"`, func(t require.TestingT) {
		require.Less(t, latency, time.Second)
	})
}
