package replog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// Status is one node's view of the log.
type Status struct {
	NodeIndex int `json:"nodeIndex"`
	// Voting is false while the node verifies or recovers its disk after a start.
	Voting bool `json:"voting"`
	// Intact is false if the node has halted, or has to recover its disk.
	Intact bool `json:"intact"`
	// Problem says why the node has halted or cannot use its disk, and what to do. It is empty otherwise.
	Problem string `json:"problem,omitempty"`
	// Downloading is true while the node is so far behind that it needs a peer's snapshot.
	Downloading   bool           `json:"downloading"`
	AppliedIndex  uint64         `json:"appliedIndex"`
	SnapshotIndex uint64         `json:"snapshotIndex"`
	WALBytes      int64          `json:"walBytes"`
	Members       []MemberStatus `json:"members"`
}

// MemberStatus describes a node and the lane that it owns.
type MemberStatus struct {
	Index   int    `json:"index"`
	Address string `json:"address"`
	// Reachable reports whether a message from the member arrived recently.
	Reachable bool `json:"reachable"`
	// Revoked reports whether another node is filling the member's slots.
	Revoked bool `json:"revoked"`
	// ChosenIndex is the slot up to which all slots of the lane are known to be chosen.
	ChosenIndex uint64 `json:"chosenIndex"`
}

// statusInterval is the most by which Log.Status lags behind the node.
const statusInterval = 20 * time.Millisecond

type publishedStatus struct {
	NodeStatus
	members []MemberStatus
}

func (l *Log) publishStatus() {
	status := &publishedStatus{NodeStatus: l.node.Status()}
	for index, lane := range status.Consensus.Lanes {
		status.members = append(status.members, MemberStatus{
			Index:       index,
			Address:     l.members[index].client.Address(),
			Reachable:   lane.IsReachable,
			Revoked:     lane.Promised.Round > 0 && int(lane.Promised.Node) != index,
			ChosenIndex: uint64(lane.ChosenThrough),
		})
	}
	if previous := l.status.Swap(status); previous == nil || previous.Consensus.Phase != status.Consensus.Phase {
		l.config.Logger.Info("log phase changed", "phase", status.Consensus.Phase.String(), "applied_index", l.AppliedIndex())
	}
}

// maxWriteTime is the age of a write of the write-ahead log at which the disk counts as hung.
const maxWriteTime = 3 * time.Second

// ProblemNoRecoverySource is the Status.Problem of a node that has to recover its disk, and reaches no majority.
const ProblemNoRecoverySource = "this metadata node's disk is empty, corrupt or outdated, and it reaches no majority to recover from; " +
	"start the other nodes, or run smalti admin recover if no majority of their disks is intact"

func (s *NodeStatus) describeProblem() string {
	switch {
	case s.HaltReason != nil:
		return s.HaltReason.Error()
	case s.Consensus.WriteAge >= maxWriteTime:
		return fmt.Sprintf("a write to this metadata node's disk has not returned for %v, so the node cannot vote; check or replace the disk", s.Consensus.WriteAge.Round(time.Second))
	case s.Consensus.Phase == consensus.PhaseRecovering && s.countVoters() <= len(s.Consensus.Lanes)/2:
		return ProblemNoRecoverySource
	}
	return ""
}

func (s *NodeStatus) countVoters() (voterCount int) {
	for _, lane := range s.Consensus.Lanes {
		if lane.IsReachable {
			voterCount++
		}
	}
	return voterCount
}

// Status returns the node's view of the log.
func (l *Log) Status() Status {
	status := l.status.Load()
	return Status{
		NodeIndex:     l.config.NodeIndex,
		Voting:        status.Consensus.Phase == consensus.PhaseVoting && status.HaltReason == nil,
		Intact:        status.Consensus.Phase != consensus.PhaseRecovering && status.HaltReason == nil,
		Problem:       cmp.Or(l.fs.describeShortage(), status.describeProblem()),
		Downloading:   status.IsDownloading,
		AppliedIndex:  l.AppliedIndex(),
		SnapshotIndex: status.SnapshotIndex,
		WALBytes:      status.WALBytes,
		Members:       slices.Clone(status.members),
	}
}
