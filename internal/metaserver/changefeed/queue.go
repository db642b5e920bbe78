package changefeed

import (
	"iter"
	"math"

	"github.com/tidwall/btree"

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

// precedesBySlot orders the epochs of one volume within a slot, with its drop last.
func precedesBySlot(a, b change) bool {
	switch {
	case a.slot != b.slot:
		return a.slot < b.slot
	case a.volumeID != b.volumeID:
		return a.volumeID < b.volumeID
	case a.key != b.key:
		return a.key < b.key
	}
	return a.volume != nil && (b.volume == nil || a.volume.Epoch < b.volume.Epoch)
}

func precedesByVolume(a, b change) bool {
	return a.volumeID < b.volumeID || a.volumeID == b.volumeID && precedesBySlot(a, b)
}

// changeSet is a tree, because a node that catches up adds a whole backlog of changes out of order.
type changeSet struct {
	*btree.BTreeG[change]
}

func newChangeSet(precedes func(a, b change) bool) changeSet {
	return changeSet{btree.NewBTreeGOptions(precedes, btree.Options{NoLocks: true})}
}

// listAfter yields the changes above slot, of a set that is ordered by slot.
func (s changeSet) listAfter(slot uint64) iter.Seq[change] {
	return func(yield func(change) bool) {
		if last, found := s.Max(); found && last.slot > slot {
			s.Ascend(change{slot: slot + 1}, yield)
		}
	}
}

// removeOldest removes the first change of a set that is ordered by slot, unless it is above index.
func (s changeSet) removeOldest(index uint64) (change, bool) {
	if oldest, found := s.Min(); !found || oldest.slot > index {
		return change{}, false
	}
	return s.PopMin()
}

// queue has all of one server's changes above trimmedSlot.
type queue struct {
	changeSet
	trimmedSlot uint64
}

func newQueue() *queue { return &queue{changeSet: newChangeSet(precedesBySlot)} }

// emptyQueue stands for a server without changes, and is never modified.
var emptyQueue = newQueue()

// trim discards the oldest changes beyond limit. It keeps those above index,
// which a server still needs after a reset.
func (q *queue) trim(limit int, index uint64) {
	for q.Len() > limit {
		oldest, found := q.removeOldest(index)
		if !found {
			return
		}
		q.trimmedSlot = max(q.trimmedSlot, oldest.slot)
	}
}

// tombstoneSet finds tombstones by slot and by volume.
type tombstoneSet struct {
	bySlot, byVolume changeSet
}

func newTombstoneSet() tombstoneSet {
	return tombstoneSet{newChangeSet(precedesBySlot), newChangeSet(precedesByVolume)}
}

func (s tombstoneSet) add(tombstone change) {
	s.bySlot.Set(tombstone)
	s.byVolume.Set(tombstone)
}

func (s tombstoneSet) removeUpTo(index uint64) {
	for {
		oldest, found := s.bySlot.removeOldest(index)
		if !found {
			return
		}
		s.byVolume.Delete(oldest)
	}
}

func (s tombstoneSet) listVolume(volumeID uint32) iter.Seq[change] {
	return func(yield func(change) bool) {
		s.byVolume.Ascend(change{volumeID: volumeID}, func(tombstone change) bool { return tombstone.volumeID == volumeID && yield(tombstone) })
	}
}
