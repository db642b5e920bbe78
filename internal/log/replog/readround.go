package replog

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// Conflict is a conflict key of a command that some node has accepted at Slot.
type Conflict struct {
	Key  uint64
	Slot uint64
}

// ReadRound is the result of one round trip to a majority. It covers every command that was
// acknowledged, at any node, before the round was requested: such a command is applied here, or has
// its slot in Slots and its keys in Conflicts.
//
// Concurrent requests share a ReadRound and must not modify it.
type ReadRound struct {
	// Slots lists the reported slots that hold commands. Once they are applied, any read of the
	// local state is linearizable.
	Slots []uint64
	// HighestSlot is the highest of Slots, or 0.
	HighestSlot uint64
	// Conflicts is sorted by key.
	Conflicts []Conflict
}

func newReadRound(pending []consensus.PendingBatch) *ReadRound {
	round := &ReadRound{}
	for _, batch := range pending {
		slot := uint64(batch.Slot)
		round.Slots, round.HighestSlot = append(round.Slots, slot), max(round.HighestSlot, slot)
		for _, key := range batch.ConflictKeys {
			round.Conflicts = append(round.Conflicts, Conflict{key, slot})
		}
	}
	slices.SortFunc(round.Conflicts, func(a, b Conflict) int { return cmp.Compare(a.Key, b.Key) })
	return round
}

// ListConflictSlots returns the slots that must be applied before a read of keys.
func (r *ReadRound) ListConflictSlots(keys ...uint64) []uint64 {
	var slots []uint64
	for _, key := range keys {
		index, _ := slices.BinarySearchFunc(r.Conflicts, key, func(conflict Conflict, key uint64) int {
			return cmp.Compare(conflict.Key, key)
		})
		for ; index < len(r.Conflicts) && r.Conflicts[index].Key == key; index++ {
			slots = append(slots, r.Conflicts[index].Slot)
		}
	}
	return slots
}

// FindConflictSlot returns the highest of ListConflictSlots, or 0 if there are none.
func (r *ReadRound) FindConflictSlot(keys ...uint64) uint64 {
	return findHighestSlot(r.ListConflictSlots(keys...))
}

func findHighestSlot(slots []uint64) uint64 {
	if len(slots) == 0 {
		return 0
	}
	return slices.Max(slots)
}
