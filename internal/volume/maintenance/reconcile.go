package maintenance

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

const (
	// A server compares at most this many replicas with the metadata, which
	// bounds its load on the metadata nodes after a restart.
	checksPerSecond  = 200
	checkConcurrency = 4

	// An unsealed replica is polled, because it cannot know what it has missed.
	activeInterval = 5 * time.Second
	idleInterval   = 15 * time.Second
	// recheckInterval is long enough for a third copy in flight to arrive and be reported.
	recheckInterval = 1500 * time.Millisecond

	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 10 * time.Second

	repairPageLength = 256
)

// reconciliation is the state of a task's comparisons with the metadata.
type reconciliation struct {
	// Guarded by Service.mutex.
	isRunning    bool
	due          time.Time // zero if a sealed replica is complete
	lastEnd      time.Time
	lossDelay    time.Duration // from a loss hint to the next run
	sawSeal      bool
	corrupt      bitmap.Bitmap // found by the scrub or by reads
	missingCount int

	// These belong to the run in progress.
	previousUnheld bitmap.Bitmap
	// unconfirmed are the files that have been unheld since the replica's missing count was last unknown.
	unconfirmed    bitmap.Bitmap
	hasCompared    bool
	wasUnsealed    bool // At the previous comparison.
	committedCount int
	retryDelay     time.Duration
}

// request moves the next run forward to the given time.
func (r *reconciliation) request(due time.Time) {
	if r.due.IsZero() || due.Before(r.due) {
		r.due = due
	}
}

// requestAfterLoss requests a run at once, unless losses recur. While an index is unreadable, each run rebuilds it from the log, and causes another hint.
func (r *reconciliation) requestAfterLoss(now time.Time) {
	if now.Sub(r.lastEnd) > maxRetryDelay {
		r.lossDelay = 0
	}
	r.request(now.Add(r.lossDelay))
	r.lossDelay = min(max(2*r.lossDelay, minRetryDelay), maxRetryDelay)
}

// scheduleReconciliation starts a run if one is due, and otherwise returns when one is.
func (s *Service) scheduleReconciliation(t *task, now time.Time) time.Time {
	r := &t.reconciliation
	if r.isRunning {
		return time.Time{}
	}
	if t.replica.TakeRepairHint() {
		r.corrupt.AddAll(t.replica.TakeCorruptKeys())
		r.request(r.lastEnd.Add(recheckInterval)) // in the past before the first run
	}
	if t.replica.Store().TakeLossHint() {
		t.replica.SetMissingCount(protocol.UnknownMissingCount)
		r.requestAfterLoss(now)
	}
	if !r.sawSeal && isSealed(t.replica.Volume()) {
		r.sawSeal = true
		r.request(now)
	}
	if r.due.IsZero() || r.due.After(now) {
		return r.due
	}
	corrupt := slices.Collect(r.corrupt.Keys())
	r.isRunning, r.due, r.corrupt = true, time.Time{}, nil
	s.workers.Go(func() {
		interval, err := s.reconcile(t, corrupt)
		if err != nil {
			r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
			interval = r.retryDelay
			s.reportFailure(t, "repair failed", err, s.metrics.repairFailures.Inc)
		} else {
			r.retryDelay = 0
		}
		s.update(func() {
			if r.isRunning, r.lastEnd = false, time.Now(); interval > 0 {
				r.request(r.lastEnd.Add(interval))
			}
		})
	})
	return time.Time{}
}

func (s *Service) reportFailure(t *task, message string, err error, count func()) {
	if t.ctx.Err() == nil && !errors.Is(err, storage.ErrClosed) && !errors.Is(err, storage.ErrDiskFailed) {
		count()
		s.logger.Warn(message, "volume", t.replica.Store().ID().Volume, "error", err)
	}
}

func isSealed(volume *protocol.Volume) bool {
	return volume.GetState() == protocol.VolumeState_VOLUME_STATE_SEALED
}

// mayGainCommits reports whether a recovery, or the repetition of an interrupted upload, may yet commit a file that a replica has stored.
func mayGainCommits(volume *protocol.Volume) bool {
	return volume.MayLackFiles || volume.KeepsUncommitted && volume.State == protocol.VolumeState_VOLUME_STATE_DRAINING
}

