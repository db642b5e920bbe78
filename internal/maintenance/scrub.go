package maintenance

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/storage"
)

const (
	// firstScrubDelay leaves the disk to catch-up after a start.
	firstScrubDelay = 10 * time.Second
	// Between passes a disk pauses scrubPauseFactor times as long as the pass took, within these limits.
	scrubPauseFactor = 3
	minScrubPause    = time.Minute
	maxScrubPause    = 24 * time.Hour
	// scrubStepBytes is read between two waits for the rate limit.
	scrubStepBytes = 256 << 10
)

// runScrubs verifies every file on the disk that limits belongs to, over and over.
func (s *Service) runScrubs(ctx context.Context, limits *diskLimits) {
	for pause := firstScrubDelay; async.Sleep(ctx, pause); {
		start := time.Now()
		for _, t := range s.listTasks(limits) {
			if err := s.scrub(t); err != nil {
				s.reportFailure(t, "scrub failed", err, s.metrics.scrubFailures.Inc)
			}
		}
		if ctx.Err() == nil {
			s.metrics.scrubPasses.Inc()
		}
		pause = min(max(scrubPauseFactor*time.Since(start), minScrubPause), maxScrubPause)
	}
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

// scrub reads every file of a replica, and has the corrupt ones repaired.
func (s *Service) scrub(t *task) error {
	store, r := t.replica.Store(), &t.reconciliation
	stored, _, err := store.ListKeys()
	if err != nil {
		return err
	}
	s.update(func() {}) // the listing may have rebuilt index blocks, and left a loss hint
	unthrottledBytes := fileCost
	throttle := func(byteCount int) (err error) {
		if unthrottledBytes += byteCount; unthrottledBytes >= scrubStepBytes {
			err, unthrottledBytes = t.limits.scrubRate.wait(t.ctx, unthrottledBytes), 0
		}
		return err
	}
	for key := range stored.Keys() {
		switch err := s.verifyFile(store, key, throttle); {
		case errors.Is(err, storage.ErrCorrupt):
			s.metrics.scrubErrors.Inc()
			s.logger.Error("scrub found a corrupt copy", "error", err)
			s.update(func() {
				if !slices.Contains(r.corrupt, key) {
					r.corrupt = append(r.corrupt, key)
				}
				r.request(time.Now())
			})
		case errors.Is(err, storage.ErrDeleted), errors.Is(err, storage.ErrNotFound), errors.Is(err, storage.ErrConflict):
			// It was deleted, discarded or replaced after the listing.
		case err != nil:
			return err
		}
	}
	return t.limits.scrubRate.wait(t.ctx, unthrottledBytes)
}

func (s *Service) verifyFile(store *storage.Replica, key uint32, throttle func(byteCount int) error) error {
	if err := throttle(fileCost); err != nil {
		return err
	}
	reader, err := store.Open(key)
	if err != nil {
		return err
	}
	defer reader.Close()
	for offset, size := int64(0), reader.Info().Size; offset < size; {
		content, err := reader.Next(offset, size-offset)
		if err == nil {
			err = throttle(len(content))
		}
		if err != nil {
			return err
		}
		offset += int64(len(content))
		s.metrics.scrubbedBytes.Add(float64(len(content)))
	}
	return nil
}
