package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// byteRange is a range of a segment's record file or chunk file.
type byteRange struct {
	start  location
	length int64
}

func (b byteRange) getEnd() location { return b.start + location(b.length) }

// punchGarbage frees every range of the old segments that is not part of files.
func (c *compaction) punchGarbage(files []keyedEntry) error {
	r := c.replica
	// The holes also destroy tombstone records, so the index must have those.
	if err := r.saveCheckpoint(); err != nil {
		return err
	}
	records, chunks, err := r.listRanges(files)
	if err != nil {
		return err
	}
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := r.checkFullyScanned(); err != nil {
		return err
	}
	for _, s := range r.segments {
		if s.number >= c.firstSegment {
			break
		}
		if err := errors.Join(r.punchBetween(&s.records, s.number, records), r.punchBetween(&s.chunks, s.number, chunks)); err != nil {
			return err
		}
	}
	return nil
}

// listRanges returns the ranges that files occupy, in log order. files are in that order.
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
		if err != nil {
			return nil, nil, err
		}
		for index := range rec.header.chunkCount() {
			chunks = append(chunks, rec.header.getChunk(index).getPages())
		}
		rec.release()
	}
	slices.SortFunc(chunks, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	return records, chunks, nil
}

// punchBetween frees the whole pages of a segment's file that none of liveRanges touches.
func (r *ReplicaStore) punchBetween(f *segmentFile, segment uint32, liveRanges []byteRange) error {
	size, err := r.measureFile(f)
	var start int64
	punchUntil := func(end int64) {
		if first, last := alignUp(start), alignDown(min(end, alignUp(size))); err == nil && first < last {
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
