package storage

import "github.com/mosaic-lens/smalti/internal/base/vfs"

// minReadaheadLength is how much requested content a Reader has left when it requests more.
const minReadaheadLength = 1 << 20

// Prefetch starts the device reads of the range [offset, offset+length): all that is in the file record, or
// else up to a multiple of ExtentSize. Call it with the rest of the range before each Next.
//
// Without it, Next reads each MaxReadLength by itself, and a hard disk seeks to other work in between.
// The kernel's readahead cannot do this: it knows neither where a file ends nor where its next chunk is.
func (f *Reader) Prefetch(offset, length int64) {
	if length = min(length, f.info.Size-offset); offset < 0 || length <= MaxReadLength {
		return
	}
	if offset < f.readaheadStart || offset > f.readaheadEnd {
		f.readaheadStart, f.readaheadEnd = offset, offset
	}
	h, end := f.file.header, offset+length
	if h.chunkCount() == 0 {
		f.prefetchPayload(end)
		return
	}
	end = min(end, ((offset+minReadaheadLength)/ExtentSize+1)*ExtentSize, h.precedingLength())
	for f.readaheadEnd < end {
		c := h.findChunk(f.readaheadEnd)
		chunkEnd := min(int(end-c.start), c.length)
		f.replica.prefetchChunk(c, int(f.readaheadEnd-c.start), chunkEnd)
		f.readaheadEnd = c.start + int64(chunkEnd)
	}
}

// prefetchPayload requests the file record's payload from readaheadEnd to end.
func (f *Reader) prefetchPayload(end int64) {
	if f.readaheadEnd >= end {
		return
	}
	h := f.file.header
	blocks := coverWithBlocks(int(f.readaheadEnd), int(end), h.payloadLength(), blockSize)
	f.replica.prefetchRange(kindFile, f.file.location+location(len(h)+blocks.blocksStart), blocks.blocksEnd-blocks.blocksStart)
	f.readaheadEnd = end
}

// prefetchChunk requests what is needed to read the range [start, end) of a chunk's content.
func (r *ReplicaStore) prefetchChunk(c chunk, start, end int) {
	if c.isExtent {
		blocks := coverWithBlocks(start, end, c.length, extentBlockSize)
		r.prefetchRange(kindChunk, c.location+location(locateChecksum(blocks.blocksStart)), measureExtent(blocks.blocksEnd-blocks.blocksStart))
		return
	}
	blocks, headerPage := coverWithBlocks(start, end, c.length, blockSize), c.getPages().start
	if blocks.blocksStart == 0 {
		r.prefetchRange(kindChunk, headerPage, vfs.PageSize+blocks.blocksEnd)
		return
	}
	r.prefetchRange(kindChunk, headerPage, vfs.PageSize)
	r.prefetchRange(kindChunk, headerPage+location(vfs.PageSize+blocks.blocksStart), blocks.blocksEnd-blocks.blocksStart)
}

// prefetchRange requests length bytes at a location in the file for kind, unless compaction has removed that file.
func (r *ReplicaStore) prefetchRange(kind recordKind, at location, length int) {
	if s, err := r.findSegment(at); err == nil {
		s.getFile(kind).random.prefetch(at.offset(), int64(length))
	}
}
