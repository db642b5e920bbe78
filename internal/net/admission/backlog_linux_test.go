package admission

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptLimitDropsTheExcessConnectsOfCallers(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	openConnection := func(timeout time.Duration) error {
		conn, err := net.DialTimeout("tcp", listener.Addr().String(), timeout)
		if err == nil {
			t.Cleanup(func() { _ = conn.Close() })
		}
		return err
	}
	l := newTestController().accepts
	l.listeners, l.acceptsPerSecond = []*net.TCPListener{listener}, 80
	l.endWindow()
	require.False(t, isListenQueueFull(listener))
	for range minBacklog + 1 {
		require.NoError(t, openConnection(time.Minute))
	}
	require.Eventually(t, func() bool {
		info, _ := getTCPInfo(listener)
		return info.Unacked > minBacklog
	}, time.Minute, time.Millisecond)
	require.True(t, isListenQueueFull(listener))
	require.Error(t, openConnection(300*time.Millisecond))
}
