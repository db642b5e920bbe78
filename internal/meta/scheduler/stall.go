package scheduler

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// minStallTimeout outlasts several of a volume server's retries of a failed copy.
const minStallTimeout = time.Minute

// PendingCopy is the target of a move, or a replica under repair, that waits for nothing but files.
type PendingCopy struct {
	Replica, Server uint32
	// Progress grows while the replica receives data. SizeBytes is the part of it that tombstones also raise.
	Progress, SizeBytes uint64
	// HasSource is set if the replica is available and another one can supply the files that it lacks, so that a stall is its own fault.
	HasSource bool
	// AccountedReport is the version of the replica's report if its held set accounts for every file in that report, and otherwise zero.
	AccountedReport metadata.Version
}

// ListPendingCopies returns those of a volume. While there are any, PlanVolume asks to be called again.
func (p *Planner) ListPendingCopies(status metadata.VolumeStatus) (copies []PendingCopy) {
	v := &volumePlanner{Planner: p, VolumeStatus: status}
	for index, replica := range v.Replicas {
		isSealed, isTarget, report := v.State == metadata.Sealed, replica.IsLearner(), &v.Statuses[index]
		if isTarget && (isSealed || v.lacksFiles(index)) || v.isIncomplete(index) && v.lacksFiles(index) {
			pending := PendingCopy{
				Replica: replica.ID, Server: replica.Server, Progress: report.SizeBytes + uint64(report.FileCount), SizeBytes: report.SizeBytes,
				HasSource: v.isAvailable(index) && v.lacksFiles(index) && v.isRedundant(replica.ID),
			}
			if !v.mayHaveUnreportedFiles(index) {
				pending.AccountedReport = report.Version
			}
			copies = append(copies, pending)
		}
	}
	return copies
}

// lacksFiles reports whether the metadata or the replica's own report shows that it lacks a live file.
func (v *volumePlanner) lacksFiles(replicaIndex int) bool {
	report := &v.Statuses[replicaIndex]
	return report.MissingCount > 0 && report.MissingCount != protocol.UnknownMissingCount ||
		!report.Complete && v.state.CountUnheldFiles(v.ID, v.Replicas[replicaIndex].ID) > 0
}

// hasStalled reports whether a replica has failed to copy its files for so long that another disk should.
func (v *volumePlanner) hasStalled(replicaIndex int) bool {
	return v.ages.Stalls[v.Replicas[replicaIndex].ID] >= max(v.config.RepairGracePeriod, minStallTimeout) &&
		v.isKnownAvailable(replicaIndex) && v.lacksFiles(replicaIndex)
}

// mayHaveUnreportedFiles reports whether a replica stores more files than its held set has: it reports keys only after a page of copies.
func (v *volumePlanner) mayHaveUnreportedFiles(replicaIndex int) bool {
	id, report := v.Replicas[replicaIndex].ID, &v.Statuses[replicaIndex]
	return report.Version != v.ages.AccountedReports[id] && int(report.FileCount)+v.state.CountUnheldFiles(v.ID, id) > int(v.LiveCount)
}
