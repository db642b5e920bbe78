package client

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	minConcurrency     = 128
	initialConcurrency = 4096
	maxConcurrency     = 16384
	decreaseFactor     = 0.7
	// maxCallerCount bounds the calls that run or wait. Further ones are refused
	// without the mutex, for which they would otherwise starve the calls that end.
	maxCallerCount = maxConcurrency + 4096
	// targetQueueTime is how much latency, above twice the lowest seen, counts as
	// congestion. It is below the longest hedge delay, past which every call is sent twice.
	targetQueueTime = 100 * time.Millisecond
)

// errOverloaded is the cause of a call that was not sent.
var errOverloaded = errors.New("overloaded: the cluster is too slow for the calls in progress to finish in time")

// limiter keeps excess calls waiting in the client, where they cost the cluster
// nothing. Without it, an overloaded cluster works only on calls that time out
// before they end. The limit follows the latency, as TCP's congestion window follows loss.
// The zero value is ready to use.
type limiter struct {
	// competitor, if set, limits another kind of call to the same servers.
	competitor  *limiter
	callerCount atomic.Int32

	mutex        sync.Mutex
	limit        float64
	runningCount atomic.Int32 // The competitor reads it without the mutex.
	waiters      list.List    // Of *waiter, oldest first.

	meanLatency, minLatency time.Duration
	// decreasedAt excludes the calls that started under the previous limit.
	decreasedAt time.Time
	window      latencyWindow
}

// latencyWindow counts the calls that end within targetQueueTime. Congestion makes
// most of them slow. One slow batch or volume does not, and must not lower the limit.
type latencyWindow struct {
	startTime            time.Time
	callCount, slowCount int
}

// add reports whether the call completes a window in which most calls were slow.
func (w *latencyWindow) add(now time.Time, isSlow bool) (isCongested bool) {
	if w.callCount++; w.callCount == 1 {
		w.startTime = now
	}
	if isSlow {
		w.slowCount++
	}
	if now.Sub(w.startTime) >= targetQueueTime {
		isCongested, *w = 2*w.slowCount > w.callCount, latencyWindow{}
	}
	return isCongested
}

type waiter struct {
	deadline time.Time // Zero if the caller has none.
	// admission gets true if the call may start.
	admission chan bool
}

// run calls attempt once the limit allows, unless it could then not finish before ctx ends.
func (l *limiter) run(ctx context.Context, timeout time.Duration, attempt func() error) error {
	defer l.callerCount.Add(-1)
	if l.callerCount.Add(1) > maxCallerCount {
		return errRefused
	}
	if !l.acquire(ctx, timeout) {
		if ctx.Err() != nil {
			return rpc.Errorf(rpc.Unavailable, "%w: %w", errOverloaded, ctx.Err())
		}
		return errRefused
	}
	startTime := time.Now()
	err := attempt()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil || errors.Is(err, context.DeadlineExceeded) {
		l.adjustLimit(startTime)
	}
	l.release()
	return err
}

var errRefused = rpc.Errorf(rpc.Unavailable, "%w", errOverloaded)

func (l *limiter) acquire(ctx context.Context, timeout time.Duration) bool {
	deadline, _ := ctx.Deadline()
	l.mutex.Lock()
	if l.limit == 0 {
		l.limit = initialConcurrency
	}
	if l.waiters.Len() == 0 && l.hasRoom() {
		defer l.mutex.Unlock()
		return l.admit(deadline)
	}
	queued := &waiter{deadline: deadline, admission: make(chan bool, 1)}
	element := l.waiters.PushBack(queued)
	l.mutex.Unlock()

	select {
	case isAdmitted := <-queued.admission:
		return isAdmitted
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiters.Remove(element); len(queued.admission) > 0 && <-queued.admission {
		l.release()
	}
	return false
}

// The other methods need the mutex.

func (l *limiter) hasRoom() bool { return l.runningCount.Load() < int32(l.limit) }

// admit always starts a few calls, so that the latency estimate can recover.
func (l *limiter) admit(deadline time.Time) bool {
	// The cap keeps the slow calls of a passing stall from refusing the calls after it.
	neededTime := min(2*l.meanLatency, 3*targetQueueTime)
	if l.runningCount.Load() >= minConcurrency && !deadline.IsZero() && time.Until(deadline) < neededTime {
		return false
	}
	l.runningCount.Add(1)
	return true
}

func (l *limiter) release() {
	for l.runningCount.Add(-1); l.waiters.Len() > 0 && l.hasRoom(); {
		oldest := l.waiters.Remove(l.waiters.Front()).(*waiter)
		oldest.admission <- l.admit(oldest.deadline)
	}
}

// getFairShare returns the lowest limit. Calls that queue behind the competitor's cannot lower
// their latency by being fewer. The share is below 1, so that two congested limits both fall.
func (l *limiter) getFairShare() float64 {
	if l.competitor == nil {
		return minConcurrency
	}
	return max(decreaseFactor*float64(l.competitor.runningCount.Load()), minConcurrency)
}

func (l *limiter) adjustLimit(startTime time.Time) {
	now := time.Now()
	latency := now.Sub(startTime)
	l.meanLatency += (latency - l.meanLatency) / 64
	if l.minLatency == 0 || latency < l.minLatency {
		l.minLatency = latency
	}
	isSlow := latency > targetQueueTime+2*l.minLatency
	if startTime.After(l.decreasedAt) && l.window.add(now, isSlow) {
		l.limit, l.decreasedAt = max(l.limit*decreaseFactor, l.getFairShare()), now
	} else if !isSlow && 2*float64(l.runningCount.Load()) > l.limit {
		l.limit = min(l.limit+0.1, maxConcurrency)
	}
}
