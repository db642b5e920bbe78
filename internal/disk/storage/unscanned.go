package storage

import (
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// A range of the log is unscanned if a read fault has kept its records out of the index. While a replica has such a range:
//
//   - a key without an entry is unreadable, not free;
//   - no checkpoint passes the range, so every start reads it again, as does every listing;
//   - nothing is truncated, punched or compacted.

// addUnscannedRange requires filesMutex.
func (r *ReplicaStore) addUnscannedRange(skipped byteRange) {
	if len(r.unscannedRanges) == 0 {
		r.disk.options.Logger.Warn("part of a log is unreadable; it is kept until it is read or its files are fetched again",
			"replica", r.id, "location", skipped.start)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unscannedRanges = append(r.unscannedRanges, skipped)
}

// checkFullyScanned returns an error if the entries may lack records of the log. It requires filesMutex.
func (r *ReplicaStore) checkFullyScanned() error {
	if len(r.unscannedRanges) > 0 {
		return fmt.Errorf("%w at %v", ErrUnscanned, r.unscannedRanges[0].start)
	}
	return nil
}

// ListAllKeys is ListKeys for a caller that takes the absence of a key as evidence. It fails with ErrUnscanned if a read fault may hide one.
func (r *ReplicaStore) ListAllKeys() (stored, deleted bitmap.Bitmap, err error) {
	return listKeys(r.scanAllEntries)
}

// rescanRanges adds the records that have become readable to the entries. It requires filesMutex.
func (r *ReplicaStore) rescanRanges() error {
	if len(r.unscannedRanges) == 0 {
		return nil
	}
	found := map[uint32]entry{}
	var remaining []byteRange
	for _, unscanned := range r.unscannedRanges {
		s, err := r.findSegment(unscanned.start)
		if err != nil {
			return err
		}
		_, err = r.scanLog(&s.records, unscanned.start, unscanned.getEnd(), func(_ location, key uint32, next entry) error {
			found[key] = found[key].applyRecord(next)
			return r.checkOpen()
		}, func(skipped byteRange) { remaining = append(remaining, skipped) })
		if err != nil {
			return err
		}
	}
	var applyErr error
	err := r.committer.runBarrier(func() { applyErr = r.applyRescan(found, remaining) })
	return errors.Join(err, applyErr)
}

// applyRescan runs between two batches.
func (r *ReplicaStore) applyRescan(found map[uint32]entry, remaining []byteRange) error {
	for key, next := range found {
		previous, err := r.findEntryOnce(key)
		if errors.Is(err, ErrCorrupt) {
			remaining = r.unscannedRanges // They are scanned again after the index block is rebuilt.
			continue
		}
		if err != nil {
			return err
		}
		r.mutex.Lock()
		r.setEntryLocked(key, previous, previous.applyRecord(next))
		r.scheduleCheckpointLocked()
		r.mutex.Unlock()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unscannedRanges = remaining
	return nil
}

// ReleaseUnscannedRanges turns the unreadable parts of the log into garbage. The caller has found, since its
// last call of TakeLossHint, that the replica has every saved file without them.
func (r *ReplicaStore) ReleaseUnscannedRanges() error {
	r.mutex.RLock()
	rangeCount := len(r.unscannedRanges)
	r.mutex.RUnlock()
	if rangeCount == 0 {
		return nil
	}
	r.compactionMutex.Lock() // A compaction in progress must see that its listing may be outdated.
	defer r.compactionMutex.Unlock()
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := r.rescanRanges(); err != nil || r.hasLostFiles.Load() {
		return err
	}
	r.mutex.Lock()
	r.unscannedRanges = nil
	r.mutex.Unlock()
	return r.checkpointReplay()
}
