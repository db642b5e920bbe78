package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

const (
	// scrubReadBytes bounds one read of the device, and so how long it delays a sync. It is about as long as a seek.
	scrubReadBytes = chunkRecordSize + vfs.PageSize
	// maxScrubGapBytes is the longest gap between two records that share a read.
	maxScrubGapBytes = 32 << 10
	// scrubBatchFileCount is the number of entries that a scrub keeps in memory, and sorts into log order.
	scrubBatchFileCount = 4096
)

// scrubber verifies the files of a replica with direct I/O. Through the page cache, it would miss corruption
// under cached pages and displace hot ones, and the kernel would read ahead by megabytes whatever the throttle.
type scrubber struct {
	replica  *ReplicaStore
	throttle Throttle
	// directFiles has a handle for direct I/O of each file that the current batch has read.
	directFiles map[*segmentFile]*cachedFile
	// records and chunks are the last ranges that were read from the two kinds of file.
	records, chunks scrubWindow
}

// scrubWindow is a page-aligned range of a segment's file. A record is never rewritten, so the range
// is valid for every entry that was looked up before it was read.
type scrubWindow struct {
	start location
	bytes []byte
}

// Scrub reads the files of keys from the device, and verifies their checksums. It calls throttle before each read,
// and report for each file that is still stored, with nil or an ErrCorrupt.
func (r *ReplicaStore) Scrub(ctx context.Context, keys bitmap.Bitmap, throttle Throttle, report func(key uint32, corruption error)) error {
	s := &scrubber{replica: r, throttle: throttle, directFiles: map[*segmentFile]*cachedFile{}}
	var files []keyedEntry
	for key := range keys.Keys() {
		e, err := r.findEntry(key)
		if err != nil {
			return err
		}
		if files = append(files, keyedEntry{key, e}); len(files) == scrubBatchFileCount {
			if err := s.verifyBatch(ctx, files, report); err != nil {
				return err
			}
			files = files[:0]
		}
	}
	return s.verifyBatch(ctx, files, report)
}

// ListKeysAtRisk returns the keys whose record is in a missing or short segment and, if the chunk files are too short for all
// keys that have chunks, those. Recovery reads neither chunks nor old segments, so it does not notice that such a file is lost.
func (r *ReplicaStore) ListKeysAtRisk() (keys bitmap.Bitmap, err error) {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := r.checkOpen(); err != nil {
		return nil, err
	}
	last := len(r.segments) - 1
	sizes := map[uint32]int64{r.segments[last].number: maxSegmentSize}
	for _, s := range r.segments[:last] {
		if sizes[s.number], err = s.records.getSize(); err != nil {
			return nil, err
		}
	}
	var chunkedKeys bitmap.Bitmap
	var missingBytes int64
	var chunkedFiles []keyedEntry
	err = r.scanEntriesLocked(func(key uint32, e entry) {
		if e.state == stateStored && e.location.offset()+int64(e.recordLength) > sizes[e.location.segment()] {
			keys.Add(key)
		}
		if e.state == stateStored && e.chunkPageCount > 0 {
			chunkedKeys.Add(key)
			chunkedFiles = append(chunkedFiles, keyedEntry{key, e})
			missingBytes += int64(e.chunkPageCount) * vfs.PageSize
		}
	})
	chunkFileSizes, watermark := map[uint32]int64{}, location(r.chunkWatermark.Load()) // Before the sizes, since uploads raise both.
	r.mutex.RLock()
	for _, s := range r.segments {
		missingBytes, chunkFileSizes[s.number] = missingBytes-s.chunksEnd, s.chunksEnd
	}
	r.mutex.RUnlock()
	// Garbage can hide a loss from the sum.
	if missingBytes > 0 || r.mayLackLastChunks(chunkedFiles, chunkFileSizes, watermark) {
		keys.AddAll(chunkedKeys)
	}
	return keys, err
}

func (s *scrubber) verifyBatch(ctx context.Context, files []keyedEntry, report func(key uint32, corruption error)) error {
	defer func() {
		for _, file := range s.directFiles {
			file.close()
		}
		clear(s.directFiles)
		s.discardWindows()
	}()
	slices.SortFunc(files, func(a, b keyedEntry) int { return cmp.Compare(a.location, b.location) })
	for index, file := range files {
		switch err := s.verifyCurrentFile(ctx, file, files[index+1:]); {
		case errors.Is(err, ErrDeleted), errors.Is(err, ErrNotFound): // since the listing
		case err != nil && !errors.Is(err, ErrCorrupt):
			return err
		default:
			report(file.key, s.replica.describeReadError(file.key, err))
		}
	}
	return nil
}

func (s *scrubber) discardWindows() {
	s.records.bytes, s.chunks.bytes = s.records.bytes[:0], s.chunks.bytes[:0]
}

