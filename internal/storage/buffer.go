package storage

import (
	"math/bits"
	"sync"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// Buffer capacities are a power of two plus bufferSlack, so that a payload of
// a round size fits in one class together with its header.
const (
	bufferSlack      = 4096
	minBufferBits    = 12
	bufferClassCount = 13 // up to 16 MiB, which holds any record
)

var bufferPools [bufferClassCount]sync.Pool

func alignDown(offset int64) int64 { return offset &^ (vfs.PageSize - 1) }
func alignUp(offset int64) int64   { return alignDown(offset + vfs.PageSize - 1) }

func sumLengths(buffers [][]byte) (length int) {
	for _, part := range buffers {
		length += len(part)
	}
	return length
}

// buffer is a pooled byte slice.
type buffer struct {
	bytes []byte
	class int
}

// getBuffer returns a buffer of the given length and arbitrary content.
func getBuffer(length int) *buffer {
	class := bits.Len(uint(max(length-bufferSlack-1, 0)) >> minBufferBits)
	pooled, ok := bufferPools[class].Get().(*buffer)
	if !ok {
		pooled = &buffer{bytes: make([]byte, 1<<(class+minBufferBits)+bufferSlack), class: class}
	}
	pooled.bytes = pooled.bytes[:length]
	return pooled
}

// appendBytes returns b with content appended, or a larger buffer that replaces b.
func (b *buffer) appendBytes(content []byte) *buffer {
	if length := len(b.bytes) + len(content); length > cap(b.bytes) {
		larger := getBuffer(length)
		larger.bytes = append(larger.bytes[:0], b.bytes...)
		b.release()
		b = larger
	}
	b.bytes = append(b.bytes, content...)
	return b
}

// release returns the buffer, which may be nil, to its pool.
func (b *buffer) release() {
	if b != nil {
		bufferPools[b.class].Put(b)
	}
}
