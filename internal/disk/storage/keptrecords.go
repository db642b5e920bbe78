package storage

import (
	"cmp"
	"errors"
	"slices"
)

// While the index cannot take a checkpoint, a record after the last one may be the only durable form of a tombstone.

// tombstoneRecord is a record of the log, and the keys that it deletes.
type tombstoneRecord struct {
	byteRange
	keys []uint32
}

// unindexedLog describes the records that a recovery would replay.
type unindexedLog struct {
	tombstones []tombstoneRecord
	unreadable []byteRange
	// recordStarts are the locations of all valid records.
	recordStarts []location
	// isReplayedInFull is false if a recovery may skip some of the records.
	isReplayedInFull bool
}

// preserveTombstones returns the ranges of the log that must stay, because the index may lack their tombstones.
// The caller keeps liveRanges too. It requires filesMutex.
func (r *ReplicaStore) preserveTombstones(liveRanges []byteRange) ([]byteRange, error) {
	// A tombstone that this fails to write is not durable, so PersistDelete has not reported it.
	_ = r.overwriteRecentTombstones()
	if err := r.syncLogAndIndex(); err != nil {
		return nil, err
	}
	log, err := r.scanUnindexedLog()
	if err != nil {
		return nil, err
	}
	if log.isReplayedInFull && len(log.unreadable) == 0 && !r.disk.journal.mayHaveEntries() {
		return r.mergeTombstoneRecords(log, liveRanges)
	}
	kept := log.unreadable
	for _, rec := range log.tombstones {
		kept = append(kept, rec.byteRange)
	}
	return kept, nil
}

// scanUnindexedLog requires filesMutex.
func (r *ReplicaStore) scanUnindexedLog() (log unindexedLog, err error) {
	var last checkpoint
	if r.index.getSize() > 0 && !r.index.isDamaged {
		if _, last, err = r.index.load(); err != nil && !errors.Is(err, ErrCorrupt) {
			return log, err
		}
	}
	log.isReplayedInFull = err == nil && !r.index.isDamaged
	r.mutex.RLock()
	logEnd := r.logEnd
	r.mutex.RUnlock()
	visit := func(at location, key uint32, next entry) error {
		isNewRecord := len(log.recordStarts) == 0 || log.recordStarts[len(log.recordStarts)-1] != at
		if isNewRecord {
			log.recordStarts = append(log.recordStarts, at)
		}
		if next.state != stateDeleted {
			return nil
		}
		if isNewRecord {
			log.tombstones = append(log.tombstones, tombstoneRecord{byteRange: byteRange{start: at}})
		}
		rec := &log.tombstones[len(log.tombstones)-1]
		rec.keys = append(rec.keys, key)
		rec.length = computeTombstoneBytes(len(rec.keys)) // An upper bound, since a key may be in the header.
		return nil
	}
	for _, s := range r.segments {
		size, err := s.records.getSize()
		if err != nil {
			return log, err
		}
		end := min(makeLocation(s.number, size), logEnd)
		_, err = r.scanLog(&s.records, max(last.logLocation, makeLocation(s.number, 0)), end, visit, func(skipped byteRange) {
			log.unreadable = append(log.unreadable, skipped)
		})
		if err != nil {
			return log, err
		}
		log.recordStarts = append(log.recordStarts, end) // An append may be in progress there.
	}
	return log, nil
}

// mergeTombstoneRecords copies the keys of later tombstone records into the unused bytes that follow an earlier one
// in its page, which needs no new block. It syncs the copies, and returns ranges that together have every key.
func (r *ReplicaStore) mergeTombstoneRecords(log unindexedLog, liveRanges []byteRange) (kept []byteRange, err error) {
	snapshot, err := r.takeSnapshot()
	if err != nil {
		return nil, err
	}
	boundaries, liveStarts := log.recordStarts, map[location]bool{}
	for _, e := range snapshot.recent { // A later PersistDelete may write there.
		boundaries = append(boundaries, e.location)
	}
	for _, live := range liveRanges { // The header of a retained or corrupt file is no valid file record.
		boundaries, liveStarts[live.start] = append(boundaries, live.start), true
	}
	slices.Sort(boundaries)
	for remaining := log.tombstones; len(remaining) > 0; {
		first, start := remaining[0], remaining[0].getEnd()
		kept, remaining = append(kept, first.byteRange), remaining[1:]
		if liveStarts[first.start] {
			continue
		}
		nextIndex, _ := slices.BinarySearch(boundaries, first.start+1)
		unusedBytes := min(boundaries[nextIndex].offset(), alignUp(start.offset())) - start.offset()
		var keys []uint32
		mergedCount := 0
		for ; mergedCount < len(remaining) && computeTombstoneBytes(len(keys)+len(remaining[mergedCount].keys)) <= unusedBytes; mergedCount++ {
			keys = append(keys, remaining[mergedCount].keys...)
		}
		if mergedCount == 0 {
			continue
		}
		h, payload := encodeTombstones(keys)
		if writeErr := r.overwriteRecord(start, h, payload[0]); writeErr == nil {
			kept, remaining = append(kept, byteRange{start, int64(h.recordLength())}), remaining[mergedCount:]
		} else if !errors.Is(writeErr, ErrNoSpace) { // A copy-on-write file system keeps the original records.
			err = cmp.Or(err, writeErr)
		}
	}
	return kept, cmp.Or(err, r.syncLogAndIndex())
}
