package consensus

import "time"

// Message is all that one node sends to another at one time: a header of
// monotonic facts, which every message spreads, and a list of payloads.
type Message struct {
	From, To NodeID

	window   Slot          // the sender's Config.Window
	frontier Slot          // see Core.frontier
	awaited  Slot          // see Core.awaited
	disks    []DiskVersion // newest known version of each node's disk

	payloads []payload
}

// payload is one protocol step. A payload with a slot concerns that slot's lane.
type payload interface {
	encode(*encoder)
}

// prepare is Paxos phase 1a for all slots of a lane from start on.
type prepare struct {
	ballot Ballot
	start  Slot
}

// promise is Paxos phase 1b.
type promise struct {
	ballot Ballot
	// The lane is chosen below firstUnchosen, which covers all truncated slots.
	// Those slots are fetched, and never proposed.
	firstUnchosen Slot
	// entries are the accepted values of the remaining slots.
	entries []Entry
	// limit, if not zero, is the slot from which entries were left out for size.
	limit Slot
}

// accept is Paxos phase 2a.
type accept struct {
	entry Entry
}

// accepted is Paxos phase 2b, for the entry that starts at first.
type accepted struct {
	ballot Ballot
	first  Slot
}

// reject answers a prepare or accept whose ballot is below promised.
type reject struct {
	lane     NodeID
	promised Ballot
}

// commit announces that a lane is chosen below end, and that any value accepted
// there with ballot is the chosen one.
type commit struct {
	ballot Ballot
	end    Slot
	// isOpen says that no lower ballot can choose a value from end on: the leader is past
	// the values that its Prepare found.
	isOpen bool
}

// skipRange is the slots first through last of a lane whose leader has ballot.
type skipRange struct {
	ballot      Ballot
	first, last Slot
}

// The steps of a proxy skip.
type (
	skipRequest skipRange // from the proxy to all nodes
	skipVote    skipRange // from an acceptor, once the no-ops are durable
	skipConsent skipRange // from the leader, for the part of the request after its last batch
	skipCommit  skipRange // from the proxy: an accept of the consent, and a commit through last
)

// fetch asks for the chosen entries of a lane from start on.
type fetch struct {
	start Slot
}

// fetchReply has chosen entries without gaps, or none if the requested slot is
// at or below truncated.
type fetchReply struct {
	firstUnchosen Slot
	truncated     Slot
	entries       []Entry
}

// probe asks for a node's view of the lanes.
type probe struct {
	nonce  uint64        // identifies the asking process
	sentAt time.Duration // on the asker's clock
}

// probeReply echoes a probe.
type probeReply struct {
	probe        probe
	phase        Phase
	writeLatency time.Duration
	lanes        []laneReport
}

type laneReport struct {
	promised      Ballot
	firstUnchosen Slot
	stalledFor    time.Duration
}

// readRequest asks for the batches accepted from starts[lane] on.
type readRequest struct {
	id     ReadID
	starts []Slot
}

// readReply has the meaning of a ReadResult, for one acceptor.
type readReply struct {
	id      ReadID
	barrier Slot
	pending []PendingBatch
}

// recoveryRequest asks a peer to make the sender's new incarnation (from the
// header) durable, and for its acceptor state from starts[lane] on.
type recoveryRequest struct {
	id     uint64
	starts []Slot
}

// recoveryReply has one complete promise for each lane.
type recoveryReply struct {
	id    uint64
	lanes []promise
}

// estimateSize returns an upper bound on the encoding of p.
func estimateSize(p payload) int {
	size := 64 * MaxNodeCount
	switch p := p.(type) {
	case accept:
		size += p.entry.size()
	case promise:
		size += sumSizes(p.entries)
	case fetchReply:
		size += sumSizes(p.entries)
	case readReply:
		for _, batch := range p.pending {
			size += batch.size()
		}
	case recoveryReply:
		for _, lane := range p.lanes {
			size += sumSizes(lane.entries)
		}
	}
	return size
}
