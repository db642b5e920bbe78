package scheduler

import "github.com/mosaic-lens/smalti/internal/metadata"

// canRecordDrop reports whether two replicas are available, or out of service for good. Every delete
// in a dropped volume gets 202, so a recovery must find the drop with any one replica absent.
func (v *volumePlanner) canRecordDrop() bool {
	silentCount := 0
	for _, replica := range v.Replicas {
		if d := v.getDisk(replica); d.isInService() && !d.isAvailable() {
			silentCount++
		}
	}
	return v.CommittedCount == 0 || len(v.Replicas)-silentCount >= metadata.ReplicaCount-1
}
