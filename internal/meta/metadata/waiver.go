package metadata

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// acceptLoss applies VolumeChange_ACCEPT_LOSS to a volume that is not published yet.
func (v *Volume) acceptLoss(waivedReplicas []uint32) {
	v.IsWaived, v.MayLackFiles = true, false
	for _, id := range v.ListUnclearedVoters() {
		v.ClearedVoters |= 1 << id
	}
	for index, replica := range v.Replicas {
		v.Replicas[index].IsWaived = replica.IsWaived || slices.Contains(waivedReplicas, replica.ID)
	}
}

// IsVoterCleared reports whether ClearedVoters has replicaID.
func (v *Volume) IsVoterCleared(replicaID uint32) bool { return v.ClearedVoters>>replicaID&1 == 1 }

// ListUnclearedVoters returns the ids of the removed initial voters that may have uncommitted copies.
func (v *Volume) ListUnclearedVoters() (ids []uint32) {
	for id := uint32(1); replicaset.IsInitial(id); id++ {
		if v.FindReplica(id) == nil && !v.IsVoterCleared(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
