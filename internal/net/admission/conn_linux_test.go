package admission

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaiterWhoseClientHasLeftIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, o := newTestController(), new(outcomes)
		running := c.beginRequests(t, minRequestLimit)
		abandoned, client := c.connectSocket(t)
		require.NoError(t, client.Close())
		_, err := abandoned.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		connected, _ := c.connectSocket(t)
		for _, conn := range []*Conn{abandoned, connected} {
			o.start(func() bool { return conn.BeginRequest(PriorityDefault) == nil })
			time.Sleep(minDisconnectCheckAge)
		}
		running[0].EndRequest()
		o.Wait()
		require.Equal(t, []time.Duration{minDisconnectCheckAge}, o.admitted)
		require.Equal(t, requestRunning, connected.requestState.Load())
	})
}

func TestCanceledRequestsDoNotMakeAnIdleNodeRefuseOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Config{MaxConnections: 1000, ThreadCount: testThreadCount, HasOnlyLocalCallers: true})
		for range 200 {
			conn, client := c.connectSocket(t)
			require.NoError(t, conn.BeginRequest(PriorityDefault))
			require.NoError(t, client.Close())
			_, err := conn.Socket.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
			time.Sleep(5 * time.Millisecond)
			conn.EndRequest()
			_, _ = conn.Write([]byte("answer")) // The client has left.
			require.NoError(t, conn.Close())
		}
	})
}
