package rpc

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	echo     = Declare[Bytes, Bytes](1, "Echo", RoleAnonymous)
	nodeOnly = Declare[Bytes, Bytes](2, "NodeOnly", RoleNode)
)

const copyStream Stream = "copy"

func newBytes(text string) *Bytes { return new(Bytes(text)) }

func authorizeByToken(request *http.Request) (Grant, error) {
	switch request.Header.Get("Authorization") {
	case "":
		return Grant{}, nil
	case "Bearer client":
		return Grant{Role: RoleClient}, nil
	case "Bearer node":
		return Grant{Role: RoleNode}, nil
	case "Bearer expiring":
		return Grant{Role: RoleNode, ExpiresAt: time.Now().Add(50 * time.Millisecond)}, nil
	}
	return Grant{}, Errorf(Unauthenticated, "unknown token")
}

func startServer(t *testing.T, handle func(context.Context, *Bytes) (*Bytes, error)) (*Server, string) {
	server := NewServer("cluster-a", authorizeByToken)
	echo.Handle(server, handle)
	nodeOnly.Handle(server, handle)
	copyStream.Handle(server, func(_ context.Context, conn net.Conn) { _, _ = io.Copy(conn, conn) })
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	return server, listener.Listener.Addr().String()
}

func handleEcho(_ context.Context, request *Bytes) (*Bytes, error) { return request, nil }

