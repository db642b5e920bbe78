package diskguard

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
)

// minIdleTime is longer than the gap between the calls of one request, such as a write and its sync.
const minIdleTime = 2 * time.Millisecond

// WaitUntilIdle delays a step of background work until the disk has no other, but
// by at most maxDelay. Each idle period admits one step. It fails only if ctx ends.
func (g *Guard) WaitUntilIdle(ctx context.Context, maxDelay time.Duration) error {
	for deadline := time.Now().Add(maxDelay); !g.claimIdleTime() && time.Now().Before(deadline) && async.Sleep(ctx, minIdleTime); {
	}
	return ctx.Err()
}

func (g *Guard) claimIdleTime() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Since(g.startTime)
	if g.stats.CallsInFlight > 0 || now-g.idleSince < minIdleTime {
		return false
	}
	g.idleSince = now
	return true
}
