package changefeed

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// change is the tombstones that one command adds to one volume or, if it has no keys,
// a new epoch of a volume. An element for each tombstone would take half of the time
// of the log's goroutine (journal/slow-peers.md).
type change struct {
	slot     uint64
	volumeID uint32
	keys     []uint32
	// volume is nil for tombstones and for a dropped volume.
	volume *metadata.Volume
}

// getWeight returns the change's share of a queue's limit. A unit takes at most 48 bytes,
// and an element in a half-full node of the tree takes two.
func (c change) getWeight() int { return 2 + len(c.keys) }

func (c change) appendFiles(files []uint64) []uint64 {
	for _, key := range c.keys {
		files = append(files, protocol.PackFile(c.volumeID, key))
	}
	return files
}

// precedesBySlot orders the epochs of one volume within a slot, with its drop last.
// Tombstones are equal only if their keys are, so a repeated command adds nothing.
func precedesBySlot(a, b change) bool {
	switch {
	case a.slot != b.slot:
		return a.slot < b.slot
	case a.volumeID != b.volumeID:
		return a.volumeID < b.volumeID
	case !slices.Equal(a.keys, b.keys):
		return slices.Compare(a.keys, b.keys) < 0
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
	// weight is the sum of getWeight. Only add and trim may modify the set.
	weight int
}

func newQueue() *queue { return &queue{changeSet: newChangeSet(precedesBySlot)} }

// emptyQueue stands for a server without changes, and is never modified.
var emptyQueue = newQueue()

func (q *queue) add(added change) {
	if _, isRepeated := q.Set(added); !isRepeated {
		q.weight += added.getWeight()
	}
}

// trim discards the oldest changes while the weight exceeds limit. It keeps
// those above index, which a server still needs after a reset.
func (q *queue) trim(limit int, index uint64) {
	for q.weight > limit {
		oldest, found := q.removeOldest(index)
		if !found {
			return
		}
		q.trimmedSlot = max(q.trimmedSlot, oldest.slot)
		q.weight -= oldest.getWeight()
	}
}

// tombstoneSet finds tombstones by slot and by volume.
type tombstoneSet struct {
	bySlot, byVolume changeSet
}

func newTombstoneSet() tombstoneSet {
	return tombstoneSet{newChangeSet(precedesBySlot), newChangeSet(precedesByVolume)}
}

func (s tombstoneSet) add(tombstones change) {
	s.bySlot.Set(tombstones)
	s.byVolume.Set(tombstones)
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
		s.byVolume.Ascend(change{volumeID: volumeID}, func(found change) bool { return found.volumeID == volumeID && yield(found) })
	}
}
