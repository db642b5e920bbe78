package maintenance

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// An interrupted compaction is finished, and repeated only if over 1/remainingGarbageDivisor of the garbage is still there.
const remainingGarbageDivisor = 8

// compaction is the state of a task's compactions. It is guarded by Service.mutex.
type compaction struct {
	// cancel is set while a compaction runs or waits for a slot.
	cancel        context.CancelFunc
	finishedGrant uint64
}

// getPendingGrant returns the grant under which the replica should be compacting, or 0.
func (s *Service) getPendingGrant(t *task) uint64 {
	volume := t.replica.Volume()
	if volume.CompactingReplica != t.replica.Store().ID().Replica || volume.CompactionGrant <= t.compaction.finishedGrant || s.isCompactionPaused() {
		return 0
	}
	return volume.CompactionGrant
}

// scheduleCompaction starts a compaction for a new grant, and stops one whose
// grant was paused or went to another replica. A renewed grant continues it.
func (s *Service) scheduleCompaction(t *task) {
	c, grant := &t.compaction, s.getPendingGrant(t)
	if c.cancel != nil && grant == 0 {
		c.cancel()
	}
	if c.cancel != nil || grant == 0 {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	c.cancel = cancel
	s.workers.Go(func() {
		defer cancel()
		err := t.limits.compactionSlots.run(ctx, func() error { return s.compact(ctx, t) })
		isInterrupted := err != nil && ctx.Err() != nil
		if err != nil && !isInterrupted {
			s.reportFailure(t, "compaction failed", err, s.metrics.compactionFailures.Inc)
		}
		s.update(func() {
			if c.cancel = nil; !isInterrupted {
				c.finishedGrant = max(grant, s.getPendingGrant(t))
				t.replica.FinishCompaction(c.finishedGrant, err != nil)
			}
		})
	})
}

func (s *Service) compact(ctx context.Context, t *task) error {
	if _, err := s.compare(ctx, t); err != nil {
		return err
	}
	store := t.replica.Store()
	before := store.GetStats()
	if before.GarbageBytes == 0 {
		return nil // a restart has forgotten that this grant was used
	}
	throttle := func(ctx context.Context, byteCount int) error {
		err := t.limits.compactionRate.wait(ctx, byteCount)
		s.metrics.compactedBytes.Add(float64(byteCount))
		return err
	}
	if err := store.CompactDownTo(ctx, throttle, before.GarbageBytes/remainingGarbageDivisor); err != nil {
		if unreadable, found := errors.AsType[*storage.UnreadableFilesError](err); found {
			s.addCorruptKeys(t, unreadable.Keys...)
		}
		return err
	}
	s.metrics.compactions.Inc()
	s.logger.Debug("compacted", "volume", store.ID().Volume, "garbage_bytes", before.GarbageBytes, "size_bytes", before.SizeBytes)
	return nil
}
