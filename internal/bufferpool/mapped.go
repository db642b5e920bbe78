package bufferpool

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// minMappingSize is shared by the buffers of a class that are smaller.
	minMappingSize = 2 * hugePageSize
	// minIdleTime is how long a mapped buffer stays resident without being used.
	minIdleTime = 4 * time.Second
)

// mappedClass has the buffers of one size class that are outside the Go heap. A buffer becomes
// resident only if all resident ones are in use, so their number never exceeds that of the buffers
// that were in use at once. In the heap, each would also let as much garbage accumulate.
//
// The mappings are permanent, page-aligned, and in transparent huge pages. A device request has a
// limited number of physically contiguous pieces, so small pages would split direct I/O at 1 MiB.
type mappedClass struct {
	mutex sync.Mutex
	// idle are resident, most recently used last. The first staleCount have been idle since trimTime.
	idle       []*Buffer
	staleCount int
	trimTime   time.Time
	// nonresident have no pages.
	nonresident []*Buffer
}

var mappedClasses [classCount]mappedClass

func getMapped(length int) *Buffer {
	class := findClass(length)
	b := mappedClasses[class].take(class)
	b.Bytes = b.Bytes[:length]
	return b
}

func (c *mappedClass) take(class int) *Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) > 0 {
		c.staleCount = min(c.staleCount, len(c.idle)-1)
		return popBuffer(&c.idle)
	}
	if len(c.nonresident) == 0 {
		startTrimming()
		c.nonresident = mapBuffers(class)
	}
	return popBuffer(&c.nonresident)
}

func (c *mappedClass) put(b *Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idle = append(c.idle, b)
}

func popBuffer(stack *[]*Buffer) *Buffer {
	last := len(*stack) - 1
	b := (*stack)[last]
	*stack = (*stack)[:last]
	return b
}

// mapBuffers returns at least one new buffer. Like make, it panics if there is no memory.
func mapBuffers(class int) (buffers []*Buffer) {
	capacity := getCapacity(class)
	size := max(capacity, minMappingSize)
	mapping, err := unix.Mmap(-1, 0, size+hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("map %d bytes of memory: %v", size+hugePageSize, err))
	}
	memory := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize:][:size] //nolint:gosec // only the address is read
	adviseHugePages(memory)
	for part := range slices.Chunk(memory[:size-size%capacity], capacity) {
		buffers = append(buffers, &Buffer{Bytes: part, class: class, isMapped: true})
	}
	return buffers
}

// Trim returns to the system the pages of the buffers that have been idle for some seconds. It
// also runs after each garbage collection, but a quiet process collects only every two minutes.
func Trim() {
	for class := range mappedClasses {
		mappedClasses[class].trim(time.Now())
	}
}

func (c *mappedClass) trim(now time.Time) {
	stale := c.takeStale(now)
	for _, b := range stale {
		_ = unix.Madvise(b.Bytes[:cap(b.Bytes)], unix.MADV_DONTNEED) // After a failure, the pages are reused.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nonresident = append(c.nonresident, stale...)
}

func (c *mappedClass) takeStale(now time.Time) (stale []*Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.trimTime) >= minIdleTime {
		stale = slices.Clone(c.idle[:c.staleCount])
		c.idle = slices.Delete(c.idle, 0, c.staleCount)
		c.staleCount, c.trimTime = len(c.idle), now
	}
	return stale
}

var startTrimming = sync.OnceFunc(trimAfterCollections)

// trimAfterCollections needs no goroutine or timer, which a program that uses the Go client could not stop.
func trimAfterCollections() {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		Trim()
		trimAfterCollections()
	}, struct{}{})
}
