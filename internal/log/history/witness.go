package history

import (
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
)

// Witness holds the history that a volume server has seen. It is safe for concurrent use, and its
// zero value has seen nothing.
type Witness struct {
	mutex sync.Mutex
	// newest is from a metadata node, and unchecked are from disks.
	newest     *Position
	unchecked  []*Position
	isReplaced atomic.Bool
	isIgnored  atomic.Bool
	// volumeCeiling is the highest Position.VolumeCeiling so far. A metadata node of release 0.4.0 omits that field.
	volumeCeiling uint32
}

// AddStored adds a position that was read from a disk. Disks may come from different servers, so
// none of their positions stands for another.
func (w *Witness) AddStored(position *Position) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unchecked = append(w.unchecked, position)
}

// ListPositions returns the positions that a metadata node must have in its history.
func (w *Witness) ListPositions() []*Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.newest == nil {
		return slices.Clone(w.unchecked)
	}
	return append(slices.Clip(w.unchecked), w.newest)
}

// Advance records the position of a metadata node that has found checked in its history.
func (w *Witness) Advance(checked []*Position, position *Position) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unchecked = slices.DeleteFunc(w.unchecked, func(stored *Position) bool { return slices.Contains(checked, stored) })
	w.volumeCeiling = max(w.volumeCeiling, position.GetVolumeCeiling())
	for _, stored := range checked {
		if stored.GetIncarnation() == position.GetIncarnation() {
			w.volumeCeiling = max(w.volumeCeiling, stored.GetVolumeCeiling())
		}
	}
	if w.newest == nil || ComparePositions(position, w.newest) > 0 {
		if position != nil && position.VolumeCeiling < w.volumeCeiling {
			position = proto.CloneOf(position)
			position.VolumeCeiling = w.volumeCeiling
		}
		w.newest = position
	}
}

// GetNewest returns a position that includes all that were added, or nil until a metadata node has checked them.
func (w *Witness) GetNewest() *Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.unchecked) > 0 {
		return nil
	}
	return w.newest
}

// GetRecoveryCount returns that of the log which the metadata nodes have answered from.
func (w *Witness) GetRecoveryCount() uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.newest.GetRecoveryCount()
}

// SetIgnored records whether the last answer came from a metadata node that does not check positions.
func (w *Witness) SetIgnored(isIgnored bool) { w.isIgnored.Store(isIgnored) }

// IsIgnored returns the last value of SetIgnored.
func (w *Witness) IsIgnored() bool { return w.isIgnored.Load() }

// MarkReplaced records that the metadata was rebuilt since the server registered.
func (w *Witness) MarkReplaced() { w.isReplaced.Store(true) }

// IsReplaced reports whether MarkReplaced was called.
func (w *Witness) IsReplaced() bool { return w.isReplaced.Load() }
