package httpserver

import (
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/net/admission"
)

func getBacklog(t *testing.T, listener *net.TCPListener) uint32 {
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	var info *unix.TCPInfo
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}))
	require.NoError(t, err)
	return info.Sacked
}

func TestSaturatedServerShortensItsBacklogWhileClientsAbandonConnections(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server := New(newTestConfig(func(http.ResponseWriter, *http.Request) {}))
	go func() { _ = server.Serve(listener, admission.OriginCaller) }()
	defer server.Close()
	initialBacklog := getBacklog(t, listener)

	var load sync.WaitGroup
	var isStopped atomic.Bool
	stopLoad := func() {
		isStopped.Store(true)
		load.Wait()
	}
	defer stopLoad()
	for range 40 { // A node is busy with over 32 runnable goroutines for each thread.
		load.Go(func() {
			for !isStopped.Load() {
				for startTime := time.Now(); time.Since(startTime) < 3*time.Millisecond; {
					continue
				}
				runtime.Gosched()
			}
		})
	}
	for range 100 {
		load.Go(func() {
			for ; !isStopped.Load(); time.Sleep(time.Millisecond) {
				if conn, err := net.DialTimeout("tcp", listener.Addr().String(), time.Second); err == nil {
					_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n") // The server may have reset it.
					_ = conn.Close()
				}
			}
		})
	}
	waitForBacklog := func(isShortened bool) {
		for deadline := time.Now().Add(time.Minute); getBacklog(t, listener) < initialBacklog != isShortened; time.Sleep(10 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the backlog is %d, and was %d at the start", getBacklog(t, listener), initialBacklog)
		}
	}
	waitForBacklog(true)
	stopLoad()
	waitForBacklog(false)
}
