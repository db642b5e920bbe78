package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

const (
	replayPrefetchLength = 8 << 10
	markerSearchLength   = 64 << 10
)

// recover brings the index up to date with the log, and cuts off a torn tail.
// It runs before the replica is shared.
func (r *ReplicaStore) recover(journaled []journalEntry) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	c, err := r.loadIndex()
	if err == nil {
		err = r.redoWrites(journaled, c.logLocation)
	}
	if err == nil {
		err = r.recoverIndex(c)
	}
	if err != nil {
		return fmt.Errorf("recover replica %v: %w", r.id, err)
	}
	return nil
}

// loadIndex returns the checkpoint of the index, or removes an unusable index and returns the zero checkpoint.
func (r *ReplicaStore) loadIndex() (checkpoint, error) {
	loaded, c, err := r.index.load()
	if err == nil {
		r.setIndex(loaded)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return checkpoint{}, nil
	case errors.Is(err, ErrCorrupt):
		return checkpoint{}, r.removeIndex(err)
	default:
		return c, err
	}
}

// removeIndex durably removes the file, whose sectors may be unreadable.
func (r *ReplicaStore) removeIndex(cause error) error {
	r.disk.options.Logger.Warn("rebuilding an index from the log", "replica", r.id, "error", cause)
	r.disk.options.Metrics.rebuiltIndexes.Inc()
	if err := r.index.remove(); err != nil {
		return err
	}
	r.setIndex(r.newEmptyIndex())
	return r.disk.syncDirectory(r.disk.createdCount.Add(1))
}

