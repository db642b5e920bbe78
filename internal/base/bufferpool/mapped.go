package bufferpool

import (
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"
)

const (
	hugePageSize = 2 << 20
	// minSlabSize is shared by the buffers of a class that are smaller.
	minSlabSize = 2 * hugePageSize
	// minIdleTime is how long a mapped buffer stays resident without being used.
	minIdleTime = 4 * time.Second
)

// slab is a permanent mapping in transparent huge pages, divided into page-aligned buffers. A device request has a
// limited number of physically contiguous pieces, so small pages would split direct I/O at 1 MiB. For the
// same reason, a slab's pages are freed all at once: freeing a part of a huge page would split it.
type slab struct {
	memory  []byte
	buffers []*Buffer
}

// mappedClass has the buffers of one size class that are outside the Go heap. A slab becomes resident
// only if all resident buffers are in use, so their number barely exceeds that of the buffers that
// were in use at once. In the heap, each would also let as much garbage accumulate.
type mappedClass struct {
	mutex sync.Mutex
	// idle are in resident slabs, most recently used last. The first staleCount have been idle since trimTime.
	idle       []*Buffer
	staleCount int
	trimTime   time.Time
	// freed have no pages.
	freed []*slab
}

var mappedClasses [classCount]mappedClass

func getMapped(length int) *Buffer {
	class := findClass(length)
	return mappedClasses[class].take(class).acquire(length)
}

func (c *mappedClass) take(class int) *Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) == 0 {
		if len(c.freed) == 0 {
			startTrimming()
			c.freed = append(c.freed, newSlab(class))
		}
		c.idle = append(c.idle, popLast(&c.freed).buffers...)
	}
	c.staleCount = min(c.staleCount, len(c.idle)-1)
	return popLast(&c.idle)
}

func (c *mappedClass) put(b *Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idle = append(c.idle, b)
}

func popLast[T any](stack *[]T) T {
	last := len(*stack) - 1
	element := (*stack)[last]
	*stack = (*stack)[:last]
	return element
}

func newSlab(class int) *slab {
	capacity := getCapacity(class)
	size := max(capacity, minSlabSize)
	mapping := mapMemory(size + hugePageSize)
	memory := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize:][:size] //nolint:gosec // only the address is read
	adviseHugePages(memory)
	s := &slab{memory: memory}
	for part := range slices.Chunk(memory[:size-size%capacity], capacity) {
		s.buffers = append(s.buffers, &Buffer{Bytes: part, class: class, slab: s})
	}
	return s
}

// Trim returns to the system the pages of the slabs that have been idle for some seconds. It
// also runs after each garbage collection, but a quiet process collects only every two minutes.
func Trim() {
	for class := range mappedClasses {
		mappedClasses[class].trim(time.Now())
	}
}

func (c *mappedClass) trim(now time.Time) {
	freed := slices.DeleteFunc(c.takeStale(now), func(s *slab) bool { return !freePages(s.memory) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.freed = append(c.freed, freed...)
}

// takeStale removes the slabs that have only stale buffers.
func (c *mappedClass) takeStale(now time.Time) (stale []*slab) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.trimTime) < minIdleTime {
		return nil
	}
	staleCounts := map[*slab]int{}
	for _, b := range c.idle[:c.staleCount] {
		if staleCounts[b.slab]++; staleCounts[b.slab] == len(b.slab.buffers) {
			stale = append(stale, b.slab)
		}
	}
	c.idle = slices.DeleteFunc(c.idle, func(b *Buffer) bool { return staleCounts[b.slab] == len(b.slab.buffers) })
	c.staleCount, c.trimTime = len(c.idle), now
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
