package metadata

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// acceptLoss applies VolumeChange_ACCEPT_LOSS to a volume that is not published yet.
func (v *Volume) acceptLoss(waivedReplicas []uint32) {
	v.IsWaived, v.MayLackFiles = true, false
	v.ClearedVoterCount += uint32(v.CountUnclearedVoters())
	for index, replica := range v.Replicas {
		v.Replicas[index].IsWaived = replica.IsWaived || slices.Contains(waivedReplicas, replica.ID)
	}
}

// CountUnclearedVoters returns the number of removed initial voters that may have had uncommitted copies.
func (v *Volume) CountUnclearedVoters() int {
	voterCount := replicaset.VoterCount - int(v.ClearedVoterCount)
	for _, replica := range v.Replicas {
		if replicaset.IsInitial(replica.ID) {
			voterCount--
		}
	}
	return voterCount
}
