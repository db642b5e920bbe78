package storage

import (
	"encoding/binary"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// chunk is a piece of a streamed file, in whole pages of a segment's chunk file. It is an extent
// (extent.go), or a chunk record of format version 2 (chunkrecord.go). A chunk has no key: it
// belongs to the file record that lists its location, and is garbage without one.
type chunk struct {
	// location is in the chunk's first page.
	location location
	isExtent bool
	uploadID uint32
	// start and length are the range of the file's content that it holds.
	start  int64
	length int
}

// getChunkSize returns the content length of all but the last chunk of a file of this kind.
func (k recordKind) getChunkSize() int {
	if k == kindExtentFile {
		return ExtentSize
	}
	return chunkRecordSize
}

func (k recordKind) countChunks(contentLength int64) int {
	size := int64(k.getChunkSize())
	return int((contentLength + size - 1) / size)
}

// describeChunk returns chunk number index of a file of this kind that has chunksLength bytes in chunks.
func (k recordKind) describeChunk(at location, uploadID uint32, index int, chunksLength int64) chunk {
	size := int64(k.getChunkSize())
	start := int64(index) * size
	return chunk{at, k == kindExtentFile, uploadID, start, int(min(chunksLength-start, size))}
}

func (h header) getChunk(index int) chunk {
	at := location(binary.LittleEndian.Uint64(h[h.locationsOffset()+index*locationSize:]))
	return h.kind().describeChunk(at, h.uploadID(), index, h.precedingLength())
}

// findChunk returns the chunk that has the content at offset.
func (h header) findChunk(offset int64) chunk {
	return h.getChunk(int(offset / int64(h.kind().getChunkSize())))
}

func (h header) setChunkLocation(index int, at location) {
	binary.LittleEndian.PutUint64(h[h.locationsOffset()+index*locationSize:], uint64(at))
}

// computeChunkSpace returns the space of one chunk. Its header or its checksums take a page.
func computeChunkSpace(contentLength int) int64 { return vfs.PageSize + alignUp(int64(contentLength)) }

func (c chunk) getPages() byteRange {
	return byteRange{c.location &^ (vfs.PageSize - 1), computeChunkSpace(c.length)}
}

// allocateChunk returns the first page of a new chunk with room for contentLength bytes.
func (r *ReplicaStore) allocateChunk(contentLength int, class spaceClass) (location, error) {
	length := computeChunkSpace(contentLength)
	if err := r.disk.space.reserve(length, class); err != nil {
		return 0, err
	}
	last, start, err := r.allocateChunkPages(length)
	if err != nil {
		return 0, err
	}
	if last.chunksCreationNumber.Load() == 0 {
		if err := last.chunks.create(); err != nil {
			return 0, err
		}
		last.chunksCreationNumber.CompareAndSwap(0, r.disk.createdCount.Add(1))
	}
	return start, nil
}

// changeChunkFile calls change with the chunk file that has a location, while no other stream writes to the disk.
func (r *ReplicaStore) changeChunkFile(at location, change func(*segmentFile) error) error {
	s, err := r.findSegment(at)
	if err != nil {
		return err
	}
	r.disk.chunkWriteMutex.Lock()
	defer r.disk.chunkWriteMutex.Unlock()
	return change(&s.chunks)
}

// writeChunkPages writes pages of a staging buffer, on the caller's goroutine and without a sync.
func (r *ReplicaStore) writeChunkPages(at location, pages []byte, isExtent bool) error {
	return r.changeChunkFile(at, func(file *segmentFile) error {
		if isExtent || r.disk.options.DirectLargeFiles {
			return file.writeDirect(at.offset(), pages)
		}
		if err := file.writeAt(at.offset(), pages); err != nil {
			return err
		}
		// The device then works while the next chunk arrives, and the final sync is short.
		return file.startWriteback(at.offset(), int64(len(pages)))
	})
}

// copyChunk copies a chunk to the last segment without verifying its content, and returns the new location.
func (r *ReplicaStore) copyChunk(c chunk) (location, error) {
	s, err := r.findSegment(c.location)
	if err != nil {
		return 0, err
	}
	staging, source := r.disk.getStagingBuffer(), c.getPages()
	defer staging.Release()
	pages := staging.Bytes[:source.length]
	count, err := s.chunks.direct.readAvailable(source.start.offset(), pages)
	if err != nil {
		return 0, err
	}
	clear(pages[count:])
	start, err := r.allocateChunk(c.length, forMaintenance)
	if err != nil {
		return 0, err
	}
	at := start + c.location - source.start
	if !c.isExtent {
		rebindChunkRecord(pages, r.salt, c.location, at)
	}
	return at, r.writeChunkPages(start, pages, c.isExtent)
}
