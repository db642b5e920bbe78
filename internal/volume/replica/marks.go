package replica

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// A commit has no digest, so a replica that learns that its copy is the committed content records a catalog.Mark. The
// mark proves that copy after a restore of the disk or a loss of the metadata, and disproves any other. A failed upload gets none.

const (
	// markWriteGap bounds the marks that a crash of the process takes.
	markWriteGap = 10 * time.Millisecond
	// markRetryDelay follows a write that has failed.
	markRetryDelay = time.Second
)

// hasMarks reports whether the replicas of the volume have recorded marks since its creation.
func (r *Replica) hasMarks() bool { return r.Volume().FormatVersion() >= version.Cluster3 }

// needsMarks is false for a replica that can have only committed content: one that a move added to a volume
// with marks, or that was verified with a linear history.
func (r *Replica) needsMarks() bool {
	return (replicaset.IsInitial(r.id) || !r.hasMarks()) && (r.takesCommits() || !r.disk.catalog.AreMarksObsolete(r.volumeID, r.id))
}

// recordVote spares the mark of an upload a read of the disk.
func (r *Replica) recordVote(key uint32, digest storage.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.votes == nil {
		r.votes = map[uint32]catalog.Mark{}
	}
	if !r.verified.Contains(key) {
		r.votes[key] = catalog.ComputeMark(digest[:])
	}
}

// markVote follows the commit of the content for which this process has voted.
func (r *Replica) markVote(key uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if mark, hasVoted := r.votes[key]; hasVoted {
		r.setMark(key, mark)
		delete(r.votes, key)
	} else {
		r.queueMarkLocked(key)
	}
	r.verified.Add(key)
}

func (r *Replica) setMark(key uint32, mark catalog.Mark) {
	r.disk.catalog.SetMark(r.volumeID, key, mark)
	r.disk.wakeMarkWrites.Notify()
}

// queueMarkLocked has runMarkReads mark the copy of a verified key.
func (r *Replica) queueMarkLocked(key uint32) {
	if r.needsMarks() || !r.hasMarks() {
		r.unmarked.Add(key)
		r.disk.wakeMarkReads.Notify()
	}
}

// queueMissingMarksLocked precedes the addition of held to the verified keys. A crash may have taken their marks.
func (r *Replica) queueMissingMarksLocked(held bitmap.Bitmap) {
	if !r.needsMarks() && r.hasMarks() {
		return
	}
	for key := range held.Subtract(r.verified).Subtract(r.deleted).Keys() {
		switch {
		case r.needsComparison(key):
			r.uncompared.Add(key)
		case r.disk.catalog.GetMark(r.volumeID, key) != 0:
			r.unchecked.Add(key)
		default:
			r.queueMarkLocked(key)
		}
	}
}

// recordVerification records that the replica is verified, which may replace its marks. It first compares
// them with the copies that an earlier process stored, since those may be from another backup than the catalog.
func (r *Replica) recordVerification(isIndexDurable bool) {
	r.mutex.RLock()
	keys := r.unchecked.Subtract(r.deleted)
	r.mutex.RUnlock()
	if keys.Count() == 0 || !r.needsMarks() || r.disk.catalog.IsVerified(r.volumeID, r.id) {
		r.storeVerification(isIndexDurable)
	} else if r.isCheckingMarks.CompareAndSwap(false, true) {
		r.manager.workers.Go(func() {
			defer r.isCheckingMarks.Store(false)
			if err := r.repairContradictedCopies(r.manager.ctx, keys); err == nil {
				r.storeVerification(isIndexDurable)
			} else if async.Sleep(r.manager.ctx, erasureRetryInterval) {
				r.SetRepairHint()
			}
		})
	}
}

// storeVerification keeps the marks of a replica without a linear history. Another copy of its disk may have taken a
// failed upload, and only the marks can refute the data files of that copy if they are restored beside this catalog.
// Unless isIndexDurable is set, it also keeps them as the only evidence of a key whose record header is damaged later.
func (r *Replica) storeVerification(isIndexDurable bool) {
	if r.needsMarks() && (!r.hasLinearHistory || !r.hasMarks() || !isIndexDurable) {
		r.disk.catalog.MarkVerifiedWithMarks(r.volumeID, r.id)
	} else {
		r.disk.catalog.MarkVerified(r.volumeID, r.id)
	}
}

// RecordShutdown follows the last upload of the process. It lets the next one continue the linear histories.
func (m *Manager) RecordShutdown() {
	for _, d := range m.listLoadedDisks() {
		var volumes []uint32
		for _, r := range m.ListReplicas() {
			if r.disk == d && r.hasLinearHistory && r.hasMarks() && r.needsMarks() {
				volumes = append(volumes, r.volumeID)
			}
		}
		if len(volumes) > 0 && !d.lineage.isReplaced(d.Disk) {
			d.lineage.update(func(record *lineageRecord) { record.ClosedVolumes = volumes })
			_ = d.lineage.store(d.Disk) // After a failure, the replicas keep their marks.
		}
	}
}

