package scheduler

import (
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// uploadReserveDivisor keeps a fifth of each disk for uploads while space is scarce.
const uploadReserveDivisor = 5

// isRepairDeferred reports whether the disk's server is dead, but expected to return with its replicas.
func (d *disk) isRepairDeferred() bool {
	return d.health == Dead && d.IsReturnExpected && d.isInService()
}

// awaitsReturn reports whether the repair of replica is deferred, and the volume has a spare copy without such replicas.
func (v *volumePlanner) awaitsReturn(replica metadata.ReplicaPlacement) bool {
	if !v.getDisk(replica).isRepairDeferred() {
		return false
	}
	copyCount := 0
	for _, other := range v.Replicas {
		if v.FindSuccessor(other.ID) == nil && !v.getDisk(other).isRepairDeferred() {
			copyCount++
		}
	}
	return replicaset.HasCopyQuorum(copyCount)
}

// startRepair starts the replacement of source. Only a drain, or a volume without a spare copy, may take the space for uploads.
func (v *volumePlanner) startRepair(source metadata.ReplicaPlacement) (started bool) {
	sizeBytes := v.getMoveSize()
	keepsReserve := v.getMoveSummary().isSpaceScarce && !v.getDisk(source).Draining && replicaset.HasCopyQuorum(v.CountAvailableReplicas(v.Volume))
	return v.startMove(source, v.disks, func(d *disk) bool {
		return !v.unidentifiedServers[d.server.ID] && (!keepsReserve || d.canTakeMove(sizeBytes+d.CapacityBytes/uploadReserveDivisor))
	})
}
