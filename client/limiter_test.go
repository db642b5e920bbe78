package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// queueingServer serves one call every serviceTime, in order, whether or not its caller still waits.
type queueingServer struct {
	mutex  sync.Mutex
	idleAt time.Time
}

const serviceTime = 500 * time.Microsecond

func (s *queueingServer) call(ctx context.Context) error {
	s.mutex.Lock()
	s.idleAt = time.Now().Add(max(time.Until(s.idleAt), 0) + serviceTime)
	latency := time.Until(s.idleAt)
	s.mutex.Unlock()
	select {
	case <-time.After(latency):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestLimiterKeepsThroughputAtTwiceTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		var (
			l              limiter
			server         queueingServer
			calls          sync.WaitGroup
			succeededCount atomic.Int64
		)
		for range duration / (serviceTime / 2) {
			time.Sleep(serviceTime / 2)
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if l.run(ctx, time.Minute, func() error { return server.call(ctx) }) == nil {
					succeededCount.Add(1)
				}
			})
		}
		calls.Wait()
		require.Greater(t, succeededCount.Load(), int64(duration/serviceTime*8/10))
		require.Zero(t, l.runningCount)
	})
}

func TestLimiterFailsNoCallThatCanWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			l           limiter
			server      queueingServer
			calls       sync.WaitGroup
			failedCount atomic.Int64
		)
		for range 2 * initialConcurrency {
			calls.Go(func() {
				for range 3 {
					if l.run(t.Context(), DefaultRetryTimeout, func() error { return server.call(t.Context()) }) != nil {
						failedCount.Add(1)
					}
				}
			})
		}
		calls.Wait()
		require.Zero(t, failedCount.Load())
		require.Less(t, l.limit, float64(initialConcurrency))
	})
}
