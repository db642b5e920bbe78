package consensus

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
)

// NodeID is the index of a node in the cluster, and of the lane that it owns.
type NodeID uint8

// Slot is a position in the total order. The first slot is 1.
type Slot uint64

// ProcessID is drawn at random by each process start.
type ProcessID [16]byte

// Ballot identifies one attempt to lead a lane. It includes the process id, so
// a node that has restarted or lost its disk cannot reuse a ballot.
type Ballot struct {
	Round   uint64
	Node    NodeID
	Process ProcessID
}

// Compare returns -1, 0 or +1 as b is lower than, equal to or higher than other.
func (b Ballot) Compare(other Ballot) int {
	if order := cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Node, other.Node)); order != 0 {
		return order
	}
	return bytes.Compare(b.Process[:], other.Process[:])
}

// String formats b as round.node.
func (b Ballot) String() string { return fmt.Sprintf("%d.%d", b.Round, b.Node) }

// Batch is the value of a slot that is not a no-op. It is immutable once
// proposed.
type Batch struct {
	// Origin is the process that proposed the batch. Propose sets it.
	Origin ProcessID
	// HasOrdered reports whether Data has a command that must be applied in
	// slot order.
	HasOrdered bool
	// ConflictKeys are reported to read rounds until the batch is applied.
	ConflictKeys []uint64
	// Data holds the encoded commands, and is opaque to this package.
	Data []byte
}

// Size returns the bytes that b counts toward MaxBatchBytes.
func (b *Batch) Size() int { return len(b.Data) + 8*len(b.ConflictKeys) }

// Entry is the value of the slots First through Last of one lane: either one
// batch (First equals Last), or a range of no-ops (Batch is nil).
type Entry struct {
	First, Last Slot
	Ballot      Ballot
	Batch       *Batch
}

// size returns an upper bound on the encoding of e.
func (e Entry) size() int {
	const overheadBytes = 80
	if e.Batch == nil {
		return overheadBytes
	}
	return overheadBytes + e.Batch.Size()
}

func sumSizes(entries []Entry) int {
	total := 0
	for _, entry := range entries {
		total += entry.size()
	}
	return total
}

// DiskVersion identifies the state of a node's disk. Versions only grow, so a
// node that learns of a version above its own knows that it has lost data.
type DiskVersion struct {
	// Incarnation is 1 at bootstrap, and grows with each recovery.
	Incarnation uint64
	// Position is that of the last durable Write.
	Position uint64
}

// Compare returns -1, 0 or +1 as v is older than, equal to or newer than other.
func (v DiskVersion) Compare(other DiskVersion) int {
	return cmp.Or(cmp.Compare(v.Incarnation, other.Incarnation), cmp.Compare(v.Position, other.Position))
}

// nodeSet is a set of node ids, such as the voters of a quorum.
type nodeSet uint16

func (s *nodeSet) add(node NodeID)           { *s |= 1 << node }
func (s *nodeSet) remove(node NodeID)        { *s &^= 1 << node }
func (s *nodeSet) contains(node NodeID) bool { return *s&(1<<node) != 0 }
func (s *nodeSet) count() int                { return bits.OnesCount16(uint16(*s)) }
