package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// recover brings the index up to date with the log, and cuts off a torn tail.
// It runs before the replica is shared, and calls retainJournal if it cannot repeat a write of journaled.
func (r *ReplicaStore) recover(journaled []journalEntry, retainJournal func()) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	c, err := r.loadIndex()
	if err == nil {
		err = r.redoWrites(journaled, c.logLocation, retainJournal)
	}
	if err == nil {
		err = r.recoverIndex(c)
	}
	if err != nil {
		return fmt.Errorf("recover replica %v: %w", r.id, err)
	}
	return nil
}

// loadIndex returns the checkpoint of the index, or the zero checkpoint if the index is unusable.
func (r *ReplicaStore) loadIndex() (checkpoint, error) {
	var loaded *index
	var c checkpoint
	err := r.disk.Guard().RetryRead(func() (err error) {
		loaded, c, err = r.index.load()
		return err
	})
	if err == nil {
		r.setIndex(loaded)
		r.chunkWatermark.Store(c.chunkWatermark)
		r.isWatermarkIncomplete = c.chunkWatermark == 0
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return checkpoint{}, nil
	case errors.Is(err, ErrUnreadable):
		r.reportIndexRebuild(err)
		r.setIndex(r.index.dropBlocks(nil)) // The file stays until a checkpoint replaces it.
		return checkpoint{}, nil
	case errors.Is(err, ErrCorrupt):
		return checkpoint{}, r.removeIndex(err)
	default:
		return c, err
	}
}

func (r *ReplicaStore) reportIndexRebuild(cause error) {
	r.disk.options.Logger.Warn("rebuilding an index from the log", "replica", r.id, "error", cause)
	r.disk.options.Metrics.rebuiltIndexes.Inc()
}

// removeIndex durably removes a file that was read and is invalid.
func (r *ReplicaStore) removeIndex(cause error) error {
	r.reportIndexRebuild(cause)
	if err := r.index.remove(); err != nil {
		return err
	}
	r.setIndex(r.newEmptyIndex())
	return r.disk.syncDirectory(r.disk.createdCount.Add(1))
}

// redoWrites repeats the journaled writes from start on. The replay of the log then syncs them.
// A missing file is left to recoverIndex: written here, it would seem to have all that the index refers to.
func (r *ReplicaStore) redoWrites(entries []journalEntry, start location, retainJournal func()) error {
	for _, e := range entries {
		if s, err := r.findSegment(e.location); err == nil && e.location >= start {
			if err := s.records.writeAt(e.location.offset(), e.records); errors.Is(err, ErrUnreadable) || errors.Is(err, ErrNoSpace) {
				retainJournal()
			} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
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
	// The kernel would keep a large folio that straddles the start of a shorter range.
	if err := s.use(func(file vfs.File) error { return file.EvictCache(0, 0) }); err != nil {
		return 0, err
	}
	return r.scanLog(s, from, end, r.replayEntry, r.addUnscannedRange)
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

// truncateLog durably removes the torn records that follow validEnd. If some of those bytes are unreadable, it keeps them all.
func (r *ReplicaStore) truncateLog(validEnd location) error {
	if slices.ContainsFunc(r.unscannedRanges, func(unscanned byteRange) bool { return unscanned.start >= validEnd }) {
		// An append could fall inside the length of a torn record, where no scan would find it.
		r.logEnd, r.needsNewSegment = r.tail, true
		if err := r.appendSegment(); !errors.Is(err, ErrNoSpace) {
			return err
		}
		return nil
	}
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
