package node

import (
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// fillListenQueue connects to address until the kernel drops a SYN.
func fillListenQueue(t *testing.T, listener net.Listener, address string) {
	socket, err := listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), 1)) }))
	for range 100 {
		conn, err := net.DialTimeout("tcp", address, 100*time.Millisecond)
		if os.IsTimeout(err) {
			return
		}
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
	}
	t.Fatal("100 connections did not fill a listen queue with a backlog of 1")
}

func TestPeersAndMonitorsConnectWhileCallersFillTheListenQueue(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			first, err := listenTCP(net.JoinHostPort(host, "0"), configureListeningSocket)
			if err != nil && host == "::1" {
				t.Skipf("this host has no IPv6: %v", err)
			}
			require.NoError(t, err)
			listeners, err := splitListener(first.(*net.TCPListener))
			require.NoError(t, err)
			defer listeners.close()
			address := first.Addr().String()
			_, err = listenTCP(address, configureListeningSocket)
			require.ErrorIs(t, err, syscall.EADDRINUSE, "a second process can listen")
			requireAccept := func(origin admission.Origin, conn net.Conn, dialErr error) {
				require.NoError(t, dialErr)
				defer conn.Close()
				require.NoError(t, listeners[origin].(*net.TCPListener).SetDeadline(time.Now().Add(waitTimeout)))
				accepted, err := listeners[origin].Accept()
				require.NoError(t, err)
				require.NoError(t, accepted.Close())
			}

			fillListenQueue(t, first, address)
			conn, err := (&dial.Dialer{Timeout: waitTimeout}).DialContext(t.Context(), "tcp", address)
			requireAccept(admission.OriginPeer, conn, err)

			monitors := &monitorSet{listener: listeners[admission.OriginMonitor], logger: slog.Default()}
			require.NoError(t, steerConnections(first, make([]sourceID, maxMonitorCount)))
			monitors.recordRequest(address, true)
			conn, err = net.DialTimeout("tcp", address, waitTimeout)
			requireAccept(admission.OriginMonitor, conn, err)

			monitors.recordRequest(address, false)
			monitors.recordRequest(address, true)
			_, err = net.DialTimeout("tcp", address, 100*time.Millisecond)
			require.True(t, os.IsTimeout(err), "a host that sends other requests bypasses the queue of callers")
		})
	}
}

func TestHealthCheckOfALoadBalancerConnectsWhileCallersFillTheListenQueue(t *testing.T) {
	first, err := listenTCP("127.0.0.1:0", configureListeningSocket)
	require.NoError(t, err)
	listeners, err := splitListener(first.(*net.TCPListener))
	require.NoError(t, err)
	defer listeners.close()
	address := first.Addr().String()
	monitors := &monitorSet{listener: listeners[admission.OriginMonitor], logger: slog.Default()}
	for _, isCheck := range []bool{true, false, true} {
		monitors.recordRequest(address, isCheck)
	}
	fillListenQueue(t, first, address)

	conn, err := net.DialTimeout("tcp", address, 100*time.Millisecond)
	if !os.IsTimeout(err) {
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	knownbug.ExpectFailure(t, "A flood of new connections can keep some health checks from connecting", `i/o timeout`, func(t require.TestingT) {
		require.NoError(t, err)
	})
}

func TestHealthPortServesOnlyMonitoring(t *testing.T) {
	config := newTestConfig(t)
	config.HealthListen = newTestConfig(t).Address
	n := startNode(t, config)
	waitUntilListening(t, config.HealthListen)
	n.url = "http://" + config.HealthListen
	require.Equal(t, http.StatusOK, n.getStatus(t, "/readyz", ""))
	require.Equal(t, http.StatusBadRequest, n.getStatus(t, "/dir/assign", ""))
}
