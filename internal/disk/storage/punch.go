package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// byteRange is a range of a segment's record file or chunk file.
type byteRange struct {
	start  location
	length int64
}

func (b byteRange) getEnd() location { return b.start + location(b.length) }

// punchGarbage frees every range of the old segments that is not part of files.
func (c *compaction) punchGarbage(files []keyedEntry) error {
	end := makeLocation(c.firstSegment, 0)
	return c.replica.punchAround(files, nil, end, end)
}

// punchAllGarbage frees the garbage of every segment, while appends and streams continue. It requires compactionMutex.
func (r *ReplicaStore) punchAllGarbage() error {
	// What is needed before these ends has a writer or an entry, and a writer ends only after its file has an entry.
	r.mutex.RLock()
	recordsEnd, chunksEnd := r.logEnd, location(0)
	for _, s := range r.segments {
		chunksEnd = makeLocation(s.number, s.chunksEnd)
	}
	r.mutex.RUnlock()
	var writerChunks []byteRange
	for _, w := range r.listWriters() {
		w.mutex.Lock()
		writerChunks = append(writerChunks, w.listChunkPagesLocked()...)
		w.mutex.Unlock()
	}
	var files, deletedFiles []keyedEntry
	err := r.scanAllEntries(func(key uint32, e entry) {
		if e.state == stateStored || r.findRetainedFile(key, e) != nil {
			files = append(files, keyedEntry{key, e})
		} else if e.state == stateDeleted && e.chunkPageCount > 0 {
			deletedFiles = append(deletedFiles, keyedEntry{key, e})
		}
	})
	if err != nil {
		return err
	}
	if err := r.punchAround(files, writerChunks, recordsEnd, chunksEnd); !errors.Is(err, ErrUnreadable) {
		return err
	}
	// An unreadable record may list any chunk that no other does, and its repair needs space.
	return r.punchChunksOf(deletedFiles)
}

// punchChunksOf frees the chunks of those deleted files whose record is readable.
func (r *ReplicaStore) punchChunksOf(deletedFiles []keyedEntry) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	for index := range deletedFiles {
		_, chunks, err := r.listRanges(deletedFiles[index : index+1])
		if err != nil && !errors.Is(err, ErrUnreadable) {
			return err
		}
		for _, pages := range chunks {
			// After an error, the pages remain as garbage.
			_ = r.changeChunkFile(pages.start, func(chunks *segmentFile) error { return chunks.punchHole(pages) })
		}
	}
	for _, s := range r.segments { // An earlier call may have freed the same pages.
		if _, err := r.measureFile(&s.chunks); err != nil {
			return err
		}
	}
	return nil
}

// punchAround frees the ranges before recordsEnd and chunksEnd that belong to neither files nor writerChunks.
func (r *ReplicaStore) punchAround(files []keyedEntry, writerChunks []byteRange, recordsEnd, chunksEnd location) error {
	// The holes may destroy only those tombstone records whose keys the index has.
	err := r.syncCheckpoint()
	lacksCheckpoint := errors.Is(err, ErrNoSpace)
	if err != nil && !lacksCheckpoint {
		return err
	}
	records, chunks, err := r.listRanges(files)
	if err != nil {
		return err
	}
	chunks = append(chunks, writerChunks...)
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := cmp.Or(r.checkOpen(), r.checkFullyScanned()); err != nil {
		return err
	}
	if lacksCheckpoint {
		kept, err := r.preserveTombstones(records)
		if err != nil {
			return err
		}
		records = append(records, kept...)
	}
	for _, ranges := range [][]byteRange{records, chunks} {
		slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	}
	for _, s := range r.segments {
		if err := errors.Join(r.punchBetween(&s.records, s.number, records, recordsEnd), r.punchBetween(&s.chunks, s.number, chunks, chunksEnd)); err != nil {
			return err
		}
	}
	return nil
}

// listRanges returns the ranges that files occupy.
func (r *ReplicaStore) listRanges(files []keyedEntry) (records, chunks []byteRange, err error) {
	for _, file := range files {
		records = append(records, byteRange{file.location, int64(file.recordLength)})
		if file.chunkPageCount == 0 {
			continue
		}
		rec, err := r.readFileRecord(file.key, file.entry, headerPrefetchLength)
		if isUnrecoverable(err) {
			continue
		}
		if errors.Is(err, ErrUnreadable) {
			return nil, nil, &UnreadableFilesError{[]uint32{file.key}, err}
		}
		if err != nil {
			return nil, nil, err
		}
		for index := range rec.header.chunkCount() {
			chunks = append(chunks, rec.header.getChunk(index).getPages())
		}
		rec.release()
	}
	return records, chunks, nil
}

// punchBetween frees the whole pages of a segment's file before limit that none of liveRanges touches.
func (r *ReplicaStore) punchBetween(f *segmentFile, segment uint32, liveRanges []byteRange, limit location) error {
	if limit <= makeLocation(segment, 0) {
		return nil
	}
	limitOffset := min(limit, makeLocation(segment, maxSegmentSize)).offset()
	size, err := r.measureFile(f)
	var start int64
	punchUntil := func(end int64) {
		if first, last := alignUp(start), alignDown(min(end, limitOffset, alignUp(size))); err == nil && first < last {
			err = f.use(func(file vfs.File) error { return file.PunchHole(first, last-first) })
		}
	}
	for _, live := range liveRanges {
		if live.start.segment() == segment {
			punchUntil(live.start.offset())
			start = max(start, live.start.offset()+live.length)
		}
	}
	punchUntil(maxSegmentSize)
	_, measureErr := r.measureFile(f)
	return errors.Join(err, measureErr)
}