// verifyCurrentFile repeats a failed verification with the current entry and no following
// records: compaction may have moved the file, or the unreadable sector may belong to another.
func (s *scrubber) verifyCurrentFile(ctx context.Context, file keyedEntry, following []keyedEntry) error {
	for isRepeat := false; ; isRepeat = true {
		verifyErr := s.verifyFile(ctx, file, following)
		if !errors.Is(verifyErr, ErrCorrupt) {
			return verifyErr
		}
		current, err := s.replica.findEntry(file.key)
		if err != nil || isRepeat && current == file.entry {
			return cmp.Or(err, verifyErr)
		}
		file.entry, following = current, nil
		s.discardWindows()
	}
}

func (s *scrubber) verifyFile(ctx context.Context, file keyedEntry, following []keyedEntry) error {
	if err := file.checkStored(); err != nil {
		return err
	}
	h, err := s.verifyRecord(ctx, kindFile, file.location, int(file.recordLength), following)
	if err != nil {
		return err
	}
	if err := h.checkFileOf(file.key, file.location); err != nil {
		return err
	}
	for index := range h.chunkCount() {
		if err := s.verifyChunk(ctx, h.getChunk(index)); err != nil {
			return err
		}
	}
	return nil
}

func (s *scrubber) verifyChunk(ctx context.Context, c chunk) error {
	if c.isExtent {
		encoded, err := s.readRange(ctx, kindChunk, c.location, measureExtent(c.length), nil)
		if err != nil {
			return err
		}
		return c.verifyExtentBlocks(s.replica.salt, 0, encoded)
	}
	h, err := s.verifyRecord(ctx, kindChunk, c.location, fixedHeaderSize+countBlocks(c.length)*checksumSize+c.length, nil)
	if err != nil {
		return err
	}
	return c.checkHeader(h)
}

// readRange returns length bytes at a location. They are valid until the next call for the same kind.
func (s *scrubber) readRange(ctx context.Context, kind recordKind, at location, length int, following []keyedEntry) ([]byte, error) {
	window, end := &s.records, at+location(length)
	if kind == kindChunk {
		window = &s.chunks
	}
	if at < window.start || end > window.getEnd() {
		if err := s.readWindow(ctx, window, kind, at, extendScrubRead(at, end, following)); err != nil {
			return nil, err
		}
	}
	if end > window.getEnd() {
		return nil, fmt.Errorf("%w: the file ends inside the %d bytes at %v", ErrCorrupt, length, at)
	}
	return window.bytes[at-window.start:][:length], nil
}

// verifyRecord returns the header of the intact record of length bytes at a location.
// The header is valid until the next call for the same kind.
func (s *scrubber) verifyRecord(ctx context.Context, kind recordKind, at location, length int, following []keyedEntry) (header, error) {
	data, err := s.readRange(ctx, kind, at, length, following)
	if err != nil {
		return nil, err
	}
	headerLength, ok := header(data).parseLength(s.replica.salt)
	if !ok || headerLength+header(data).payloadLength() != length || !header(data[:headerLength]).isBound(s.replica.salt, at) {
		return nil, fmt.Errorf("%w: invalid record header at %v", ErrCorrupt, at)
	}
	h := header(data[:headerLength])
	if !h.verifyBlocks(0, data[headerLength:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in the record at %v", ErrCorrupt, at)
	}
	return h, nil
}

// extendScrubRead returns the end of the last of the following records that can share the read of [start, end).
func extendScrubRead(start, end location, following []keyedEntry) location {
	for _, next := range following {
		nextEnd := next.location + location(next.recordLength)
		if next.location.segment() != start.segment() || next.location > end+maxScrubGapBytes || nextEnd-start > scrubReadBytes-vfs.PageSize {
			break
		}
		end = nextEnd
	}
	return end
}

func (w *scrubWindow) getEnd() location { return w.start + location(len(w.bytes)) }

// readWindow fills window with the pages that hold [start, end), as far as the file for kind has them.
func (s *scrubber) readWindow(ctx context.Context, window *scrubWindow, kind recordKind, start, end location) error {
	source, err := s.replica.findSegment(start)
	if err != nil {
		return err
	}
	offset := alignDown(start.offset())
	length := int(alignUp(end.offset()) - offset)
	if cap(window.bytes) < length {
		window.bytes = vfs.AllocateAligned(max(length, min(2*cap(window.bytes), scrubReadBytes)))
	}
	window.start, window.bytes = makeLocation(start.segment(), offset), window.bytes[:0]
	for part := range slices.Chunk(window.bytes[:length], scrubReadBytes) {
		if err := s.throttle(ctx, len(part)); err != nil {
			return err
		}
		count, err := s.getDirectFile(source.getFile(kind)).readAvailable(window.getEnd().offset(), part)
		if window.bytes = window.bytes[:len(window.bytes)+count]; count < len(part) {
			return err
		}
	}
	return nil
}

func (s *scrubber) getDirectFile(file *segmentFile) *cachedFile {
	if s.directFiles[file] == nil {
		s.directFiles[file] = &cachedFile{disk: file.disk, path: file.path, flags: vfs.Direct}
	}
	return s.directFiles[file]
}
