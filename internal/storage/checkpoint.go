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
	checkpointByteCount   = 64 << 20
	checkpointDelay       = 10 * time.Second
	checkpointConcurrency = 2 // per disk
)

// scheduleCheckpointLocked is called when recentEntries has grown.
func (r *Replica) scheduleCheckpointLocked() {
	if r.checkpointTimer == nil {
		r.checkpointTimer = time.AfterFunc(checkpointDelay, r.runScheduledCheckpoint)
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
func (r *Replica) retryCheckpoint() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkpointTimer == nil && len(r.recentEntries) > 0 && !r.closed && r.disk.Err() == nil {
		r.checkpointTimer, r.checkpointIsDue = time.AfterFunc(checkpointDelay, r.runScheduledCheckpoint), true
	}
}

func (r *Replica) runScheduledCheckpoint() {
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
func (r *Replica) checkpoint() error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.mutex.Lock()
	if r.closed || len(r.recentEntries) == 0 && r.bytesSinceCheckpoint == 0 {
		r.mutex.Unlock()
		return r.checkOpen()
	}
	next := checkpoint{logLocation: r.logEnd, totals: r.totals}
	r.checkpointEntries, r.recentEntries, r.bytesSinceCheckpoint = r.recentEntries, nil, 0
	r.mutex.Unlock()

	// Tombstones and journaled records have not been synced in the log.
	err := r.syncLog()
	if err == nil {
		err = r.writeIndex(r.checkpointEntries, next)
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

// writeIndex makes entries durable, and then advances the checkpoint. The name
// of the index file need not be durable, because a missing index is rebuilt.
func (r *Replica) writeIndex(entries map[uint32]entry, next checkpoint) error {
	if err := r.writeEntries(entries); err != nil {
		return err
	}
	if err := r.index.sync(); err != nil {
		return err
	}
	next.entryCount = r.entryCount
	return r.index.writeCheckpoint(next)
}

func (r *Replica) writeEntries(entries map[uint32]entry) error {
	if err := r.index.create(); err != nil {
		return err
	}
	entryCount, err := r.index.writeEntries(entries)
	if entryCount > r.entryCount {
		r.setEntryCount(entryCount)
	}
	return err
}
