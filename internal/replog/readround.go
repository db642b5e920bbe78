package replog

import (
	"cmp"
	"slices"
)

// Conflict is a conflict key of a command that some node has accepted at Slot.
type Conflict struct {
	Key  uint64
	Slot uint64
}

// ReadRound is the result of one round trip to a majority. It covers every command that was
// acknowledged, at any node, before the round was requested: such a command is applied here, or has
// a slot of at most HighestSlot and its keys in Conflicts.
//
// Concurrent requests share a ReadRound and must not modify it.
type ReadRound struct {
	// HighestSlot is the highest reported slot that holds a command. Once it is applied, any read
	// of the local state is linearizable.
	HighestSlot uint64
	// Conflicts is sorted by key, and has the highest reported slot for each.
	Conflicts []Conflict
}

// FindConflictSlot returns the slot that must be applied before a read of keys, or 0 if no reported
// command touches any of them.
func (r *ReadRound) FindConflictSlot(keys ...uint64) uint64 {
	var slot uint64
	for _, key := range keys {
		index, found := slices.BinarySearchFunc(r.Conflicts, key, func(conflict Conflict, key uint64) int {
			return cmp.Compare(conflict.Key, key)
		})
		if found {
			slot = max(slot, r.Conflicts[index].Slot)
		}
	}
	return slot
}
