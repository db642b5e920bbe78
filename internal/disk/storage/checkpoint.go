package storage

import (
	"errors"
	"maps"
	"time"
)

// A checkpoint moves a replica's recent entries from memory to the index file.
// These limits bound that memory and the log tail that recovery reads.
const (
	checkpointEntryCount  = 8192
	checkpointByteCount   = 512 << 20
	checkpointDelay       = 10 * time.Second
	checkpointConcurrency = 2 // per disk
)

// scheduleCheckpointLocked is called when recentEntries has grown.
func (r *ReplicaStore) scheduleCheckpointLocked() {
	if r.checkpointTimer == nil {
		r.checkpointTimer = r.disk.tasks.AfterFunc(checkpointDelay, r.runScheduledCheckpoint)
	}
	if !r.checkpointIsDue && (len(r.recentEntries) >= checkpointEntryCount || r.bytesSinceCheckpoint >= checkpointByteCount) {
		r.checkpointIsDue = true
		if r.checkpointTimer.Stop() {
			r.checkpointTimer.Reset(0)
		}
	}
}

// retryCheckpoint schedules a checkpoint, after the full delay, for entries
// that an earlier one could not write.
func (r *ReplicaStore) retryCheckpoint() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkpointTimer == nil && len(r.recentEntries) > 0 && !r.closed && r.disk.Err() == nil {
		r.checkpointTimer, r.checkpointIsDue = r.disk.tasks.AfterFunc(checkpointDelay, r.runScheduledCheckpoint), true
	}
}

func (r *ReplicaStore) runScheduledCheckpoint() {
	r.disk.checkpointSlots <- struct{}{}
	err := r.checkpoint()
	<-r.disk.checkpointSlots
	r.mutex.Lock()
	r.checkpointTimer, r.checkpointIsDue = nil, false
	if err == nil && len(r.recentEntries) > 0 {
		r.scheduleCheckpointLocked()
	}
	r.mutex.Unlock()
	if err != nil && !errors.Is(err, ErrClosed) {
		r.disk.options.Logger.Warn("checkpoint failed", "replica", r.id, "error", err)
		r.retryCheckpoint()
	}
}

// checkpoint writes the recent entries to the index. Appends continue meanwhile.
func (r *ReplicaStore) checkpoint() error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.mutex.RLock()
	isNeeded := !r.closed && (len(r.recentEntries) > 0 || r.bytesSinceCheckpoint > 0 || r.index.isDamaged)
	r.mutex.RUnlock()
	if !isNeeded {
		return r.checkOpen()
	}
	return r.runCheckpoint(r.writeIndex)
}

// runCheckpoint passes the recent entries to write. If that finds an unreadable
// block, it rebuilds the block and tries once more. It requires filesMutex.
func (r *ReplicaStore) runCheckpoint(write func(map[uint32]entry, checkpoint) error) error {
	err := r.tryCheckpoint(write)
	if errors.Is(err, ErrCorrupt) {
		if err = r.recountTotals(); err == nil { // its scan rebuilds the blocks
			err = r.tryCheckpoint(write)
		}
	}
	return err
}

func (r *ReplicaStore) tryCheckpoint(write func(map[uint32]entry, checkpoint) error) error {
	r.mutex.Lock()
	next := checkpoint{logLocation: r.logEnd, totals: r.totals}
	if !r.isWatermarkIncomplete {
		next.chunkWatermark = r.chunkWatermark.Load()
	}
	for _, unscanned := range r.unscannedRanges {
		next.logLocation = min(next.logLocation, unscanned.start)
	}
	r.checkpointEntries, r.recentEntries, r.bytesSinceCheckpoint = r.recentEntries, nil, 0
	r.mutex.Unlock()

	// Tombstones and journaled records have not been synced in the log.
	err := r.syncLog()
	if err == nil {
		err = write(r.checkpointEntries, next)
	}
	if err == nil {
		r.overwrittenKeys = nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil && r.checkpointEntries != nil {
		maps.Copy(r.checkpointEntries, r.recentEntries)
		r.recentEntries = r.checkpointEntries
	}
	r.checkpointEntries = nil
	return err
}

// PersistKeys makes the index durable, so that a record whose header is damaged later stays in ListKeys.
func (r *ReplicaStore) PersistKeys() error { return r.syncCheckpoint() }

// saveCheckpoint is syncCheckpoint for a caller that then destroys only records which later ones supersede.
// On a full disk it only syncs the log.
func (r *ReplicaStore) saveCheckpoint() error {
	if err := r.syncCheckpoint(); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil
}

// syncCheckpoint is a checkpoint that no power loss undoes.
func (r *ReplicaStore) syncCheckpoint() error {
	if err := r.checkpoint(); err != nil {
		return err
	}
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	return r.syncIndex()
}

// syncIndex makes the header and the name of the index durable, and the removal of the journal. It requires filesMutex.
func (r *ReplicaStore) syncIndex() error {
	if r.index.getSize() > 0 {
		r.index.isDirty.Store(true) // An earlier process may have ended before its sync.
	}
	if err := r.index.sync(); err != nil {
		return err
	}
	return r.disk.syncDirectory(r.disk.createdCount.Add(1))
}
