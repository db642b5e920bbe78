package scheduler

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// failedCompactionDelay is how long a grant that freed too little is kept,
	// which spaces out the retries of a compaction that fails.
	failedCompactionDelay = 3 * time.Second
	// fullDiskThresholdDivisor lowers the garbage threshold where no new volume fits.
	fullDiskThresholdDivisor = 5
	// minGarbageDuringUploads keeps a new volume from being compacted for a few
	// duplicates of hedged uploads, which are most of it for a moment.
	minGarbageDuringUploads = 1 << 20
)

// HasGarbage reports whether at least minRatio of a replica is garbage.
func HasGarbage(report metadata.ReplicaReport, minRatio float64) bool {
	return report.GarbageBytes > 0 && float64(report.GarbageBytes) >= minRatio*float64(report.SizeBytes)
}

// IsCompacting reports whether a replica holds a grant that it has not finished.
func IsCompacting(status metadata.VolumeStatus) bool {
	for index, replica := range status.Replicas {
		if replica.ID == status.CompactingReplica {
			return status.Statuses[index].FinishedCompactionGrant < status.CompactionGrant
		}
	}
	return false
}

// PlanCompaction returns the changes that compact the next replica of a volume
// with at least minRatio garbage, whatever the configured threshold.
func (p *Planner) PlanCompaction(status metadata.VolumeStatus, minRatio float64) []*metadata.VolumeChange {
	v := &volumePlanner{Planner: p, VolumeStatus: status}
	if !IsCompacting(status) { // A replica that keeps failing never releases its grant.
		v.grantCompaction(func(_ uint32, report metadata.ReplicaReport) bool { return HasGarbage(report, minRatio) })
	}
	return v.Changes
}

// planCompaction passes one grant from replica to replica, so that two replicas
// always serve the volume at full speed.
func (v *volumePlanner) planCompaction() {
	threshold := v.config.GarbageThreshold
	for index, replica := range v.Replicas {
		if v.isAvailable(index) && !v.getDisk(replica).canTakeVolume() {
			threshold = v.config.GarbageThreshold / fullDiskThresholdDivisor
		}
	}
	if v.isGrantInUse(threshold) {
		return
	}
	granted := !v.settings.CompactionPaused && v.grantCompaction(func(replicaID uint32, report metadata.ReplicaReport) bool {
		return HasGarbage(report, threshold) && (!report.Uploading || report.GarbageBytes >= minGarbageDuringUploads) || v.isReplicaReclaimDue(replicaID, report)
	})
	if !granted && v.CompactingReplica != 0 {
		v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_FINISH_COMPACTION})
	}
}

// isGrantInUse reports whether the current grant has to stay. The end of a grant aborts its compaction.
// That of a replica that stays unavailable ends all the same: compaction is local, so an overlap is harmless.
func (v *volumePlanner) isGrantInUse(threshold float64) bool {
	for index, replica := range v.Replicas {
		if replica.ID != v.CompactingReplica || !v.isAvailable(index) && !v.getDisk(replica).isBrieflySilent() {
			continue
		}
		report := v.Statuses[index].ReplicaReport
		if report.FinishedCompactionGrant < v.CompactionGrant ||
			(HasGarbage(report, threshold) || report.CompactionFailed) && v.ages.CompactionGrant < failedCompactionDelay {
			v.HasFailedCompaction = !IsCompacting(v.VolumeStatus)
			v.revisitAfter(retryDelay)
			return true
		}
	}
	return false
}

// grantCompaction chooses the replica that was compacted longest ago, so that
// one that keeps failing does not starve the others.
func (v *volumePlanner) grantCompaction(isDue func(replicaID uint32, report metadata.ReplicaReport) bool) (granted bool) {
	chosen := -1
	for index, replica := range v.Replicas {
		d, report := v.getDisk(replica), v.Statuses[index].ReplicaReport
		if !isDue(replica.ID, report) || !d.isAvailable() {
			continue
		}
		// Compactions that run together need space for all their copies.
		if !v.unlimited && !d.compactions.admits(report.SizeBytes, largeCompactionsPerDisk, min(smallJobBytesPerDisk, d.freeBytes/2)) {
			v.revisitAfter(retryDelay / 4)
		} else if chosen < 0 || report.FinishedCompactionGrant < v.Statuses[chosen].FinishedCompactionGrant {
			chosen = index
		}
	}
	if chosen < 0 {
		return false
	}
	v.getDisk(v.Replicas[chosen]).compactions.add(v.Statuses[chosen].SizeBytes)
	v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_START_COMPACTION, Replica: v.Replicas[chosen].ID})
	return true
}
