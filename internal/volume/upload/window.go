package upload

import (
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// maxWindowSize is how far the last replica may lag before its content is read from a disk. It exceeds the first two
// extents. Besides the window, a stream holds the extent that is arriving, and the one that the last replica is writing.
const maxWindowSize = 4 * storage.ExtentSize

// extent is a part of an upload's content.
type extent struct {
	offset, end int64
	segments    [][]byte
	// content is the memory of segments.
	content *bufferpool.Content
	addedAt time.Time
}

// window has the last extents of an upload in memory. It is safe for concurrent use.
type window struct {
	mutex   sync.Mutex
	extents []extent // Adjacent, and not empty.
	end     int64
}

// add appends content, and retains it. The content that was added last may be added again after it has grown.
func (w *window) add(content *bufferpool.Content) {
	if content.Size() == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.extents) == 0 || w.extents[len(w.extents)-1].content != content {
		content.Retain()
		w.extents = append(w.extents, extent{offset: w.end, content: content})
	}
	last := &w.extents[len(w.extents)-1]
	last.end, last.segments, last.addedAt = last.offset+int64(content.Size()), content.Segments(), time.Now()
	w.end = last.end
}

// getEnd returns the length of all content that was added.
func (w *window) getEnd() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.end
}

// find returns the rest of the extent in which a segment starts at offset, and retains its content.
// If that has been trimmed, it returns the range up to the start of the window, without content.
func (w *window) find(offset int64) extent {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, e := range w.extents {
		if offset < e.offset {
			return extent{offset: offset, end: e.offset}
		}
		if offset < e.end {
			e.content.Retain()
			e.offset, e.segments = offset, e.segments[(offset-e.offset)/bufferpool.SegmentSize:]
			return e
		}
	}
	return extent{offset: offset, end: w.end}
}

// trim frees the oldest extent while isUnneeded returns true for it.
func (w *window) trim(isUnneeded func(oldest *extent, windowSize int64) bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.extents) > 0 && isUnneeded(&w.extents[0], w.end-w.extents[0].offset) {
		w.extents[0].content.Release()
		w.extents = slices.Delete(w.extents, 0, 1)
	}
}
