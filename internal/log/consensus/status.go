package consensus

import "time"

// Phase says whether a node may vote.
type Phase uint8

// The phases of a node.
const (
	// PhaseChecking asks the peers whether the disk is older than one they saw.
	PhaseChecking Phase = iota
	// PhaseRecovering rebuilds an empty, corrupt or rolled-back disk.
	PhaseRecovering
	// PhaseVoting is normal operation.
	PhaseVoting
)

// String returns the name of p in lower case.
func (p Phase) String() string { return [...]string{"checking", "recovering", "voting"}[p] }

// Status describes a Core, for metrics and for operators.
type Status struct {
	Phase Phase
	// HasQuorum reports whether this node votes, and a majority has answered it
	// in the last few seconds.
	HasQuorum bool
	// Frontier is the highest slot known to be in use in any lane.
	Frontier       Slot
	AppliedIndex   Slot
	TruncatedIndex Slot
	// WriteAge is the age of the Write that is not yet durable, or 0.
	WriteAge time.Duration
	// Lanes is indexed by owner.
	Lanes    []LaneStatus
	Counters Counters
}

// LaneStatus describes one lane and its owner.
type LaneStatus struct {
	// Promised is the highest known ballot. The lane is revoked if Promised.Node
	// is not its owner.
	Promised Ballot
	// ChosenThrough is the lane's last slot known as chosen, with all before it.
	ChosenThrough Slot
	// IsReachable reports whether the owner has answered as a voter in the last few seconds.
	IsReachable bool
	// Disk is the newest known version of the owner's disk.
	Disk DiskVersion
}

// Counters count events since New.
type Counters struct {
	Proposals          uint64 // batches proposed
	Skips              uint64 // no-op ranges proposed
	ProxySkips         uint64 // no-op ranges chosen on behalf of another leader
	Revocations        uint64 // takeovers of another node's lane
	Rejoins            uint64 // takeovers of this node's own lane
	Preemptions        uint64 // lanes lost to a higher ballot
	RecoveredBatches   uint64 // accepted batches that a takeover proposed again
	LostProposals      uint64 // proposals whose slot chose another value
	UnknownProposals   uint64 // proposals whose outcome a snapshot hid
	Retransmissions    uint64 // timeouts of a Prepare, an Accept or a read round
	HedgedReads        uint64 // read rounds that the first majority did not answer in time
	FetchedEntries     uint64 // chosen entries copied from peers
	SnapshotsInstalled uint64
	RollbacksDetected  uint64 // times that a peer knew a newer version of this disk
	DisksRecovered     uint64 // completed recoveries
	SupersededVotes    uint64 // votes discarded because the voter's disk was replaced
}

// Status describes the core.
func (c *Core) Status() Status {
	status := Status{
		Phase:          c.phase,
		Frontier:       c.frontier,
		AppliedIndex:   c.applied,
		TruncatedIndex: c.truncated,
		Lanes:          make([]LaneStatus, len(c.lanes)),
		Counters:       c.counters,
	}
	if c.writes.active != nil {
		status.WriteAge = c.now - c.writes.activeSince
	}
	reachableCount := 0
	for index, lane := range c.lanes {
		report := c.probes.reports[index]
		status.Lanes[index] = LaneStatus{
			Promised:      lane.promised,
			ChosenThrough: max(lane.firstUnchosen, c.stride) - c.stride,
			IsReachable:   report.lanes != nil && c.now-report.receivedAt < 3*c.timing.heartbeat,
			Disk:          c.disks[index],
		}
		if status.Lanes[index].IsReachable {
			reachableCount++
		}
	}
	status.HasQuorum = c.phase == PhaseVoting && reachableCount >= c.majority
	return status
}

// CountRollbacks returns Counters.RollbacksDetected. It does not allocate.
func (c *Core) CountRollbacks() uint64 { return c.counters.RollbacksDetected }
