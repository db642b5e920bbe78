package bufferpool

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

const (
	// SegmentSize is the length of every segment of a Content but the last.
	SegmentSize = 256 << 10
	// The first segment starts with initialCapacity, and grows by growthFactor whenever it is full.
	initialCapacity = 16 << 10
	growthFactor    = 4

	roomPollInterval = 10 * time.Millisecond
)

// Content is a reference-counted sequence of bytes whose memory grows as they arrive.
// One goroutine fills it; after that, any number may read it.
type Content struct {
	budget         *Budget
	sizeHint       int64
	size           int
	buffers        []*Buffer
	firstBuffer    [1]*Buffer // Saves an allocation for small content.
	referenceCount atomic.Int32
}

// NewContent returns empty content with one reference. sizeHint is the expected size, or negative.
func (b *Budget) NewContent(sizeHint int64) *Content {
	c := &Content{budget: b, sizeHint: sizeHint}
	c.buffers = c.firstBuffer[:0]
	c.referenceCount.Store(1)
	return c
}

// Preallocate gives empty content its whole first segment, for a source that is known to be fast.
func (c *Content) Preallocate() { c.buffers = append(c.buffers, c.budget.Get(SegmentSize)) }

// PreallocateStream is Preallocate once ShareStream has room. It waits and fails as Fill does.
func (c *Content) PreallocateStream() error {
	err := c.budget.waitForRoom(ShareStream)
	if err == nil {
		c.Preallocate()
	}
	return err
}

// Size returns the number of bytes.
func (c *Content) Size() int { return c.size }

// Fill appends from source until Size is size. It returns the error of source unchanged, so
// io.EOF means that the content is complete. Before each allocation, Fill waits up to timeouts.Request for room,
// in ShareRequest for the first segment and in ShareStream for the others, and then fails as Reserve does.
func (c *Content) Fill(source io.Reader, size int) error {
	for c.size < size {
		free, err := c.getFreeSpace()
		if err != nil {
			return err
		}
		count, err := source.Read(free[:min(len(free), size-c.size)])
		c.size += count
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Content) getFreeSpace() ([]byte, error) {
	index, offset := c.size/SegmentSize, c.size%SegmentSize
	switch {
	case index < len(c.buffers) && offset < len(c.buffers[index].Bytes):
	case index == 0:
		if err := c.budget.waitForRoom(ShareRequest); err != nil {
			return nil, err
		}
		c.growFirstSegment()
	default:
		if err := c.budget.waitForRoom(ShareStream); err != nil {
			return nil, err
		}
		c.buffers = append(c.buffers, c.budget.Get(SegmentSize))
	}
	return c.buffers[index].Bytes[offset:], nil
}

func (c *Content) growFirstSegment() {
	// One byte more than the content lets a read see the end without growing.
	capacity := int64(max(c.size*growthFactor, initialCapacity+1))
	if c.sizeHint >= int64(c.size) {
		capacity = min(capacity-1, c.sizeHint) + 1
	}
	larger := c.budget.Get(int(min(capacity, SegmentSize)))
	if len(c.buffers) > 0 {
		copy(larger.Bytes, c.buffers[0].Bytes)
		c.buffers[0].Release()
	}
	c.buffers = append(c.buffers[:0], larger)
}

// Segments returns the bytes, in a new list that has at least one element.
func (c *Content) Segments() [][]byte {
	segments := make([][]byte, max((c.size+SegmentSize-1)/SegmentSize, 1))
	for offset := 0; offset < c.size; offset += SegmentSize {
		segments[offset/SegmentSize] = c.getSuffix(offset)
	}
	return segments
}

// getSuffix returns the bytes from offset to the end of their segment.
func (c *Content) getSuffix(offset int) []byte {
	index := offset / SegmentSize
	return c.buffers[index].Bytes[offset%SegmentSize : min(c.size-index*SegmentSize, SegmentSize)]
}

// ReadAt implements io.ReaderAt.
func (c *Content) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		if offset+int64(count) >= int64(c.size) {
			return count, io.EOF
		}
		count += copy(buffer[count:], c.getSuffix(int(offset)+count))
	}
	return count, nil
}

// Retain adds a reference.
func (c *Content) Retain() { c.referenceCount.Add(1) }

// Release removes a reference, and recycles the memory if that was the last.
func (c *Content) Release() {
	if c.referenceCount.Add(-1) == 0 {
		for _, buffer := range c.buffers {
			buffer.Release()
		}
		c.buffers = nil
	}
}

// waitForRoom polls, so that releasing memory stays one atomic operation.
func (b *Budget) waitForRoom(share Share) error {
	for waitedTime := time.Duration(0); !b.HasRoom(share); waitedTime += roomPollInterval {
		if waitedTime >= timeouts.Request {
			return b.errExhausted
		}
		time.Sleep(roomPollInterval)
	}
	return nil
}
