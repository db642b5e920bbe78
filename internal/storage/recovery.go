package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

const (
	replayPrefetchLength = 8 << 10
	markerSearchLength   = 64 << 10
)

// recover brings the index up to date with the log, and cuts off a torn tail.
// It runs before the replica is shared.
func (r *Replica) recover(journaled []journalEntry) error {
	err := r.redoWrites(journaled)
	if err == nil {
		err = r.recoverIndex()
	}
	if err != nil {
		return fmt.Errorf("recover replica %v: %w", r.id, err)
	}
	return nil
}

// redoWrites repeats the journaled writes that the checkpoint does not cover.
// The replay of the log then syncs them.
func (r *Replica) redoWrites(entries []journalEntry) error {
	if len(entries) == 0 {
		return nil
	}
	c, valid, err := r.index.readCheckpoint()
	for _, e := range entries {
		if s, findErr := r.findSegment(e.location); err == nil && findErr == nil && (!valid || e.location >= c.logLocation) {
			err = s.records.writeAt(e.location.offset(), e.records)
		}
	}
	return err
}

func (r *Replica) recoverIndex() error {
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
	start, err := r.loadCheckpoint(ends)
	if err != nil || start == r.tail || start == 0 && len(ends) == 1 && r.tail.offset() == 0 {
		return err
	}

	validEnd := start
	for i, s := range r.segments {
		if from := max(start, makeLocation(s.number, 0)); from <= ends[i] {
			if validEnd, err = r.replayRecords(&s.records, from, ends[i]); err != nil {
				return err
			}
		}
	}
	if err := r.truncateLog(validEnd); err != nil {
		return err
	}
	// The index may have been ahead of its checkpoint, so the totals are recounted.
	var recounted totals
	if err := r.scanEntriesLocked(func(_ uint32, e entry) { recounted.addEntry(e, 1) }); err != nil {
		return err
	}
	r.totals = recounted
	err = r.writeIndex(r.recentEntries, checkpoint{logLocation: r.tail, totals: r.totals})
	if errors.Is(err, ErrNoSpace) {
		return nil // the entries stay in memory until there is space
	}
	r.recentEntries = nil
	return err
}

// loadCheckpoint returns the location from which the log must be replayed. If
// the index is unusable, it empties it and returns 0. ends are the ends of the segments.
func (r *Replica) loadCheckpoint(ends []location) (location, error) {
	c, valid, err := r.index.readCheckpoint()
	if err != nil {
		return 0, err
	}
	for _, end := range ends {
		if end.segment() == c.logLocation.segment() && end < c.logLocation {
			valid = false // the segment has lost records that the index refers to
		}
	}
	if valid && c.logLocation <= r.tail {
		r.setEntryCount(c.entryCount)
		r.totals = c.totals
		return c.logLocation, nil
	}
	if r.GetStats().SizeBytes > checkpointByteCount {
		r.disk.options.Logger.Warn("rebuilding a missing or damaged index from the log", "replica", r.id)
	}
	if err = r.index.truncate(0); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	r.disk.options.Metrics.rebuiltIndexes.Inc()
	return 0, err
}

// replayRecords applies the intact records between two locations, and returns
// the end of the last one.
func (r *Replica) replayRecords(s *segmentFile, from, end location) (location, error) {
	// Replay must see only what is durable. A killed process leaves dirty
	// pages, and a failed sync leaves clean pages that were never written.
	s.isDirty.Store(true)
	if err := s.sync(); err != nil {
		return 0, err
	}
	if err := s.use(func(file vfs.File) error { return file.EvictCache(alignDown(from.offset()), 0) }); err != nil {
		return 0, err
	}
	validEnd := from
	for at := from; at < end; {
		rec, err := r.readRecord(kindFile, at, replayPrefetchLength)
		if errors.Is(err, ErrCorrupt) {
			if at, err = r.findMarker(s, at+1, end); err == nil {
				continue
			}
		}
		if err != nil {
			return 0, err
		}
		at += location(rec.header.recordLength())
		applied, err := r.replayRecord(&rec)
		rec.release()
		if err != nil {
			return 0, err
		}
		if applied {
			validEnd = at
		}
	}
	return validEnd, nil
}

// findMarker returns the first location from which a record could start, or end.
func (r *Replica) findMarker(s *segmentFile, from, end location) (location, error) {
	marker := binary.LittleEndian.AppendUint32(nil, r.salt.marker())
	window := getBuffer(markerSearchLength)
	defer window.release()
	for ; from < end; from += location(markerSearchLength - len(marker)) {
		count, err := s.readAvailable(from.offset(), window.bytes)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return 0, err
		}
		if index := bytes.Index(window.bytes[:count], marker); index >= 0 {
			return from + location(index), nil
		}
	}
	return end, nil
}

// replayRecord applies a record unless its payload is torn.
func (r *Replica) replayRecord(rec *record) (applied bool, err error) {
	h := rec.header
	payload := rec.prefetched[:min(len(rec.prefetched), h.payloadLength())]
	if len(payload) < h.payloadLength() {
		data := getBuffer(h.payloadLength())
		defer data.release()
		payload = data.bytes
		err = r.readPayload(rec, 0, payload)
	}
	if errors.Is(err, ErrCorrupt) || err == nil && !h.verifyBlocks(0, payload) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if h.kind() == kindFile {
		return true, r.replayEntry(h.key(), makeStoredEntry(h, rec.location))
	}
	for ; len(payload) >= keySize && err == nil; payload = payload[keySize:] {
		err = r.replayEntry(binary.LittleEndian.Uint32(payload)&MaxKey, entry{state: stateDeleted})
	}
	return true, err
}

func (r *Replica) replayEntry(key uint32, next entry) error {
	previous, err := r.findEntry(key)
	if err != nil || previous.state == stateDeleted {
		return err
	}
	if next.state == stateDeleted {
		next = previous.toTombstone()
	}
	r.setEntryLocked(key, previous, next)
	if len(r.recentEntries)%checkpointEntryCount != 0 {
		return nil
	}
	// Rebuilding a whole index takes no more memory than replaying a tail.
	if err = r.writeEntries(r.recentEntries); err == nil {
		r.recentEntries = nil
	} else if errors.Is(err, ErrNoSpace) {
		return nil
	}
	return err
}

// truncateLog durably removes the torn records that follow validEnd.
func (r *Replica) truncateLog(validEnd location) error {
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
