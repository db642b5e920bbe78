package storage

import "slices"

// freeRangeCount exceeds the number of metadata nodes, each of which assigns from a range of its own.
const freeRangeCount = 12

// keyRange is the keys from first up to, but excluding, end.
type keyRange struct{ first, end uint32 }

// freeKeys is an immutable set of ranges in which index has no entry. New keys follow each
// other in a few such ranges, and each upload would otherwise read a block to find its key free.
type freeKeys struct {
	index  *index
	ranges [freeRangeCount]keyRange // newest first
}

// readIndexEntry is x.readEntry, without the read for a key in a range that was recently found free.
func (r *ReplicaStore) readIndexEntry(x *index, key uint32) (entry, error) {
	known := r.freeKeys.Load()
	if known == nil || known.index != x {
		known = nil
	} else if slices.ContainsFunc(known.ranges[:], func(free keyRange) bool { return free.first <= key && key < free.end }) {
		return entry{}, r.disk.Err()
	}
	e, free, err := x.readEntry(key)
	if free != (keyRange{}) {
		next := &freeKeys{index: x, ranges: [freeRangeCount]keyRange{free}}
		if known != nil {
			copy(next.ranges[1:], known.ranges[:])
		}
		r.freeKeys.Store(next)
	}
	return e, err
}
