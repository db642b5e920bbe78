package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// semaphore is the part of a resource that bounds a number in progress.
type semaphore struct {
	limit        int32
	runningCount atomic.Int32
	queue        queue
}

// acquire also runs without the queue's mutex. Racing calls may exceed the limit slightly.
func (s *semaphore) acquire(time.Time) time.Duration {
	if s.runningCount.Load() >= s.limit {
		return never
	}
	s.runningCount.Add(1)
	return 0
}

func (s *semaphore) release() {
	if s.runningCount.Add(-1) < s.limit && s.queue.length.Load() > 0 {
		s.queue.dispatch()
	}
}

// tokenBucket paces a resource whose rate changes with each call.
type tokenBucket struct {
	tokenCount float64
	updateTime time.Time
}

// take is resource.acquire for a bucket that holds the tokens of burstDuration, and at least one.
func (b *tokenBucket) take(now time.Time, tokensPerSecond float64, burstDuration time.Duration) time.Duration {
	capacity := max(1, tokensPerSecond*burstDuration.Seconds())
	b.tokenCount = min(b.tokenCount+tokensPerSecond*now.Sub(b.updateTime).Seconds(), capacity)
	b.updateTime = now
	if b.tokenCount < 1 {
		return time.Duration(math.Ceil((1 - b.tokenCount) / tokensPerSecond * float64(time.Second)))
	}
	b.tokenCount--
	return 0
}
