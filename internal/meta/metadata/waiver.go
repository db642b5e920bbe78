package metadata

import (
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// acceptLoss applies VolumeChange_ACCEPT_LOSS to a volume that is not published yet.
func (v *Volume) acceptLoss(waivedReplicas []uint32) {
	v.IsWaived, v.MayLackFiles, v.MayLackDeletes, v.UnprovenSinceRecovery = true, false, false, 0
	v.IncompleteSinceRecovery = 0
	for _, id := range v.ListUnclearedVoters() {
		v.clearVoter(id, nil)
	}
	for index, replica := range v.Replicas {
		v.Replicas[index].IsWaived = replica.IsWaived || slices.Contains(waivedReplicas, replica.ID)
	}
}

// clearVoter applies VolumeChange_CLEAR_VOTER to a volume that is not published yet.
func (v *Volume) clearVoter(replicaID uint32, retainedKeys []uint32) {
	v.RetainedKeys = maps.Collect(maps.All(v.RetainedKeys)) // The published volume shares the previous map.
	if len(retainedKeys) > 0 {
		v.RetainedKeys[replicaID] = slices.Sorted(slices.Values(retainedKeys))
		return
	}
	v.ClearedVoters |= 1 << replicaID
	if delete(v.RetainedKeys, replicaID); len(v.RetainedKeys) == 0 {
		v.RetainedKeys = nil
	}
}

// keepUncommitted sets KeepsUncommitted of a volume that is not published yet. While it was not set, every removed
// voter had reported no uncommitted copy, which ClearedVoters does not record below cluster version 4.
func (t transition) keepUncommitted(volume *Volume) {
	if !volume.KeepsUncommitted && t.version.Get() >= version.Cluster4 {
		for _, id := range volume.ListUnclearedVoters() {
			volume.clearVoter(id, nil)
		}
	}
	volume.KeepsUncommitted = true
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
