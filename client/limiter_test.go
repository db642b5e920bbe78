package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// queueingServer serves one call every serviceTime, in order, whether or not its caller still waits.
type queueingServer struct {
	mutex       sync.Mutex
	idleAt      time.Time
	serviceTime time.Duration
}

const serviceTime = 500 * time.Microsecond

func (s *queueingServer) call(ctx context.Context) error {
	s.mutex.Lock()
	s.idleAt = time.Now().Add(max(time.Until(s.idleAt), 0) + s.serviceTime)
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
			server         = queueingServer{serviceTime: serviceTime}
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
		require.Zero(t, l.runningCount.Load())
	})
}

func TestLimiterFailsNoCallThatCanWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			l           limiter
			server      = queueingServer{serviceTime: serviceTime}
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

// An upload passes the server's queue three times, so it counts as congested at a queue length that reads accept.
func TestReadsDoNotStarveUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, serviceTime = 1024, 80 * time.Microsecond
		var (
			reads, uploads limiter
			server         = queueingServer{serviceTime: serviceTime}
			workers        sync.WaitGroup
		)
		reads.competitor, uploads.competitor = &uploads, &reads
		upload := func() error {
			return errors.Join(server.call(t.Context()), server.call(t.Context()), server.call(t.Context()))
		}
		require.NoError(t, uploads.run(t.Context(), time.Minute, upload)) // Shows the latency of an idle server.
		end := time.Now().Add(5 * time.Second)
		var readCount, uploadCount atomic.Int64
		startWorkers := func(count int, l *limiter, callCount *atomic.Int64, call func() error) {
			for range count {
				workers.Go(func() {
					for time.Now().Before(end) && l.run(t.Context(), time.Minute, call) == nil {
						callCount.Add(1)
					}
				})
			}
		}
		startWorkers(workerCount, &reads, &readCount, func() error { return server.call(t.Context()) })
		startWorkers(workerCount/2, &uploads, &uploadCount, upload)
		workers.Wait()
		require.Greater(t, uploads.limit, 2.0*minConcurrency)
		// Without limits, there is an upload for every 6 reads.
		require.Greater(t, uploadCount.Load(), readCount.Load()/8)
	})
}

func TestSlowBatchesOfAnUncongestedClusterQueueNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchLength, batchInterval = 64, 6400 * time.Microsecond // 10,000 calls a second.
		var (
			l           limiter
			calls       sync.WaitGroup
			queuedCount atomic.Int64
		)
		require.NoError(t, l.run(t.Context(), time.Minute, func() error { time.Sleep(time.Millisecond); return nil }))
		for batch := range 500 {
			latency := 45 * time.Millisecond
			if batch%10 == 0 {
				latency = 200 * time.Millisecond
			}
			time.Sleep(batchInterval)
			arrivalTime := time.Now()
			for range batchLength {
				calls.Go(func() {
					_ = l.run(t.Context(), time.Minute, func() error { time.Sleep(latency); return nil })
					if time.Since(arrivalTime) != latency {
						queuedCount.Add(1)
					}
				})
			}
		}
		calls.Wait()
		require.Zero(t, queuedCount.Load())
	})
}