// redoWrites repeats the journaled writes from start on. The replay of the log then syncs them.
// A missing file is left to recoverIndex: written here, it would seem to have all that the index refers to.
func (r *ReplicaStore) redoWrites(entries []journalEntry, start location) error {
	for _, e := range entries {
		if s, err := r.findSegment(e.location); err == nil && e.location >= start {
			if err := s.records.writeAt(e.location.offset(), e.records); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (r *ReplicaStore) recoverIndex(c checkpoint) error {
	ends := make([]location, len(r.segments))
	for i, s := range r.segments {
		// A crash can leave the chunk file of a segment without its record file.
		if err := s.records.create(); err != nil {
			return err
		}
		recordsSize, recordsErr := r.measureFile(&s.records)
		chunksSize, chunksErr := r.measureFile(&s.chunks)
		if err := errors.Join(recordsErr, chunksErr); err != nil {
			return err
		}
		ends[i], s.chunksEnd = makeLocation(s.number, recordsSize), alignUp(chunksSize)
	}
	r.creationNumber = r.disk.createdCount.Add(1)
	r.tail = ends[len(ends)-1]
	r.logEnd = r.tail
	// A segment may have lost records that the index refers to.
	isCut := func(end location) bool { return end.segment() == c.logLocation.segment() && end < c.logLocation }
	if c.logLocation > r.tail || slices.ContainsFunc(ends, isCut) {
		if err := r.removeIndex(fmt.Errorf("the log ends before the checkpoint at %v", c.logLocation)); err != nil {
			return err
		}
		c = checkpoint{}
	}
	r.totals = c.totals
	start := c.logLocation
	if start == r.tail || start == 0 && len(ends) == 1 && r.tail.offset() == 0 {
		return nil
	}

	r.logEnd = start
	validEnd := start
	for i, s := range r.segments {
		if from := max(start, makeLocation(s.number, 0)); from <= ends[i] {
			var err error
			if validEnd, err = r.replayRecords(&s.records, from, ends[i]); err != nil {
				return err
			}
		}
	}
	if err := r.truncateLog(validEnd); err != nil {
		return err
	}
	// The index may have been ahead of its checkpoint.
	if err := r.recountTotals(); err != nil {
		return err
	}
	return r.checkpointReplay()
}

// checkpointReplay leaves the entries in memory if the disk is full.
func (r *ReplicaStore) checkpointReplay() error {
	if err := r.runCheckpoint(r.writeIndex); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil
}

// replayRecords applies the intact records between two locations, and returns
// the end of the last one.
func (r *ReplicaStore) replayRecords(s *segmentFile, from, end location) (location, error) {
	// Replay must see only what is durable. A killed process leaves dirty
	// pages, and a failed sync leaves clean pages that were never written.
	s.isDirty.Store(true)
	if err := s.sync(); err != nil {
		return 0, err
	}
	if err := s.use(func(file vfs.File) error { return file.EvictCache(alignDown(from.offset()), 0) }); err != nil {
		return 0, err
	}
	return r.scanLog(s, from, end, r.replayEntry)
}

func (r *ReplicaStore) replayEntry(at location, key uint32, next entry) error {
	previous, err := r.findEntry(key)
	if err != nil || previous.state == stateDeleted {
		return err
	}
	r.logEnd = at
	r.setEntryLocked(key, previous, previous.applyRecord(next))
	if len(r.recentEntries)%checkpointEntryCount != 0 {
		return nil
	}
	// Rebuilding a whole index takes no more memory than replaying a tail.
	return r.checkpointReplay()
}

// logVisitor is told that the record at a location stores or deletes key.
type logVisitor func(at location, key uint32, next entry) error

// scanLog visits the intact records between two locations, and returns the end of the last one.
func (r *ReplicaStore) scanLog(s *segmentFile, from, end location, visit logVisitor) (location, error) {
	validEnd := from
	for at := from; at < end; {
		rec, err := r.readRecordFrom(s.cachedFile, at, replayPrefetchLength)
		if errors.Is(err, ErrCorrupt) {
			if at, err = r.findMarker(s, at+1, end); err == nil {
				continue
			}
		}
		if err != nil {
			return 0, err
		}
		at += location(rec.header.recordLength())
		isIntact, err := r.visitRecord(&rec, visit)
		rec.release()
		if err != nil {
			return 0, err
		}
		if isIntact {
			validEnd = at
		}
	}
	return validEnd, nil
}

// findMarker returns the first location from which a record could start, or end.
func (r *ReplicaStore) findMarker(s *segmentFile, from, end location) (location, error) {
	marker := binary.LittleEndian.AppendUint32(nil, r.salt.marker())
	window := bufferpool.Get(markerSearchLength)
	defer window.Release()
	for ; from < end; from += location(markerSearchLength - len(marker)) {
		count, err := s.readAvailable(from.offset(), window.Bytes)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return 0, err
		}
		if index := bytes.Index(window.Bytes[:count], marker); index >= 0 {
			return from + location(index), nil
		}
	}
	return end, nil
}

// visitRecord visits the keys of a record unless its payload is torn.
func (r *ReplicaStore) visitRecord(rec *record, visit logVisitor) (isIntact bool, err error) {
	h := rec.header
	if !h.kind().isFile() && h.kind() != kindTombstones {
		return false, fmt.Errorf("%w: the record at %v has the unknown kind %d", ErrNewerFormat, rec.location, h.kind())
	}
	payload := rec.prefetched[:min(len(rec.prefetched), h.payloadLength())]
	if len(payload) < h.payloadLength() {
		data := bufferpool.Get(h.payloadLength())
		defer data.Release()
		payload = data.Bytes
		err = r.readPayload(rec, 0, payload)
	}
	if errors.Is(err, ErrCorrupt) || err == nil && !h.verifyBlocks(0, payload) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if h.kind().isFile() {
		return true, visit(rec.location, h.key(), r.disk.makeStoredEntry(h, rec.location))
	}
	for ; len(payload) >= keySize && err == nil; payload = payload[keySize:] {
		err = visit(rec.location, binary.LittleEndian.Uint32(payload)&MaxKey, entry{state: stateDeleted})
	}
	return true, err
}

// truncateLog durably removes the torn records that follow validEnd.
func (r *ReplicaStore) truncateLog(validEnd location) error {
	last := &r.segments[len(r.segments)-1].records
	if validEnd != r.tail {
		if err := last.truncate(validEnd.offset()); err != nil {
			return err
		}
	}
	r.tail, r.logEnd = validEnd, validEnd
	r.setUsedBytes(last, validEnd.offset())
	return nil
}
