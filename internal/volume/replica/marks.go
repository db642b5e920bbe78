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
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// A commit has no digest, so a replica that learns that its copy is the committed content records a catalog.Mark. The
// mark proves that copy after a restore of the disk or a loss of the metadata, and disproves any other. A failed upload gets none.

const (
	// markWriteGap bounds the marks that a crash of the process takes.
	markWriteGap = 10 * time.Millisecond
	// markRetryDelay follows a write that has failed.
	markRetryDelay = time.Second
	// markCleanupInterval is how often obsolete marks are dropped.
	markCleanupInterval = 30 * time.Second

	// A comparison reads ComparisonPageLength files at a time, and waits up to MaxComparisonDelay for an idle disk in between.
	ComparisonPageLength = 64
	MaxComparisonDelay   = time.Second
)

// pendingMarks has the work on a replica's marks that is not done yet.
type pendingMarks struct {
	// votes has the marks of the uploads that await their commit.
	votes map[uint32]catalog.Mark
	// unmarked has the verified keys that await a mark, and unchecked the held keys whose marks an earlier process recorded.
	unmarked, unchecked bitmap.Bitmap
}

// HasMarks reports whether the replicas of the volume have recorded marks since its creation.
func (r *Replica) HasMarks() bool { return r.Volume().FormatVersion() >= version.Cluster3 }

// NeedsMarks is false for a replica that can have only committed content: one that a move added to a volume
// with marks, or that was verified with a linear history.
func (r *Replica) NeedsMarks() bool {
	return (replicaset.IsInitial(r.id) || !r.HasMarks()) && (r.takesCommits() || !r.disk.catalog.AreMarksObsolete(r.volumeID, r.id))
}

// recordVote spares the mark of an upload a read of the disk.
func (r *Replica) recordVote(key uint32, digest storage.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.marks.votes == nil {
		r.marks.votes = map[uint32]catalog.Mark{}
	}
	if r.states.Classify(key).Proof != copystate.Verified {
		r.marks.votes[key] = catalog.ComputeMark(digest[:])
	}
}

// markVote follows the commit of the content for which this process has voted.
func (r *Replica) markVote(key uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if mark, hasVoted := r.marks.votes[key]; hasVoted {
		r.setMark(key, mark)
		delete(r.marks.votes, key)
	} else {
		r.queueMarkLocked(key)
	}
	r.states.Apply(copystate.Proved{Key: key})
}

func (r *Replica) setMark(key uint32, mark catalog.Mark) {
	r.disk.catalog.SetMark(r.volumeID, key, mark)
	r.disk.wakeMarkWrites.Notify()
}

// queueMarkLocked has runMarkReads mark the copy of a verified key.
func (r *Replica) queueMarkLocked(key uint32) {
	if r.NeedsMarks() || !r.HasMarks() {
		r.marks.unmarked.Add(key)
		r.disk.wakeMarkReads.Notify()
	}
}

// queueMissingMarksLocked precedes the addition of held to the verified keys. A crash may have taken their marks.
// It returns copystate.Loaded.Uncompared.
func (r *Replica) queueMissingMarksLocked(held bitmap.Bitmap) (uncompared bitmap.Bitmap) {
	if !r.NeedsMarks() && r.HasMarks() {
		return nil
	}
	for key := range r.states.ListUndecided(held).Keys() {
		switch {
		case r.needsComparison(key):
			uncompared.Add(key)
		case r.disk.catalog.GetMark(r.volumeID, key) != 0:
			r.marks.unchecked.Add(key)
		default:
			r.queueMarkLocked(key)
		}
	}
	return uncompared
}

// StoreVerification keeps the marks of a replica without a linear history. Another copy of its disk may have taken a
// failed upload, and only the marks can refute the data files of that copy if they are restored beside this catalog.
// Unless isIndexDurable is set, it also keeps them as the only evidence of a key whose record header is damaged later.
func (r *Replica) StoreVerification(isIndexDurable bool) {
	if r.NeedsMarks() && (!r.origin.hasLinearHistory || !r.HasMarks() || !isIndexDurable) {
		r.disk.catalog.MarkVerifiedWithMarks(r.volumeID, r.id)
	} else {
		r.disk.catalog.MarkVerified(r.volumeID, r.id)
	}
}

