package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// canRollBack reports whether enough other replicas have every file that the target of a move may have.
func (v *volumePlanner) canRollBack(targetIndex int) bool {
	target := v.Replicas[targetIndex]
	d := v.getDisk(target)
	// The target may be a witness of deletes that the log has lost.
	if !d.isAvailable() && !v.state.IsVolumeConfirmed(v.VolumeStatus) &&
		v.Statuses[targetIndex].RestartCount < v.state.GetLastRestart().GetCount() {
		return false
	}
	isEmpty := v.Statuses[targetIndex].FileCount == 0 && v.state.CountUnheldFiles(v.ID, target.ID) >= int(v.LiveCount)
	isLost := d.health == Dead || d.Missing && d.needsReplacement
	blocksCopy := isEmpty || isLost || v.isOutOfSpace(target) || d.server.IsShadowed(v.Volume, target.ID)
	if replicaset.CanRollBackMove(v.countCompleteReplicas(target.ID), blocksCopy) {
		return true
	}
	// A move never ends in a volume with a file that no replica can supply. The other files still need their copies.
	if !d.needsReplacement || v.mayHaveUnreportedFiles(targetIndex) {
		return false
	}
	provenCount, possibleCount := v.countCoveringReplicas(target.ID)
	return replicaset.CanRollBackMove(provenCount, blocksCopy) && (isLost || possibleCount >= replicaset.VoterCount)
}

// canMoveTarget reports whether target has failed, and only a move of target itself can add a copy, since every replica is in a move.
func (v *volumePlanner) canMoveTarget(target metadata.ReplicaPlacement) bool {
	return v.FindSuccessor(target.ID) == nil &&
		(v.getDisk(target).needsReplacement || v.isOutOfSpace(target)) &&
		!slices.ContainsFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool { return !v.ReplicaSet().IsMoving(replica) })
}

// countCoveringReplicas counts the available replicas that have every file in the held set of target. A replica reports
// the number of its corrupt files but not their keys, so one that has any is only part of possibleCount.
func (v *volumePlanner) countCoveringReplicas(target uint32) (provenCount, possibleCount int) {
	unheld := v.state.ListUnheldFiles(v.ID, target)
	for index, replica := range v.Replicas {
		report := &v.Statuses[index]
		if replica.ID == target || replica.IsIndex && v.limitIndexCopies(replicaset.Quorum, target) < replicaset.Quorum || !v.isKnownAvailable(index) || !report.IsMissingCountKnown(v.getDisk(replica).server) {
			continue
		}
		other, missingCount := v.state.ListUnheldFiles(v.ID, replica.ID), int(report.MissingCount)
		if other.Intersect(unheld).Count() < other.Count() || missingCount > unheld.Count() || report.MissingCount >= v.LiveCount {
			continue
		}
		possibleCount++
		if missingCount == other.Count() {
			provenCount++
		}
	}
	return provenCount, possibleCount
}
