package client

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// minConcurrency is added to every limit, so that clients that compete for an
	// overloaded cluster converge on equal shares of it.
	minConcurrency = 128
	maxConcurrency = 16384
	// initialMeanCount lets a new client start at a high rate without queueing.
	initialMeanCount = 4096
	// maxCallerCount bounds the calls that run or wait. Further ones are refused
	// without the mutex, for which they would otherwise starve the calls that end.
	maxCallerCount = maxConcurrency + 4096
	// targetLatency is where an overload settles. A lower one throttles a cluster that
	// is only catching up after a fault (journal/overload.md).
	targetLatency = timeouts.Promised / 2
	// A call that lasts stallDelay while the mean success takes under maxUnloadedLatency waits for a failure, not in a queue.
	stallDelay, maxUnloadedLatency = 400 * time.Millisecond, 100 * time.Millisecond
)

// errOverloaded is the cause of a call that was not sent.
var errOverloaded = errors.New("overloaded: the cluster is too slow for the calls in progress to finish in time")

// limiter keeps excess calls waiting in the client, where they cost the cluster
// nothing. Without it, an overloaded cluster works only on calls that time out
// before they end.
//
// The limit is the number of calls that succeed in one period of targetLatency.
// By Little's law, it binds only while calls take longer than that, and unlike a
// limit that backs off from latency it never falls below what the cluster delivers.
//
// While calls time out in the queue and the servers are saturated, the limit is halved. Callers then
// retry until their own timeouts, and the longer a call takes, the more often its caller has left.
//
// A call with a weight counts as that many calls, and starts whenever one call could. The zero value is ready to use.
type limiter struct {
	// competitor, if set, limits another kind of call to the same servers.
	competitor  *limiter
	callerCount atomic.Int32

	mutex        sync.Mutex
	runningCount atomic.Int32 // The competitor reads it without the mutex.
	waiters      list.List    // Of *waiter, oldest first.
	// congestedUntil follows the last waiter that timed out. Until then the newest goes first, because
	// the callers of the oldest may have timed out, although their contexts have no deadline.
	congestedUntil time.Time
	// wasSlow is set if the last period ended at targetLatency, or nearly.
	wasSlow bool
	// saturatedCount is the successes of the period that showed the servers to be saturated, or 0.
	saturatedCount int

	meanLatency time.Duration
	// Only a call that ends starts a new period, so an outage or idle time counts as one.
	periodStart time.Time
	// successCount is that of the current period, and meanCount a moving average of the earlier ones.
	successCount, meanCount int
}

type waiter struct {
	deadline time.Time // Zero if the caller has none.
	weight   int
	// admission gets true if the call may start.
	admission chan bool
}

// run calls attempt once the limit allows, unless it could then not finish before ctx ends.
func (l *limiter) run(ctx context.Context, timeout time.Duration, attempt func() error) error {
	return l.runUntilStalled(ctx, timeout, 1, attempt, nil)
}

// runUntilStalled is run for a call with weight. A stalled attempt stops counting if reportStall, unless nil, returns true.
func (l *limiter) runUntilStalled(ctx context.Context, timeout time.Duration, weight int, attempt func() error, reportStall func() bool) error {
	defer l.callerCount.Add(-1)
	if l.callerCount.Add(1) > maxCallerCount {
		return errRefused
	}
	if !l.acquire(ctx, timeout, weight) {
		if ctx.Err() != nil {
			return rpc.Errorf(rpc.Overloaded, "%w: %w", errOverloaded, ctx.Err())
		}
		return errRefused
	}
	startTime, isReleased := time.Now(), false
	if reportStall != nil {
		defer time.AfterFunc(stallDelay, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if !isReleased && l.meanLatency < maxUnloadedLatency && reportStall() {
				isReleased = true
				l.release(weight)
			}
		}).Stop()
	}
	err := attempt()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil || errors.Is(err, context.DeadlineExceeded) {
		l.observe(startTime, weight, err == nil)
	}
	if !isReleased {
		isReleased = true
		l.release(weight)
	}
	return err
}

// beginExternalWait is for a running call with weight that waits for something other than the servers. From stallDelay
// until endWait, the call does not count. It then counts again at once, so that it delays new calls instead of itself.
func (l *limiter) beginExternalWait(weight int) (endWait func()) {
	released := make(chan struct{})
	timer := time.AfterFunc(stallDelay, func() {
		defer close(released)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.release(weight)
	})
	return func() {
		if !timer.Stop() {
			<-released
			l.runningCount.Add(int32(weight))
		}
	}
}

