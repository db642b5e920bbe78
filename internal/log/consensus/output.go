package consensus

import "time"

// Output is the work that a Core asks of its driver. None of it waits for the
// disk. The driver must handle Chosen, Ordered, AppliedIndex and Reads in that
// order. The slices are reused by the next TakeOutput; what they point to is
// immutable and may be retained.
type Output struct {
	// Messages may be lost, delayed, duplicated or reordered. Each vote in them
	// is already durable. An Accept is sent before the proposer's own write, so
	// that all disks sync in parallel.
	Messages []Message

	// Chosen lists the batches that have become known as chosen, in no order
	// across lanes. A majority has each on disk. The driver applies their
	// commutative commands, and may acknowledge them.
	Chosen []ChosenBatch
	// Ordered lists, in slot order, the batches with HasOrdered that the chosen
	// prefix has reached. Each has appeared in Chosen, in this Output or before.
	Ordered []ChosenBatch
	// AppliedIndex is the end of the chosen prefix: every batch at or below it
	// has been output.
	AppliedIndex Slot

	// Failed lists this process's proposals that will not appear in Chosen.
	Failed []FailedProposal
	// Reads lists the read rounds that a majority has answered.
	Reads []ReadResult

	// Snapshot, if not nil, names a peer that has truncated slots that this node
	// lacks. It is repeated until InstallSnapshot makes it unnecessary.
	Snapshot *SnapshotRequest

	// Deadline is the time at which TakeOutput must be called again if no input
	// arrives before.
	Deadline time.Duration
}

func (o *Output) reset() {
	clear(o.Messages)
	clear(o.Chosen)
	clear(o.Ordered)
	clear(o.Reads)
	*o = Output{Messages: o.Messages[:0], Chosen: o.Chosen[:0], Ordered: o.Ordered[:0], Failed: o.Failed[:0], Reads: o.Reads[:0]}
}

// ChosenBatch is the final value of a slot. It is one of this process's
// proposals if Batch.Origin equals Config.Process.
type ChosenBatch struct {
	Slot  Slot
	Batch *Batch
}

// FailedProposal is a proposal whose slot was decided without delivering it.
type FailedProposal struct {
	Slot Slot
	// IsUnknown is false if the slot chose another value: the batch will never
	// be applied, and may be validated and proposed again. It is true if an
	// installed snapshot covers the slot and hides the outcome.
	IsUnknown bool
}

// ReadID identifies a read round.
type ReadID uint64

// ReadResult accounts for every batch that was chosen before StartRead: each is
// applied here already, or is at or below Barrier, or is in Pending.
type ReadResult struct {
	ID ReadID
	// Barrier is normally zero. It is set when this node is so far behind that a
	// peer could not list the batches in between. Local state must not be read
	// until AppliedIndex reaches it.
	Barrier Slot
	// Pending lists the batches that may be chosen and are not yet applied here,
	// by ascending slot.
	// A request that conflicts with one waits until Core.IsApplied(Slot).
	Pending []PendingBatch
}

// PendingBatch is a batch that some node has accepted.
type PendingBatch struct {
	Slot         Slot
	ConflictKeys []uint64
}

// size returns an upper bound on the encoding of b.
func (b PendingBatch) size() int { return 16 + 8*len(b.ConflictKeys) }

// SnapshotRequest asks the driver to download Peer's snapshot, whose index is
// at least MinIndex, and to call InstallSnapshot.
type SnapshotRequest struct {
	Peer     NodeID
	MinIndex Slot
}
