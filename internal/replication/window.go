package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
)

// maxWindowLength is the number of extents that the last replica may lag before it reads them from a disk.
const maxWindowLength = 4

// extent is a part of an upload's content.
type extent struct {
	offset  int64
	content *bufferpool.Content
	addedAt time.Time
}

func (e *extent) getEnd() int64 { return e.offset + int64(e.content.Size()) }

// window has the last extents of an upload in memory. It is safe for concurrent use.
type window struct {
	mutex   sync.Mutex
	extents []extent // Adjacent, and not empty.
	end     int64
}

// add takes over content.
func (w *window) add(content *bufferpool.Content) {
	if content.Size() == 0 {
		content.Release()
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.extents = append(w.extents, extent{offset: w.end, content: content, addedAt: time.Now()})
	w.end += int64(content.Size())
}

// getEnd returns the length of all content that was added.
func (w *window) getEnd() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.end
}

// find returns a new reference to the extent at offset. If that has been
// trimmed, it returns nil, and the offset at which the window starts.
func (w *window) find(offset int64) (content *bufferpool.Content, start int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	start = w.end
	for _, e := range w.extents {
		start = min(start, e.offset)
		if e.offset == offset {
			e.content.Retain()
			return e.content, start
		}
	}
	return nil, start
}

// trim frees the oldest extent while isUnneeded returns true for it.
func (w *window) trim(isUnneeded func(oldest *extent, extentCount int) bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.extents) > 0 && isUnneeded(&w.extents[0], len(w.extents)) {
		w.extents[0].content.Release()
		w.extents = slices.Delete(w.extents, 0, 1)
	}
}
