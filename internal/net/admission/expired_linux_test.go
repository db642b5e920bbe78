package admission

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

func TestIdleNodeRefusesNewConnectionsWhileLocalRequestsExpire(t *testing.T) {
	for name, test := range map[string]struct {
		latency        time.Duration
		closeClient    func(*net.TCPConn) error
		expectsRefusal bool
	}{
		"expired requests":   {30 * time.Millisecond, (*net.TCPConn).Close, true},
		"half-closed":        {30 * time.Millisecond, (*net.TCPConn).CloseWrite, false},
		"failing dependency": {2 * timeouts.Promised, (*net.TCPConn).Close, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := NewController(Config{MaxConnections: 1000, ThreadCount: testThreadCount, HasOnlyLocalCallers: true})
				established := c.connect()
				time.Sleep(2 * timeouts.Promised)
				const requestCount, requestInterval = 120, 5 * time.Millisecond
				for range requestCount {
					conn, client := c.connectSocket(t)
					require.NoError(t, test.closeClient(client.(*net.TCPConn)))
					_, err := conn.Socket.Read(make([]byte, 1))
					require.ErrorIs(t, err, io.EOF)
					if conn.BeginRequest(PriorityDefault) == nil {
						time.AfterFunc(test.latency, func() {
							conn.EndRequest()
							_, _ = conn.Write([]byte("answer")) // The client may have left.
						})
					}
					time.Sleep(requestInterval)
				}
				time.Sleep(test.latency)
				require.Equal(t, test.expectsRefusal, !c.serveRequest(0))
				require.NoError(t, established.BeginRequest(PriorityDefault))
				time.Sleep(timeouts.Promised)
				require.True(t, c.serveRequest(0))
			})
		})
	}
}