func (r *Replica) repairContradictedCopies(ctx context.Context, keys bitmap.Bitmap) error {
	return r.visitInIdleTime(ctx, keys, func(key uint32) error {
		if local, err := r.store.Stat(key); err == nil && r.isVerified(key, local.Digest) || r.IsDeleted(key) {
			return nil
		}
		return r.Repair(ctx, []uint32{key}, nil)
	})
}

// visitInIdleTime stops at the first error, or when the replica is closed.
func (r *Replica) visitInIdleTime(ctx context.Context, keys bitmap.Bitmap, visit func(key uint32) error) error {
	visitCount := 0
	for key := range keys.Keys() {
		if visitCount++; visitCount%comparisonPageLength == 0 {
			if err := r.disk.Guard().WaitUntilIdle(ctx, maxComparisonDelay); err != nil {
				return err
			}
		}
		if r.isClosed.Load() {
			return storage.ErrClosed
		}
		if err := visit(key); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) contradictsMark(key uint32, digest storage.Digest) bool {
	mark := r.disk.catalog.GetMark(r.volumeID, key)
	return mark != 0 && mark != catalog.ComputeMark(digest[:])
}

// verifyByMark verifies the copy of a saved file whose held bit proves nothing, or that has no holder. The
// copies of other holders take precedence over a mark, which may be of a commit that the metadata has lost.
func (r *Replica) verifyByMark(key uint32, record *protocol.FileRecord) {
	if record.State != protocol.FileState_FILE_STATE_SAVED || len(record.PinnedDigest) > 0 || !r.hasMarks() || r.wasVerified(key) ||
		len(record.Holders) > 0 && !slices.ContainsFunc(record.Holders, r.isMember) {
		return
	}
	if replicaset.IsInitial(r.id) && r.disk.catalog.GetMark(r.volumeID, key) == 0 {
		return
	}
	if local, err := r.store.Stat(key); err == nil && !r.contradictsMark(key, local.Digest) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.verified.Add(key)
	}
}

// runMarkWrites writes the disk's new marks. runCatalog syncs them.
func (m *Manager) runMarkWrites(ctx context.Context, d *disk) {
	for ctx.Err() == nil {
		select {
		case <-d.wakeMarkWrites:
		case <-ctx.Done():
		}
		delay := markWriteGap
		if err := d.catalog.WriteMarks(); err != nil {
			delay = markRetryDelay
			d.wakeMarkWrites.Notify()
		}
		async.Sleep(ctx, delay)
	}
	if len(d.catalog.ListMarkedVolumes()) > 0 && d.Err() == nil && d.catalog.WriteMarks() == nil {
		_ = d.catalog.SyncNow(d.getPosition) // After a failure, the next start restores the marks.
	}
}

// runMarkReads marks the verified copies whose digests only the disk has, and drops the marks of erased replicas and deleted files.
func (m *Manager) runMarkReads(ctx context.Context, d *disk) {
	var deletedMarks map[uint32]bitmap.Bitmap
	for cleanup := time.Tick(erasureRetryInterval); ; {
		select {
		case <-d.wakeMarkReads:
			for _, r := range m.ListReplicas() {
				if r.disk == d && r.hasMarks() {
					r.markQueuedCopies(ctx)
				}
			}
			async.Sleep(ctx, markWriteGap)
		case <-cleanup:
			// A mark outlasts its tombstone by one period, for the reads that began before the delete.
			d.catalog.DropDeletedMarks(deletedMarks)
			deletedMarks = d.catalog.ListDeletedMarks()
			volumes, stores := d.catalog.ListMarkedVolumes(), d.ListReplicas()
			for _, volume := range volumes {
				if !slices.ContainsFunc(stores, func(store *storage.ReplicaStore) bool {
					return store.ID().Volume == volume && !d.catalog.AreMarksObsolete(volume, store.ID().Replica)
				}) {
					d.catalog.DropMarks(volume)
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

func (r *Replica) markQueuedCopies(ctx context.Context) {
	r.mutex.Lock()
	keys := r.unmarked
	r.unmarked = nil
	r.mutex.Unlock()
	_ = r.visitInIdleTime(ctx, keys, func(key uint32) error { // It fails only if the replica or the server stops.
		local, err := r.store.Stat(key)
		if err != nil || !r.needsMarks() {
			return nil //nolint:nilerr // The repair of an unreadable copy queues it again.
		}
		if pinned := r.getPinned(key); pinned == nil && !r.contradictsMark(key, local.Digest) || pinned != nil && pinned.getDigest() == local.Digest {
			r.setMark(key, catalog.ComputeMark(local.Digest[:]))
		}
		return nil
	})
}