func handleNever(ctx context.Context, _ *Bytes) (*Bytes, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func newPool(t *testing.T, dialer Dialer) *Pool {
	pool := NewPool(dialer)
	t.Cleanup(pool.Close)
	return pool
}

// startSilentServer completes the handshake and then reads nothing, like a paused process.
func startSilentServer(t *testing.T) string {
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if conn, err := acceptUpgrade(writer, "test"); err == nil {
			<-t.Context().Done()
			_ = conn.Close()
		}
	}))
	t.Cleanup(listener.Close)
	return listener.Listener.Addr().String()
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	_, address := startServer(t, handleEcho)
	client := newPool(t, Dialer{}).Client(address)
	var callers sync.WaitGroup
	for index := range 64 {
		callers.Go(func() {
			for size := 0; size < 1<<16; size = 2*size + 1 {
				request := Bytes(bytes.Repeat([]byte{byte(index)}, size))
				response, err := echo.Call(t.Context(), client, &request)
				if err != nil || !bytes.Equal(request, *response) {
					t.Errorf("caller %d, size %d: wrong response or error %v", index, size, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestErrorKeepsItsCodeAndText(t *testing.T) {
	_, address := startServer(t, func(context.Context, *Bytes) (*Bytes, error) {
		return nil, fmt.Errorf("volume 7: %w", Errorf(Sealed, "100%% sealed"))
	})
	_, err := echo.Call(t.Context(), newPool(t, Dialer{}).Client(address), newBytes(""))
	require.EqualError(t, err, "volume 7: 100% sealed")
	require.Equal(t, Sealed, CodeOf(err))
}

func TestRolesAndClusterAreChecked(t *testing.T) {
	_, address := startServer(t, handleEcho)
	for dialer, expected := range map[*Dialer]Code{
		{}:                                      Unauthenticated,
		{Token: "wrong"}:                        Unauthenticated,
		{Token: "client"}:                       PermissionDenied,
		{Token: "node", ClusterID: "cluster-b"}: Unavailable,
		{Token: "node", ClusterID: "cluster-a"}: 0,
	} {
		client := newPool(t, *dialer).Client(address)
		_, err := nodeOnly.Call(t.Context(), client, newBytes(""))
		require.Equal(t, expected, CodeOf(err), "%+v: %v", dialer, err)
		conn, err := copyStream.Open(t.Context(), client)
		require.Equal(t, expected, CodeOf(err), "%+v: %v", dialer, err)
		if err == nil {
			require.NoError(t, conn.Close())
		}
	}
}

func TestConnectionClosesWhenItsCredentialExpires(t *testing.T) {
	_, address := startServer(t, handleNever)
	_, err := echo.Call(t.Context(), newPool(t, Dialer{Token: "expiring"}).Client(address), newBytes(""))
	require.ErrorContains(t, err, "connection to "+address+" failed")
}

func TestSilentPeerFailsCallsAndBoundsTheQueue(t *testing.T) {
	t.Parallel()
	client := newPool(t, Dialer{}).Client(startSilentServer(t))
	request := make(Bytes, 1<<20)
	const callCount = 100
	failures := make(chan error, callCount)
	for range callCount {
		echo.Start(client, &request, func(_ *Bytes, err error) { failures <- err })
	}
	require.ErrorContains(t, <-failures, "the send queue is full")
	var last error
	for range callCount - 1 {
		last = <-failures
		require.Equal(t, Unavailable, CodeOf(last))
	}
	require.ErrorContains(t, last, "no reply")
}

func TestSlowHandlerKeepsItsConnection(t *testing.T) {
	t.Parallel()
	_, address := startServer(t, func(_ context.Context, request *Bytes) (*Bytes, error) {
		time.Sleep((maxSilentChecks + 2) * checkInterval)
		return request, nil
	})
	_, err := echo.Call(t.Context(), newPool(t, Dialer{}).Client(address), newBytes(""))
	require.NoError(t, err)
}

func TestClientReconnects(t *testing.T) {
	_, address := startServer(t, handleEcho)
	client := newPool(t, Dialer{}).Client(address)
	oversized := make(Bytes, maxPublicPayloadSize+1)
	_, err := echo.Call(t.Context(), client, &oversized)
	require.Equal(t, Unavailable, CodeOf(err))
	time.Sleep(redialDelay)
	_, err = echo.Call(t.Context(), client, newBytes(""))
	require.NoError(t, err)
}

func TestHedgedCallAvoidsAStalledNodeUntilItReturns(t *testing.T) {
	var isStalled atomic.Bool
	isStalled.Store(true)
	_, first := startServer(t, func(ctx context.Context, request *Bytes) (*Bytes, error) {
		if isStalled.Load() {
			return handleNever(ctx, request)
		}
		return newBytes("first"), nil
	})
	_, second := startServer(t, func(context.Context, *Bytes) (*Bytes, error) { return newBytes("second"), nil })
	pool := newPool(t, Dialer{})
	clients := []*Client{pool.Client(first), pool.Client(second)}
	var hedger Hedger
	call := func() string {
		response, err := echo.CallHedged(t.Context(), &hedger, clients, newBytes(""))
		require.NoError(t, err)
		return string(*response)
	}

	require.Equal(t, "second", call())
	require.False(t, clients[0].IsResponsive())
	isStalled.Store(false)
	for !clients[0].IsResponsive() || call() != "first" {
		call()
		time.Sleep(10 * time.Millisecond)
	}
}

func TestHedgedCallReturnsAFinalErrorAndSkipsOthers(t *testing.T) {
	pool := newPool(t, Dialer{})
	var clients []*Client
	for _, code := range []Code{Unavailable, Misdirected, NotFound} {
		_, address := startServer(t, func(context.Context, *Bytes) (*Bytes, error) { return nil, Errorf(code, "refused") })
		clients = append(clients, pool.Client(address))
	}
	_, err := echo.CallHedged(t.Context(), new(Hedger), clients, newBytes(""))
	require.Equal(t, NotFound, CodeOf(err))
	_, err = echo.CallHedged(t.Context(), new(Hedger), clients[:2], newBytes(""))
	require.Equal(t, Misdirected, CodeOf(err))
}

func TestHedgedCallReportsAStaleListWithoutWaitingForAStalledNode(t *testing.T) {
	_, stalled := startServer(t, handleNever)
	_, moved := startServer(t, func(context.Context, *Bytes) (*Bytes, error) { return nil, Errorf(Misdirected, "moved") })
	pool := newPool(t, Dialer{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := echo.CallHedged(ctx, new(Hedger), []*Client{pool.Client(stalled), pool.Client(moved)}, newBytes(""))
	require.Equal(t, Misdirected, CodeOf(err))
}

func FuzzReadFrame(f *testing.F) {
	const maxSize = 1 << 10
	f.Add(appendFrame(nil, header{tag: 1, callID: 2}, newBytes("abc"), 3))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bufio.NewReader(bytes.NewReader(input))
		var encoded []byte
		for {
			h, size, err := readHeader(reader, maxSize)
			if err != nil {
				break
			}
			require.LessOrEqual(t, size, maxSize)
			payload := make([]byte, size)
			if _, err := io.ReadFull(reader, payload); err != nil {
				break
			}
			encoded = appendFrame(encoded, h, new(Bytes(payload)), len(payload))
		}
		require.True(t, bytes.HasPrefix(input, encoded))
	})
}

func TestLateRepliesOfAnOvertakenNodeDoNotLengthenTheHedgeDelay(t *testing.T) {
	resume := make(chan struct{})
	_, paused := startServer(t, func(_ context.Context, request *Bytes) (*Bytes, error) {
		<-resume
		return request, nil
	})
	_, healthy := startServer(t, handleEcho)
	pool := newPool(t, Dialer{})
	clients := []*Client{pool.Client(paused), pool.Client(healthy)}
	var hedger Hedger
	_, err := echo.CallHedged(t.Context(), &hedger, clients, newBytes(""))
	require.NoError(t, err)
	mean := hedger.mean.Load()

	close(resume)
	connection := clients[0].connection.Load()
	require.Eventually(t, func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return len(connection.pending) == 0
	}, time.Minute, time.Millisecond)
	require.NoError(t, clients[0].Probe(t.Context(), time.Minute)) // Follows the late reply's callback.
	require.Equal(t, mean, hedger.mean.Load())
}

func TestOnlyAHighMeanLatencyLengthensTheHedgeDelayPastItsBound(t *testing.T) {
	const overloadDelay = 700 * time.Millisecond
	for name, test := range map[string]struct {
		latencies     []time.Duration
		overloadDelay time.Duration
		expected      time.Duration
	}{
		"varying":        {[]time.Duration{time.Millisecond, 200 * time.Millisecond}, overloadDelay, maxHedgeDelay},
		"overloaded":     {[]time.Duration{500 * time.Millisecond}, overloadDelay, overloadDelay},
		"no other bound": {[]time.Duration{500 * time.Millisecond}, 0, maxHedgeDelay},
	} {
		hedger := Hedger{OverloadDelay: test.overloadDelay}
		for _, latency := range slices.Repeat(test.latencies, 100) {
			hedger.observe(latency)
		}
		require.Equal(t, test.expected, hedger.Delay(), name)
	}
}
