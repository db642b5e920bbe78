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
		for range 8192 {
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
		require.Less(t, l.getLimit(), 4096)
	})
}

// An upload passes the server's queue three times, so it counts as congested at a queue length that reads accept.
func TestReadsDoNotStarveUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, serviceTime = 2048, 200 * time.Microsecond
		var (
			reads, uploads limiter
			server         = queueingServer{serviceTime: serviceTime}
			workers        sync.WaitGroup
		)
		reads.competitor, uploads.competitor = &uploads, &reads
		upload := func() error {
			return errors.Join(server.call(t.Context()), server.call(t.Context()), server.call(t.Context()))
		}
		end := time.Now().Add(25 * time.Second)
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
		time.Sleep(15 * time.Second) // The limits settle.
		readCount.Store(0)
		uploadCount.Store(0)
		workers.Wait()
		require.Greater(t, uploads.getLimit(), 2*minConcurrency)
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

// Fewer calls would not be faster here: the latency comes from a fault, not from a queue.
func TestLatencyOfAFaultQueuesNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 250 * time.Microsecond
		var (
			l           limiter
			calls       sync.WaitGroup
			queuedCount atomic.Int64
		)
		for _, latency := range []time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 5 * time.Millisecond} {
			for range 3 * time.Second / interval {
				time.Sleep(interval)
				calls.Go(func() {
					arrivalTime := time.Now()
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

func TestNewClientGetsItsShareOfAnOverloadedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			limiters   [2]limiter
			callCounts [2]atomic.Int64
			server     = queueingServer{serviceTime: serviceTime}
			workers    sync.WaitGroup
		)
		call := func() error { return server.call(t.Context()) }
		end := time.Now().Add(30 * time.Second)
		for index := range limiters {
			for range 2048 {
				workers.Go(func() {
					for time.Now().Before(end) && limiters[index].run(t.Context(), time.Minute, call) == nil {
						if remaining := time.Until(end); remaining > 0 && remaining < 5*time.Second {
							callCounts[index].Add(1)
						}
					}
				})
			}
			time.Sleep(5 * time.Second)
		}
		workers.Wait()
		require.InEpsilon(t, callCounts[0].Load(), callCounts[1].Load(), 0.3)
		require.Less(t, limiters[1].meanLatency, 2*targetLatency)
	})
}

func TestLimiterServesTheNewestCallsOnceOthersTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, queueTimeout = 15 * time.Second, 700 * time.Millisecond
		var (
			l           limiter
			server      = queueingServer{serviceTime: serviceTime}
			calls       sync.WaitGroup
			timelyCount atomic.Int64
		)
		for range duration / (serviceTime / 2) {
			time.Sleep(serviceTime / 2)
			calls.Go(func() {
				startTime := time.Now()
				if l.run(t.Context(), queueTimeout, func() error { return server.call(t.Context()) }) == nil && time.Since(startTime) < time.Second {
					timelyCount.Add(1)
				}
			})
		}
		calls.Wait()
		require.Greater(t, timelyCount.Load(), int64(duration/serviceTime*8/10))
	})
}

// measureCongestedLimiter offers 4,000 calls a second. It returns the mean latency of those that start in the last of 15 s, and their refusals.
func measureCongestedLimiter(t *testing.T, call func() error) (latency time.Duration, refusedCount int64) {
	const duration, interval = 15 * time.Second, serviceTime / 2
	var (
		l                                      limiter
		calls                                  sync.WaitGroup
		totalLatency, servedCount, failedCount atomic.Int64
	)
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(interval) {
		isMeasured := time.Until(end) < time.Second
		calls.Go(func() {
			err := l.run(t.Context(), 700*time.Millisecond, func() error {
				startTime := time.Now()
				err := call()
				if isMeasured {
					totalLatency.Add(int64(time.Since(startTime)))
					servedCount.Add(1)
				}
				return err
			})
			if isMeasured && err != nil {
				failedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return time.Duration(totalLatency.Load() / servedCount.Load()), failedCount.Load()
}

func TestCongestedLimiterHalvesTheLatencyOfASaturatedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := queueingServer{serviceTime: serviceTime}
		latency, refusedCount := measureCongestedLimiter(t, func() error { return server.call(t.Context()) })
		require.InEpsilon(t, targetLatency/2, latency, 0.1)
		require.LessOrEqual(t, refusedCount, int64(time.Second/serviceTime))
	})
}

func TestCongestionEndsAfterAStallOfADistantServer(t *testing.T) {
	for _, latency := range []time.Duration{270 * time.Millisecond, 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			stallStart := time.Now().Add(3 * time.Second)
			_, refusedCount := measureCongestedLimiter(t, func() error {
				if time.Now().After(stallStart) {
					time.Sleep(time.Until(stallStart.Add(2 * time.Second)))
				}
				time.Sleep(latency)
				return nil
			})
			require.Zero(t, refusedCount, latency)
		})
	}
}
