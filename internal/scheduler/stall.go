package scheduler

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// minStallTimeout outlasts several of a volume server's retries of a failed copy.
const minStallTimeout = time.Minute

// PendingCopy is the target of a move, or a replica under repair, that waits for nothing but files.
type PendingCopy struct {
	Replica, Server uint32
	// Progress grows while the replica receives data.
	Progress uint64
	// HasSource is set if another available replica has every file, so that a stall is the fault of this one.
	HasSource bool
}

// ListPendingCopies returns those of a volume. While there are any, PlanVolume asks to be called again.
func (p *Planner) ListPendingCopies(status metadata.VolumeStatus) (copies []PendingCopy) {
	v := &volumePlanner{Planner: p, VolumeStatus: status}
	for index, replica := range v.Replicas {
		isSealed, isTarget, report := v.State == metadata.Sealed, replica.Replaces != 0, &v.Statuses[index]
		if isTarget && (isSealed || v.lacksFiles(index)) || v.isIncomplete(index) && v.lacksFiles(index) {
			copies = append(copies, PendingCopy{
				Replica: replica.ID, Server: replica.Server, Progress: report.SizeBytes + uint64(report.FileCount),
				HasSource: !v.isIntact(index) && v.isRedundant(replica.ID),
			})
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
	return v.ages.Stalls[v.Replicas[replicaIndex].ID] >= max(v.config.RepairGracePeriod, minStallTimeout) && !v.isIntact(replicaIndex)
}

// isTargetCovered is isRedundant for the target of a move in a volume with a file that no replica can supply.
// Such a move never ends, so a target that fails can only be replaced by a rollback.
//
// It holds if an available replica is known to lack only files that the target lacks. A replica does not name
// its corrupt files, so it also holds if two, which repair each other, lack exactly as many as the target.
func (v *volumePlanner) isTargetCovered(target uint32) bool {
	unheld, equalCount := v.state.ListUnheldFiles(v.ID, target), 0
	for index, replica := range v.Replicas {
		report := &v.Statuses[index]
		if replica.ID == target || !v.isKnownAvailable(index) || !report.IsMissingCountKnown(v.getDisk(replica).server) {
			continue
		}
		other := v.state.ListUnheldFiles(v.ID, replica.ID)
		switch missingCount := int(report.MissingCount); {
		case other.Intersect(unheld).Count() < other.Count():
		case missingCount == other.Count():
			return true
		case missingCount == unheld.Count():
			equalCount++
		}
	}
	return equalCount >= metadata.ReplicaCount-1
}