// reconcile fetches and reports what the replica lacks. It returns when to run
// again, or zero if the replica is permanently complete.
func (s *Service) reconcile(t *task, corrupt []uint32) (time.Duration, error) {
	r := &t.reconciliation
	defer s.update(func() {
		for _, key := range corrupt {
			r.corrupt.Add(key)
		}
	})
	d, err := s.compare(t.ctx, t)
	if err != nil {
		return 0, err
	}
	if !r.hasCompared {
		if corrupt, err = t.verifyKeysAtRisk(corrupt); err != nil {
			return 0, err
		}
	}
	r.hasCompared = true
	corrupt = slices.DeleteFunc(corrupt, func(key uint32) bool { return !d.live.Contains(key) })
	plan := r.planRepair(d, t.replica.IsMissingCountKnown())
	reportedCount := plan.reported.Count() + len(corrupt)
	missingCount := reportedCount + plan.needed.Subtract(plan.reported).Count()
	reduceMissing := func(repairedCount, repairedReportedCount int) {
		missingCount, reportedCount = missingCount-repairedCount, reportedCount-repairedReportedCount
		t.replica.SetMissingCount(uint32(reportedCount))
		s.update(func() { r.missingCount = missingCount })
	}
	reduceMissing(0, 0)

	// A file that cannot be repaired does not hold up the others.
	corrupt = slices.DeleteFunc(corrupt, func(key uint32) bool {
		repairErr := t.replica.RepairCorrupt(t.ctx, key, t.limits.repairRate.wait)
		if err = cmp.Or(err, repairErr); repairErr == nil {
			reduceMissing(1, 1)
		}
		return repairErr == nil
	})
	for page := range slices.Chunk(slices.Collect(plan.needed.Keys()), repairPageLength) {
		// A slot is held for one page only, so that the copy of a whole volume is interleaved with small repairs.
		repairErr := t.repairFiles(t.limits.repairSlots, page, d.absent.Contains)
		if err = cmp.Or(err, repairErr); repairErr == nil {
			reduceMissing(len(page), countKeys(page, plan.reported.Contains))
		} else if t.ctx.Err() != nil || errors.Is(repairErr, storage.ErrNoSpace) {
			break
		}
	}
	unscanned := retention.Unscanned{HasAllLiveFiles: err == nil && reportedCount == 0, AreCommitsFinal: !mayGainCommits(t.replica.Volume())}
	if retention.CanErase(retention.Evidence{Unscanned: &unscanned}) {
		err = t.replica.Store().ReleaseUnscannedRanges()
	}
	return plan.interval, err
}

// repairPlan is what follows from one comparison.
type repairPlan struct {
	// needed are the files to fetch or verify now.
	needed bitmap.Bitmap
	// reported are the files that heartbeats count as missing. The uploads that a running replica
	// lacks are not among them: the metadata nodes see those in the held bitmaps, and know their age.
	reported bitmap.Bitmap
	// interval is the time to the next comparison, or zero for none.
	interval time.Duration
}

// planRepair takes isMissingCountKnown as false if the replica may have been offline or have lost files.
func (r *reconciliation) planRepair(d difference, isMissingCountKnown bool) (plan repairPlan) {
	if d.isSealed {
		plan = repairPlan{needed: d.unheld, reported: d.unheld}
		if r.wasUnsealed && isMissingCountKnown { // An immediate seal does not wait for the third copies.
			plan.reported = d.unheld.Intersect(r.previousUnheld)
			plan.reported.AddAll(d.lost)
		}
		if d.unheld.Count() > 0 { // Only a comparison that finds nothing to repair records the verification.
			plan.interval = activeInterval
		}
		r.previousUnheld, r.unconfirmed, r.wasUnsealed = nil, nil, false
		return plan
	}
	r.wasUnsealed = true
	// The third copy of a recent upload is usually in flight.
	plan.needed = d.unheld.Intersect(r.previousUnheld)
	plan.needed.AddAll(d.lost)
	if r.unconfirmed = d.unheld.Intersect(r.unconfirmed); !isMissingCountKnown {
		r.unconfirmed = d.unheld
		plan.needed.AddAll(d.unheld.Subtract(d.absent)) // No upload in flight will verify an earlier process's copy.
	}
	plan.reported.AddAll(r.unconfirmed)
	plan.reported.AddAll(d.lost)
	switch {
	case d.absent.Subtract(plan.needed).Count() > 0:
		plan.interval = recheckInterval
	case d.committedCount != r.committedCount || d.unheld.Count() > 0:
		plan.interval = activeInterval
	default:
		plan.interval = idleInterval
	}
	r.previousUnheld, r.committedCount = d.unheld, d.committedCount
	return plan
}

// verifyKeysAtRisk adds to corrupt the files whose content was lost while the disk was closed.
func (t *task) verifyKeysAtRisk(corrupt []uint32) ([]uint32, error) {
	keys, err := t.replica.Store().ListKeysAtRisk()
	if err == nil {
		err = t.replica.Store().Scrub(t.ctx, keys, t.limits.repairRate.wait, func(key uint32, corruption error) {
			if corruption != nil && !slices.Contains(corrupt, key) {
				corrupt = append(corrupt, key)
			}
		})
	}
	return corrupt, err
}

// repairFiles takes no part of the repair rate for a file that has been deleted meanwhile.
func (t *task) repairFiles(concurrency slots, keys []uint32, isAbsent func(key uint32) bool) error {
	if keys = slices.DeleteFunc(slices.Clone(keys), t.replica.IsDeleted); len(keys) == 0 {
		return nil
	}
	return concurrency.run(t.ctx, func() error {
		if err := t.limits.repairRate.wait(t.ctx, countKeys(keys, isAbsent)*fileCost); err != nil {
			return err
		}
		return t.replica.Repair(t.ctx, keys, t.limits.repairRate.wait)
	})
}

func countKeys(keys []uint32, isCounted func(key uint32) bool) (count int) {
	for _, key := range keys {
		if isCounted(key) {
			count++
		}
	}
	return count
}
