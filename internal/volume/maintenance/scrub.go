package maintenance

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	// firstScrubDelay leaves the disk to catch-up after a start.
	firstScrubDelay = 10 * time.Second
	// Between passes a disk pauses scrubPauseFactor times as long as the pass took, within these limits.
	scrubPauseFactor = 3
	minScrubPause    = time.Minute
	maxScrubPause    = 24 * time.Hour
	// maxScrubRetryCount keeps one replica of an overloaded disk from holding up the others.
	maxScrubRetryCount = 6
)

// RepeatScrubs calls runPass with a pause in between, until ctx ends or disk fails.
func RepeatScrubs(ctx context.Context, disk *storage.Disk, runPass func()) {
	for pause := firstScrubDelay; async.Sleep(ctx, pause) && disk.Err() == nil; {
		start := time.Now()
		runPass()
		pause = min(max(scrubPauseFactor*time.Since(start), minScrubPause), maxScrubPause)
	}
}

// runScrubs verifies every file of a disk repeatedly, until it fails.
func (s *Service) runScrubs(ctx context.Context, disk *storage.Disk, limits *diskLimits) {
	RepeatScrubs(ctx, disk, func() {
		for _, t := range s.listTasks(limits) {
			err := s.scrub(t)
			// A lack of descriptors would otherwise fail all remaining replicas at once.
			for retry := 0; retry < maxScrubRetryCount && errors.Is(err, storage.ErrOverloaded) && async.Sleep(t.ctx, maxRetryDelay); retry++ {
				err = s.scrub(t)
			}
			if err != nil {
				s.reportFailure(t, "scrub failed", err, s.metrics.scrubFailures.Inc)
			}
		}
		if ctx.Err() == nil && disk.Err() == nil {
			s.metrics.scrubPasses.Inc()
		}
	})
}

// listTasks returns a disk's tasks in random order, so that no replica is left
// out on a server that restarts more often than it finishes a pass.
func (s *Service) listTasks(limits *diskLimits) (tasks []*task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, t := range s.tasks {
		if t.limits == limits {
			tasks = append(tasks, t)
		}
	}
	rand.Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] })
	return tasks
}

// scrub verifies every file of a replica, and has the corrupt ones repaired.
func (s *Service) scrub(t *task) error {
	store := t.replica.Store()
	stored, _, err := store.ListKeys()
	if err != nil {
		return err
	}
	s.update(func() {}) // the listing may have rebuilt index blocks, and left a loss hint
	// The cost of the replica and of its files is charged with the next read, which spares a timer for each.
	pendingCost := fileCost
	throttle := func(ctx context.Context, byteCount int) error {
		cost := pendingCost + byteCount
		pendingCost = 0
		err := t.limits.scrubRate.wait(ctx, cost)
		s.metrics.scrubbedBytes.Add(float64(byteCount))
		return err
	}
	err = store.Scrub(t.ctx, stored, throttle, func(key uint32, corruption error) {
		pendingCost += fileCost
		if corruption != nil {
			s.requestRepair(t, key, corruption)
		}
	})
	if err != nil {
		return err
	}
	return throttle(t.ctx, 0)
}

func (s *Service) requestRepair(t *task, key uint32, corruption error) {
	s.metrics.scrubErrors.Inc()
	s.logger.Error("scrub found a corrupt copy", "error", corruption)
	s.addCorruptKeys(t, key)
}

// addCorruptKeys has the copies of keys fetched again.
func (s *Service) addCorruptKeys(t *task, keys ...uint32) {
	s.update(func() {
		r := &t.reconciliation
		for _, key := range keys {
			r.corrupt.Add(key)
		}
		r.request(time.Now())
	})
}
