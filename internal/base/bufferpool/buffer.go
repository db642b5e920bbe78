// Package bufferpool recycles all buffers of the process that hold file content, and counts them
// against memory limits. See journal/buffer-pool.md.
package bufferpool

import (
	"math/bits"
	"sync"
)

// The capacity of a size class is a power of two plus slack, so that content of a round size fits
// together with its framing or its checksums.
const (
	minClassBits       = 10
	classCount         = 15
	minSlack, maxSlack = 1 << 10, 4 << 10

	// MaxLength is the length of the largest buffer.
	MaxLength = 1<<(minClassBits+classCount-1) + maxSlack
)

func getCapacity(class int) int {
	size := 1 << (minClassBits + class)
	return size + min(max(size/16, minSlack), maxSlack)
}

// findClass returns the smallest class whose capacity is at least length.
func findClass(length int) int {
	class := bits.Len(uint(max(length-1, 0)) >> minClassBits)
	if class > 0 && getCapacity(class-1) >= length {
		return class - 1
	}
	return class
}

// GetCapacity returns the memory of a buffer of length bytes.
func GetCapacity(length int) int { return getCapacity(findClass(length)) }

// heapClasses have the idle buffers that are in the Go heap.
var heapClasses [classCount]sync.Pool

// Buffer is a recycled byte slice. It belongs to one goroutine at a time.
type Buffer struct {
	// Bytes may be resliced from its start, up to its capacity.
	Bytes []byte

	class      int
	isReleased bool
	slab       *slab   // nil for a buffer in the Go heap.
	budget     *Budget // nil unless the buffer is counted.
}

// Get returns a buffer of length bytes, at most MaxLength, of arbitrary content. No budget counts it,
// so the caller has reserved it, or holds it briefly. If it is not released, it is garbage collected.
func Get(length int) *Buffer {
	class := findClass(length)
	b, found := heapClasses[class].Get().(*Buffer)
	if !found {
		b = &Buffer{Bytes: make([]byte, getCapacity(class)), class: class}
	}
	return b.acquire(length)
}

func (b *Buffer) acquire(length int) *Buffer {
	b.Bytes, b.isReleased = b.Bytes[:length], false
	return b
}

// Release recycles the buffer, which may be nil. A second call panics: two users would get the same memory.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	if b.isReleased {
		panic("a buffer was released twice")
	}
	b.isReleased = true
	poison(b.Bytes)
	if b.budget != nil {
		b.budget.Unreserve(getCapacity(b.class))
		b.budget = nil
	}
	if b.slab != nil {
		mappedClasses[b.class].put(b)
	} else {
		heapClasses[b.class].Put(b)
	}
}