var errRefused = rpc.Errorf(rpc.Overloaded, "%w", errOverloaded)

func (l *limiter) acquire(ctx context.Context, timeout time.Duration, weight int) bool {
	deadline, _ := ctx.Deadline()
	l.mutex.Lock()
	if l.periodStart.IsZero() {
		l.periodStart, l.meanCount = time.Now(), initialMeanCount
	}
	if l.waiters.Len() == 0 && l.hasRoom() {
		defer l.mutex.Unlock()
		return l.admit(deadline, weight)
	}
	queued := &waiter{deadline: deadline, weight: weight, admission: make(chan bool, 1)}
	element := l.waiters.PushBack(queued)
	l.mutex.Unlock()

	defer stagetrace.StartSpan(ctx, stagetrace.Queue).End()
	select {
	case isAdmitted := <-queued.admission:
		return isAdmitted
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if ctx.Err() == nil {
		l.congestedUntil = time.Now().Add(targetLatency)
	}
	l.waiters.Remove(element)
	if len(queued.admission) > 0 && <-queued.admission {
		l.release(weight)
	}
	return false
}

// The other methods need the mutex.

func (l *limiter) isCongested() bool { return time.Until(l.congestedUntil) > 0 }

func (l *limiter) hasRoom() bool { return int(l.runningCount.Load()) < l.getLimit() }

// admit always starts a few calls, so that the latency estimate can recover.
func (l *limiter) admit(deadline time.Time, weight int) bool {
	// The cap keeps the slow calls of a transient stall from refusing the calls after it.
	neededTime := min(l.meanLatency, targetLatency) * 3 / 2
	if l.runningCount.Load() >= minConcurrency && !deadline.IsZero() && time.Until(deadline) < neededTime {
		return false
	}
	l.runningCount.Add(int32(weight))
	return true
}

func (l *limiter) release(weight int) {
	for l.runningCount.Add(-int32(weight)); l.waiters.Len() > 0 && l.hasRoom(); {
		element := l.waiters.Front()
		if l.isCongested() {
			element = l.waiters.Back()
		}
		next := l.waiters.Remove(element).(*waiter)
		next.admission <- l.admit(next.deadline, next.weight)
	}
}

func (l *limiter) getLimit() int {
	count, extraCount := l.meanCount, minConcurrency
	if l.saturatedCount > 0 && l.isCongested() {
		count, extraCount = count/2, minConcurrency/4
	} else if l.meanLatency < targetLatency {
		count = max(count, l.successCount) // Follows a rising load within the period.
	}
	if l.competitor != nil {
		// Calls that queue behind the competitor's cannot lower their latency by being
		// fewer. The share is below 1, so that two congested limits both fall.
		count = max(count, int(l.competitor.runningCount.Load())*7/10)
	}
	return min(extraCount+count, maxConcurrency)
}

func (l *limiter) observe(startTime time.Time, weight int, hasSucceeded bool) {
	now := time.Now()
	l.meanLatency += (now.Sub(startTime) - l.meanLatency) / 64
	if elapsed := now.Sub(l.periodStart); elapsed >= targetLatency {
		count := int(time.Duration(l.successCount) * targetLatency / elapsed)
		l.meanCount += (count - l.meanCount) / 3
		l.periodStart, l.successCount = now, 0
		l.updateSaturation(count)
	}
	if hasSucceeded {
		l.successCount += weight
	}
}

// updateSaturation follows a period with count successes. Saturated servers hold the full limit at targetLatency. Distant
// ones answer sooner, apart from one period after a stall, and a halved limit would starve them. The result stands
// while calls queue, because the latency falls as soon as other clients halve their limits.
func (l *limiter) updateSaturation(count int) {
	isSlow := l.meanLatency >= targetLatency*9/10
	if l.wasSlow && isSlow {
		l.saturatedCount = max(l.saturatedCount, count)
	}
	if l.meanCount < l.saturatedCount/4 || !isSlow && !l.isCongested() && l.waiters.Len() == 0 {
		l.saturatedCount = 0
	}
	l.wasSlow = isSlow
}
