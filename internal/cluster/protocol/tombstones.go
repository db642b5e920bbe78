package protocol

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// PersistTombstones is a procedure of a volume server. It succeeds once the metadata nodes have told that server of
// the deletes, and the catalogs of its replicas have synced them.
// It fails with NotFound if the only tombstones that it lacks are of files that a full disk has never stored.
var PersistTombstones = rpc.Declare[DeleteRequest, PersistResponse](175, "PersistTombstones", rpc.RoleNode)

// PersistAllTombstones is PersistTombstones for every file of a sealed volume, and precedes its drop.
// Only the request's volume and replica are set.
var PersistAllTombstones = rpc.Declare[GetFileStatesRequest, Empty](176, "PersistAllTombstones", rpc.RoleNode)

// PersistMove is a procedure of a volume server. It succeeds once the catalog of its replica
// of the volume has synced the addition of the requested replica.
var PersistMove = rpc.Declare[VolumeReplica, PersistResponse](178, "PersistMove", rpc.RoleNode)

// HasDeleteQuorum reports whether replicaIDs, which are from PersistResponses, are a delete quorum of v.
// A voter that has dropped the volume names no replica, so voterCount counts the successes at addresses for which HasWitnessAt holds.
func (v *Volume) HasDeleteQuorum(voterCount int, replicaIDs []uint32) bool {
	return replicaset.IsVoterMajority(voterCount) ||
		v.ReplicaSet().HasDeleteQuorum(func(index int) bool { return slices.Contains(replicaIDs, v.Replicas[index].Id) })
}

// HasWitnessAt reports whether address has a replica of v, and no target of a move.
// A server with both answers for the target while the other replica's disk is missing.
func (v *Volume) HasWitnessAt(address string) (hasVoter bool) {
	for _, member := range v.GetReplicas() {
		if member.Location.GetAddress() == address {
			if member.IsLearner() {
				return false
			}
			hasVoter = true
		}
	}
	return hasVoter
}

// ListWitnessAddresses returns the distinct addresses for which HasWitnessAt holds.
func (v *Volume) ListWitnessAddresses() (addresses []string) {
	for _, member := range v.GetReplicas() {
		if address := member.Location.GetAddress(); v.HasWitnessAt(address) && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// FindNewestDiskAt returns the disk of the replica at address that was added last, or 0.
func (v *Volume) FindNewestDiskAt(address string) uint64 {
	for _, member := range slices.Backward(v.GetReplicas()) {
		if member.Location.GetAddress() == address {
			return member.Disk
		}
	}
	return 0
}

// IsDropped reports whether the response is about a dropped volume, which has neither replicas nor bitmaps.
func (x *GetFileStatesResponse) IsDropped() bool { return len(x.Volume.GetReplicas()) == 0 }
