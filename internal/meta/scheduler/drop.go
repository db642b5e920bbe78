package scheduler

import "github.com/mosaic-lens/smalti/internal/meta/metadata"

// canRecordDrop reports whether two replicas other than targets are available. Every delete
// in a dropped volume gets 202, so a recovery must find the drop with any one replica absent.
func (v *volumePlanner) canRecordDrop() bool {
	witnessCount := 0
	for _, replica := range v.Replicas {
		if replica.Replaces == 0 && v.getDisk(replica).isAvailable() {
			witnessCount++
		}
	}
	return v.CommittedCount == 0 || witnessCount >= metadata.ReplicaCount-1
}

// isAbandoned reports whether a volume never had a file, and lies on servers whose addresses others have taken, as
// after a start of several servers without their disks. Each must have sent a final report, or be drained.
func (v *volumePlanner) isAbandoned() bool {
	for index, replica := range v.Replicas {
		d := v.getDisk(replica)
		if !d.IsReplaced || d.Silence < v.config.RepairGracePeriod || !d.isLeaving && !d.Draining || v.Statuses[index].FileCount > 0 {
			return false
		}
	}
	return v.CommittedCount == 0 && !v.MayLackFiles && !v.KeepsUncommitted
}
