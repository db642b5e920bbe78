package metaclient

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// maxHeartbeatLength is the number of replicas in one heartbeat.
const maxHeartbeatLength = 512

// ReplicaStatus is the comparable form of protocol.ReplicaStatus.
type ReplicaStatus struct {
	Volume, Replica                 uint32
	SizeBytes, GarbageBytes         uint64
	FileCount, MissingCount         uint32
	RestartCount                    uint32
	IsUploading, MayHaveUncommitted bool
	CompactionFailed                bool
	FinishedCompactionGrant         uint64
	StripeNumber, ReadsPerHour      uint32
	StripeGarbageBytes              uint64
}

func (s *ReplicaStatus) encode() *protocol.ReplicaStatus {
	return &protocol.ReplicaStatus{
		Volume: s.Volume, Replica: s.Replica, SizeBytes: s.SizeBytes, GarbageBytes: s.GarbageBytes, FileCount: s.FileCount,
		Uploading: s.IsUploading, FinishedCompactionGrant: s.FinishedCompactionGrant, MissingCount: s.MissingCount,
		MayHaveUncommitted: s.MayHaveUncommitted, RestartCount: s.RestartCount, CompactionFailed: s.CompactionFailed,
		StripeNumber: s.StripeNumber, StripeGarbageBytes: s.StripeGarbageBytes, ReadsPerHour: s.ReadsPerHour,
	}
}

// reportTable has, by volume and replica, what heartbeats have reported, so that they carry only changes.
type reportTable map[[2]uint32]*replicaReport

type replicaReport struct {
	// status is what the metadata tier has, unless isReported is false.
	status     ReplicaStatus
	isReported bool
	// The sequence numbers of the last heartbeats that found the replica open, and that carried it.
	seenSequence, sentSequence uint64
}

func (t reportTable) markUnreported() {
	for _, report := range t {
		report.isReported = false
	}
}

// selectChanged returns the reports for the heartbeat with the given sequence number:
// those of statuses that are not reported, and of too many, those that were sent longest ago.
func (t reportTable) selectChanged(statuses []ReplicaStatus, sequence uint64) (changed []*replicaReport, isComplete bool) {
	for _, status := range statuses {
		name := [2]uint32{status.Volume, status.Replica}
		report := t[name]
		if report == nil {
			report = new(replicaReport)
			t[name] = report
		}
		report.seenSequence = sequence
		if status != report.status || !report.isReported {
			report.status, report.isReported = status, false
			changed = append(changed, report)
		}
	}
	if len(t) > len(statuses) {
		maps.DeleteFunc(t, func(_ [2]uint32, report *replicaReport) bool { return report.seenSequence != sequence })
	}
	isComplete = len(changed) <= maxHeartbeatLength
	if !isComplete {
		slices.SortFunc(changed, func(a, b *replicaReport) int { return cmp.Compare(a.sentSequence, b.sentSequence) })
		changed = changed[:maxHeartbeatLength]
	}
	for _, report := range changed {
		report.sentSequence = sequence
	}
	return changed, isComplete
}
