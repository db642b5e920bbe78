package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

const (
	repairConcurrency     = 2 // replicas per disk
	compactionConcurrency = 2 // replicas per disk

	// fileCost is charged for each file besides its bytes: a small file costs
	// more in calls and seeks than in bandwidth.
	fileCost = 8 << 10
	// burstsPerSecond divides a second's allowance, so that uploads never meet all of it at once.
	burstsPerSecond = 50

	// minStepBytes is the least work that waits for the disk to be idle. Smaller pieces are added up.
	minStepBytes = 512 << 10
	// maxSlowdown divides the rate of work on a disk that is never idle.
	maxSlowdown = 4
)

// diskLimits bound the background work on one disk.
type diskLimits struct {
	repairRate, compactionRate, scrubRate                 *diskThrottle
	checkSlots, repairSlots, missedSlots, compactionSlots slots
	// isScrubbed is guarded by Service.mutex.
	isScrubbed bool
}

func newDiskLimits(config Config, guard *diskguard.Guard) *diskLimits {
	return &diskLimits{
		repairRate:      newDiskThrottle(guard, config.RepairRate),
		compactionRate:  newDiskThrottle(guard, config.CompactionRate),
		scrubRate:       newDiskThrottle(guard, config.ScrubRate),
		checkSlots:      make(slots, checkConcurrency),
		repairSlots:     make(slots, repairConcurrency),
		missedSlots:     make(slots, repairConcurrency),
		compactionSlots: make(slots, compactionConcurrency),
	}
}

// diskThrottle limits the rate of one kind of work, and starts its steps when the disk is idle.
type diskThrottle struct {
	guard          *diskguard.Guard
	bytesPerSecond int64
	rate           *limiter
	stepBytes      atomic.Int64
}

func newDiskThrottle(guard *diskguard.Guard, bytesPerSecond int64) *diskThrottle {
	return &diskThrottle{guard: guard, bytesPerSecond: bytesPerSecond, rate: newLimiter(bytesPerSecond)}
}

// wait is a storage.Throttle.
func (t *diskThrottle) wait(ctx context.Context, byteCount int) error {
	if err := t.rate.wait(ctx, byteCount); err != nil || t.stepBytes.Add(int64(byteCount)) < minStepBytes {
		return err
	}
	timeAtRate := time.Duration(t.stepBytes.Swap(0)) * time.Second / time.Duration(t.bytesPerSecond)
	return t.guard.WaitUntilIdle(ctx, (maxSlowdown-1)*timeAtRate)
}

// limiter is a token bucket that grants any amount, in portions.
type limiter struct{ bucket *rate.Limiter }

func newLimiter(perSecond int64) *limiter {
	return &limiter{rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/burstsPerSecond, 1)))}
}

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
