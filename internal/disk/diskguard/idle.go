package diskguard

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const (
	// minIdleTime is longer than the gap between the calls of one request, such as a write and its sync.
	minIdleTime = 2 * time.Millisecond
	// maxYieldedCallCount ends a wait for idle time. A hard disk takes 300 ms for these calls. A disk that
	// takes much less has requests that arrive faster than minIdleTime, so the wait would only slow the work.
	maxYieldedCallCount = 64
)

// WaitUntilIdle delays a step of background work until the disk has no other, but by at most
// maxDelay or maxYieldedCallCount calls. Each idle period admits one step. It fails only if ctx ends.
func (g *Guard) WaitUntilIdle(ctx context.Context, maxDelay time.Duration) error {
	deadline := time.Now().Add(maxDelay)
	g.mutex.Lock()
	callLimit := g.endedCallCount + maxYieldedCallCount
	g.mutex.Unlock()
	for !g.admitStep(callLimit) && time.Until(deadline) >= minIdleTime && async.Sleep(ctx, minIdleTime) {
	}
	return ctx.Err()
}

func (g *Guard) admitStep(callLimit int64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Since(g.startTime)
	if g.stats.CallsInFlight > 0 || now-g.idleSince < minIdleTime {
		return g.endedCallCount >= callLimit
	}
	g.idleSince = now
	return true
}
