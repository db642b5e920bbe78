package consensus

import (
	"errors"
	"fmt"
)

// Errors of Propose.
var (
	// ErrNotReady means that the node does not lead its lane, or that too many
	// bytes await a quorum. The caller tries again after a later Output.
	ErrNotReady = errors.New("lane is not ready for a proposal")
	// ErrWindowExceeded means that the next slot is above validatedIndex+Window.
	ErrWindowExceeded = errors.New("next slot is beyond the window of the validated index")
)

// NextSlot returns the slot that Propose would use, or false if Propose would
// return ErrNotReady.
func (c *Core) NextSlot() (Slot, bool) {
	lane := c.lanes[c.self]
	if !c.canExtend(lane.leader) || lane.firstUnchosen < lane.leader.start || c.isBacklogged() {
		return 0, false
	}
	// The frontier covers this process's earlier proposals, so it uses no slot
	// twice, and a slot with its Origin identifies a batch.
	return max(lane.leader.next, findSlotAbove(c.frontier, c.self, c.stride)), true
}

// Propose proposes batch, which was validated against the ordered state at
// validatedIndex. The returned slot later appears either in Output.Chosen with
// this batch, or in Output.Failed.
func (c *Core) Propose(batch *Batch, validatedIndex Slot) (Slot, error) {
	slot, isReady := c.NextSlot()
	switch {
	case batch.Size() > MaxBatchBytes:
		return 0, fmt.Errorf("batch has %d bytes, expected at most %d", batch.Size(), MaxBatchBytes)
	case !isReady:
		return 0, ErrNotReady
	case slot > validatedIndex+c.window:
		return 0, ErrWindowExceeded
	}
	if batch.Origin != c.process { // a batch that is proposed again may be shared with an encoder
		batch.Origin = c.process
	}
	l := c.lanes[c.self].leader
	c.proposeSkip(l, slot)
	c.proposeEntry(l, slot, batch)
	c.requestSkips(slot, batch)
	c.proposals = append(c.proposals, slot)
	c.countRequest()
	c.counters.Proposals++
	return slot, nil
}

// AdvanceTo makes the log reach index even without traffic, by no-op ranges.
func (c *Core) AdvanceTo(index Slot) {
	c.advanceTarget = max(c.advanceTarget, index)
}

// advanceFrontier takes one step toward the target of AdvanceTo. A step ends at
// most α/4 above the applied index, so if a lane stops there, three quarters of
// the window remain for batches. Steps are paced across the cluster, so that a
// node that is a few round trips behind stays inside the window.
func (c *Core) advanceFrontier() {
	slot := min(c.advanceTarget, c.applied+c.window/4)
	if slot > c.frontier && c.isDue(c.frontierJumpAt+c.timing.step) {
		c.raiseFrontier(slot)
		c.awaited = slot
	}
}

func (c *Core) raiseFrontier(slot Slot) {
	if slot > c.frontier+c.window/8 {
		c.frontierJumpAt = c.now
	}
	c.frontier = max(c.frontier, slot)
}
