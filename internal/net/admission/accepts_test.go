package admission

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestAcceptLimiter(runnableCount int) *acceptLimiter {
	l := newTestController().accepts
	l.countRunnable = func() int { return runnableCount }
	return l
}

// abandonConnections accepts one connection in each millisecond of duration, whose client has left.
func (l *acceptLimiter) abandonConnections(duration, acceptDelay time.Duration) {
	for range duration / time.Millisecond {
		if l.recordAccept(acceptDelay, true); l.isSaturated.Load() {
			l.abandonedCount.Add(1)
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
}

func TestAcceptsAreLimitedOnlyDuringAnOverload(t *testing.T) {
	for _, keepsCanceling := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestAcceptLimiter(1000)
			l.abandonConnections(time.Second, time.Second)
			require.EqualValues(t, 40*testThreadCount, l.getLimit())
			if keepsCanceling {
				l.abandonConnections(18*time.Second, time.Millisecond)
			} else {
				time.Sleep(4 * time.Second)
			}
			require.Zero(t, l.getLimit())
			require.False(t, l.isRunning.Load())
		})
	}
}

func TestAcceptsAreNotLimitedAfterAPauseOrAtAHealthyNode(t *testing.T) {
	for name, load := range map[string]struct {
		runnableCount         int
		duration, acceptDelay time.Duration
	}{
		"backlog of a pause": {1000, 300 * time.Millisecond, 2 * time.Second},
		"canceled hedges":    {1000, 5 * time.Second, time.Millisecond},
		"idle threads":       {0, 5 * time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestAcceptLimiter(load.runnableCount)
			l.abandonConnections(load.duration, load.acceptDelay)
			time.Sleep(2 * acceptWindow)
			require.Zero(t, l.getLimit(), name)
		})
	}
}

func TestVolumeServerLimitsAcceptsOnlyWithAFullQueueOfAbandonedConnections(t *testing.T) {
	for name, load := range map[string]struct{ isQueueFull, hasConnectedClients, expectsLimit bool }{
		"queue has room":    {false, false, false},
		"connected clients": {true, true, false},
		"blocked":           {true, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestController()
			c.uploads.Store(new(UploadLimiter))
			l := c.accepts
			l.countRunnable = func() int { return 1000 }
			l.listeners, l.isQueueFull = []*net.TCPListener{{}}, func(*net.TCPListener) bool { return load.isQueueFull }
			for range 2000 {
				if load.hasConnectedClients {
					l.recordAccept(600*time.Millisecond, false)
				}
				l.abandonConnections(time.Millisecond, 600*time.Millisecond)
			}
			require.Equal(t, load.expectsLimit, l.getLimit() > 0, name)
		})
	}
}

func TestLocalCallersThatAbandonConnectionsGetRefusalsInsteadOfAnAcceptLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Config{MaxConnections: 100, ThreadCount: testThreadCount, HasOnlyLocalCallers: true})
		c.accepts.countRunnable = func() int { return 1000 }
		c.accepts.abandonConnections(time.Second, time.Second)
		require.Zero(t, c.accepts.getLimit())
		require.False(t, c.serveRequest(0))
		require.NoError(t, c.connect().BeginRequest(PriorityCritical))
		c.accepts.abandonConnections(time.Second, time.Millisecond) // Cancellations alone do not prolong the refusals.
		require.True(t, c.serveRequest(0))
	})
}
