package changefeed

import (
	"math"
	"slices"
	"sort"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

// volumeKey marks a change of the volume itself, as in metadata.VolumeConflictKey.
const volumeKey = math.MaxUint32

// change is a tombstone or, if key is volumeKey, a new epoch of a volume.
type change struct {
	slot          uint64
	volumeID, key uint32
	// volume is nil for a tombstone and for a dropped volume.
	volume *metadata.Volume
}

// queue has all of one server's changes above trimmedSlot, sorted by slot. The
// nil queue is empty.
type queue struct {
	changes     []change
	trimmedSlot uint64
}

func (q *queue) getTrimmedSlot() uint64 {
	if q == nil {
		return 0
	}
	return q.trimmedSlot
}

func (q *queue) listAfter(slot uint64) []change {
	if q == nil {
		return nil
	}
	return q.changes[q.searchAfter(slot):]
}

// searchAfter returns the position of the first change above slot.
func (q *queue) searchAfter(slot uint64) int {
	if count := len(q.changes); count == 0 || q.changes[count-1].slot <= slot {
		return count
	}
	return sort.Search(len(q.changes), func(position int) bool { return q.changes[position].slot > slot })
}

func (q *queue) insert(added change) {
	q.changes = slices.Insert(q.changes, q.searchAfter(added.slot), added)
}

// trim discards the oldest changes beyond limit. It keeps those above index,
// which a server still needs after a reset; the log's window bounds them.
func (q *queue) trim(limit int, index uint64) {
	for len(q.changes) > limit && q.changes[0].slot <= index {
		q.trimmedSlot = max(q.trimmedSlot, q.changes[0].slot)
		q.changes[0] = change{}
		q.changes = q.changes[1:]
	}
}
