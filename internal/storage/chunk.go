package storage

import (
	"sync"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// chunkBuffer is a chunk as it lies on the disk: a page that ends with the
// header, and the payload, padded to whole pages for direct I/O.
type chunkBuffer [vfs.PageSize + chunkSize]byte

var chunkBufferPool = sync.Pool{New: func() any { return (*chunkBuffer)(vfs.AllocateAligned(len(chunkBuffer{}))) }}

func getChunkBuffer() *chunkBuffer { return chunkBufferPool.Get().(*chunkBuffer) }

func (b *chunkBuffer) getPayload() []byte { return b[vfs.PageSize:] }

func (b *chunkBuffer) release() {
	if b != nil {
		chunkBufferPool.Put(b)
	}
}

// computeChunkSpace returns the space that contentLength bytes take as chunks.
func computeChunkSpace(contentLength int64) int64 {
	return int64(countChunks(contentLength))*vfs.PageSize + alignUp(contentLength)
}

// appendChunk writes the payload in chunk under the header h, on the caller's
// goroutine and without a sync. It returns the location of the header.
func (r *Replica) appendChunk(h header, chunk *chunkBuffer, class spaceClass) (location, error) {
	pages := chunk[:computeChunkSpace(int64(h.payloadLength()))]
	length := int64(len(pages))
	if err := r.disk.space.reserve(length, class); err != nil {
		return 0, err
	}
	last, start, err := r.allocate(kindChunk, length)
	if err != nil {
		return 0, err
	}
	if last.chunksCreationNumber.Load() == 0 {
		if err := last.chunkWriter.create(); err != nil {
			return 0, err
		}
		last.chunksCreationNumber.CompareAndSwap(0, r.disk.createdCount.Add(1))
	}
	headerOffset := vfs.PageSize - len(h)
	at := start + location(headerOffset)
	h.bind(r.salt, at)
	clear(pages[:headerOffset])
	copy(pages[headerOffset:], h)
	clear(pages[vfs.PageSize+h.payloadLength():])
	if r.disk.options.DirectLargeFiles {
		return at, last.chunkWriter.writeAt(start.offset(), pages)
	}
	last.chunkWriteMutex.Lock()
	err = last.chunkWriter.writeAt(start.offset(), pages)
	last.chunkWriteMutex.Unlock()
	if err != nil {
		return at, err
	}
	// The device then works while the next chunk arrives, and the final sync is short.
	return at, last.chunkWriter.startWriteback(start.offset(), length)
}
