package storage

import "github.com/mosaic-lens/smalti/internal/vfs"

// maxReadaheadLength bounds the content that is requested from the device before a Reader needs it.
const maxReadaheadLength = 2 * chunkSize

// prefetchesShortRanges makes Prefetch also request a range of up to MaxReadLength that starts after a
// chunk's first block. That saves 0.1 to 0.2 ms of a cold read on an idle device, and gains 5% on a saturated one.
// It is off because it raises the p99 there by a third, and slows reads from the page cache by a tenth.
// Turn it on if reads are rare and cold. See journal/read-cold.md.
const prefetchesShortRanges = false

// Prefetch starts the device reads of the chunks in the range [offset, offset+length), up to
// maxReadaheadLength. Call it with the rest of the range before each Next.
//
// Without it, Next reads each chunk's header and then each MaxReadLength of its payload in sequence.
// The kernel's readahead cannot do this: the chunks of a file are not adjacent.
//
// A range of up to MaxReadLength is requested only if it starts in a chunk's first block, where
// the header and the payload are one device request instead of two.
func (f *Reader) Prefetch(offset, length int64) {
	if !prefetchesShortRanges && length <= MaxReadLength && offset%chunkSize >= blockSize {
		return
	}
	if offset < f.readaheadStart || offset > f.readaheadEnd {
		f.readaheadStart, f.readaheadEnd = offset, offset
	}
	if offset < 0 || f.readaheadEnd-offset > maxReadaheadLength-chunkSize {
		return // Waiting until a whole chunk fits keeps the requests large.
	}
	end := min(offset+min(length, maxReadaheadLength), f.file.header.precedingLength())
	for f.readaheadEnd < end {
		index := int(f.readaheadEnd / chunkSize)
		chunkStart := int64(index) * chunkSize
		payloadEnd := min(countBlocks(int(end-chunkStart))*blockSize, f.file.header.getChunkLength(index))
		f.replica.prefetchChunk(f.file.header.getChunk(index), (f.readaheadEnd-chunkStart)/blockSize*blockSize, int64(payloadEnd))
		f.readaheadEnd = chunkStart + int64(payloadEnd)
	}
}

// prefetchChunk requests the header of the chunk at a location, and the range [start, end) of its payload.
func (r *Replica) prefetchChunk(at location, start, end int64) {
	s, err := r.findSegment(at)
	if err != nil {
		return // Compaction has moved the file, and Next follows it.
	}
	headerPage := alignDown(at.offset()) // See chunkBuffer.
	if start == 0 {
		s.chunks.prefetch(headerPage, vfs.PageSize+end)
		return
	}
	s.chunks.prefetch(headerPage, vfs.PageSize)
	s.chunks.prefetch(headerPage+vfs.PageSize+start, end-start)
}
