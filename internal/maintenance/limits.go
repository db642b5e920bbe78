package maintenance

import (
	"context"

	"golang.org/x/time/rate"
)

const (
	repairConcurrency     = 2 // replicas per disk
	compactionConcurrency = 2 // replicas per disk

	// fileCost is charged for each file besides its bytes: a small file costs
	// more in calls and seeks than in bandwidth.
	fileCost = 8 << 10
	// burstsPerSecond divides a second's allowance, so that uploads never meet all of it at once.
	burstsPerSecond = 50
)

// diskLimits bound the background work on one disk.
type diskLimits struct {
	repairRate, compactionRate, scrubRate    *limiter
	checkSlots, repairSlots, compactionSlots slots
}

func newDiskLimits(config Config) *diskLimits {
	return &diskLimits{
		repairRate:      newLimiter(config.RepairRate),
		compactionRate:  newLimiter(config.CompactionRate),
		scrubRate:       newLimiter(config.ScrubRate),
		checkSlots:      make(slots, checkConcurrency),
		repairSlots:     make(slots, repairConcurrency),
		compactionSlots: make(slots, compactionConcurrency),
	}
}

// limiter is a token bucket that grants any amount, in portions.
type limiter struct{ bucket *rate.Limiter }

func newLimiter(perSecond int64) *limiter {
	return &limiter{rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/burstsPerSecond, 1)))}
}

// wait is a storage.Throttle.
func (l *limiter) wait(ctx context.Context, amount int) error {
	for amount > 0 {
		portion := min(amount, l.bucket.Burst())
		if err := l.bucket.WaitN(ctx, portion); err != nil {
			return err
		}
		amount -= portion
	}
	return nil
}

// slots is a semaphore that serves its waiters in order.
type slots chan struct{}

func (s slots) run(ctx context.Context, action func() error) error {
	select {
	case s <- struct{}{}:
		defer func() { <-s }()
		return action()
	case <-ctx.Done():
		return ctx.Err()
	}
}