// RecordShutdown follows the last upload of the process. It lets the next one continue the linear histories,
// and shows a salvage that the disk has a commit mark or an index entry of each file.
func (m *Manager) RecordShutdown() {
	admitted := m.ListLoadedDisks()
	for _, d := range m.selectDisks(func(d *Disk) bool { return d.lineage.wasStored.Load() }) {
		var volumes []uint32
		for _, r := range m.ListReplicas() {
			if r.disk == d && slices.Contains(admitted, d) && r.origin.hasLinearHistory && r.HasMarks() && r.NeedsMarks() {
				volumes = append(volumes, r.volumeID)
			}
		}
		if !d.lineage.isReplaced(d.Disk) {
			d.lineage.update(func(record *lineageRecord) { record.ClosedVolumes, record.IsShutDown = volumes, true })
			_ = d.lineage.store(d.Disk) // After a failure, the replicas keep their marks.
		}
	}
}

// VisitInIdleTime stops at the first error, or when the replica is closed.
func (r *Replica) VisitInIdleTime(ctx context.Context, keys bitmap.Bitmap, visit func(key uint32) error) error {
	visitCount := 0
	for key := range keys.Keys() {
		if visitCount++; visitCount%ComparisonPageLength == 0 {
			if err := r.disk.Guard().WaitUntilIdle(ctx, MaxComparisonDelay); err != nil {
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

// ContradictsMark reports whether key has the commit mark of a content without digest.
func (r *Replica) ContradictsMark(key uint32, digest storage.Digest) bool {
	mark := r.disk.catalog.GetMark(r.volumeID, key)
	return mark != 0 && mark != catalog.ComputeMark(digest[:])
}

// verifyByMark verifies the copy of a saved file whose held bit proves nothing, or that has no holder. The
// copies of other holders take precedence over a mark, which may be of a commit that the metadata has lost.
func (r *Replica) verifyByMark(key uint32, record *protocol.FileRecord) {
	if record.State != protocol.FileState_FILE_STATE_SAVED || len(record.PinnedDigest) > 0 || !r.HasMarks() || r.WasVerified(key) ||
		len(record.Holders) > 0 && !slices.ContainsFunc(record.Holders, r.IsMember) {
		return
	}
	if replicaset.IsInitial(r.id) && r.disk.catalog.GetMark(r.volumeID, key) == 0 {
		return
	}
	if local, err := r.store.Stat(key); err == nil && !r.ContradictsMark(key, local.Digest) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.states.Apply(copystate.Proved{Key: key})
	}
}

// runMarkWrites writes the disk's new marks. runCatalog syncs them.
func (m *Manager) runMarkWrites(ctx context.Context, d *Disk) {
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
func (m *Manager) runMarkReads(ctx context.Context, d *Disk) {
	var deletedMarks map[uint32]bitmap.Bitmap
	for cleanup := time.Tick(markCleanupInterval); ; {
		select {
		case <-d.wakeMarkReads:
			for _, r := range m.ListReplicas() {
				if r.disk == d && r.HasMarks() {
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
	keys := r.marks.unmarked
	r.marks.unmarked = nil
	r.mutex.Unlock()
	_ = r.VisitInIdleTime(ctx, keys, func(key uint32) error { // It fails only if the replica or the server stops.
		local, err := r.store.Stat(key)
		if err != nil || !r.NeedsMarks() {
			return nil //nolint:nilerr // The repair of an unreadable copy queues it again.
		}
		if pinned := r.GetPinned(key); pinned == nil && !r.ContradictsMark(key, local.Digest) || pinned != nil && pinned.Digest() == local.Digest {
			r.setMark(key, catalog.ComputeMark(local.Digest[:]))
		}
		return nil
	})
}

// ListUncheckedMarks returns the live keys whose marks an earlier process recorded.
func (r *Replica) ListUncheckedMarks() bitmap.Bitmap {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.marks.unchecked.Subtract(r.states.DeletedKeys())
}
