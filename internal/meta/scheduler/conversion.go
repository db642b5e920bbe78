package scheduler

import (
	"math/bits"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// maxLastReplicaDelay bounds the time for which the last full replica outlasts the activation of a stripe.
	maxLastReplicaDelay  = 24 * time.Hour
	minIndexReplicaBytes = 64 << 10
)

// needsIndexSuccessor reports whether a move of source adds an index replica.
func (v *volumePlanner) needsIndexSuccessor(source metadata.ReplicaPlacement) bool {
	switch {
	case v.Stripe == nil:
		return false
	case v.lacksSourceReplica():
		return true
	case v.Stripe.IsRetiring:
		return false
	case source.IsIndex:
		return true
	case v.settings.EncodingPaused || v.getStripeState() != replicaset.StripeComplete:
		return false
	}
	return slices.ContainsFunc(v.Replicas, func(other metadata.ReplicaPlacement) bool {
		return !other.IsIndex && other.ID != source.ID && v.FindSuccessor(other.ID) == nil && !v.getDisk(other).needsReplacement
	}) || v.hasElapsed(v.Stripe.TimeUnix, min(v.config.EncodeAfter, maxLastReplicaDelay))
}

// lacksSourceReplica reports whether no replica can supply the files to a full one, now or after an outage that repair waits for.
func (v *volumePlanner) lacksSourceReplica() bool {
	return !slices.ContainsFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool {
		d := v.getDisk(replica)
		return (d.isAvailable() || !d.needsReplacement) && (replica.IsIndex || replica.IsVoter())
	})
}

// canRecreateReplica reports whether an index replica can be created without another replica: the log has the tombstones, and each
// shard the manifest. Its move ends only once the volume is confirmed, which after a restart of a majority needs an old replica or a waiver.
func (v *volumePlanner) canRecreateReplica() bool {
	if v.Stripe == nil || !v.lacksSourceReplica() {
		return false
	}
	v.revisitAfter(retryDelay) // A report about shards changes no state of the volume.
	return slices.ContainsFunc(v.Stripe.Group.Members, func(member metadata.ShardMember) bool {
		return v.getMemberDisk(member).isAvailable() && v.state.GetMemberReport(v.Stripe.Group.ID, member).HasShard(v.Volume)
	})
}

// planConversion starts at most one move that changes the kind of a replica.
func (v *volumePlanner) planConversion() (started bool) {
	if v.Stripe == nil || v.PendingStripe != nil || len(v.Changes) > 0 || v.settings.EncodingPaused && !v.Stripe.IsRetiring {
		return false
	}
	for _, replica := range v.Replicas {
		if v.ReplicaSet().IsMoving(replica) || replica.IsIndex != v.Stripe.IsRetiring {
			continue
		}
		if v.Stripe.IsRetiring {
			started = v.startBackgroundMove(replica, v.disks, func(*disk) bool { return true })
		} else if v.getStripeState() == replicaset.StripeComplete && v.ReplicaSet().CountVoters(v.isIntact) == replicaset.VoterCount {
			if !v.needsIndexSuccessor(replica) {
				continue
			}
			started = v.startMove(replica, v.disks, func(d *disk) bool { return !v.unidentifiedServers[d.server.ID] })
		}
		if started {
			return true
		}
		v.revisitAfter(v.getBackgroundDelay()) // A report about shards changes no state of the volume.
	}
	return false
}

// isConversionObsolete reports whether target would replace a working full replica, although the volume returns to those,
// or although that move cannot end during a maintenance. "admin ok-to-stop" may wait for the move, and the maintenance for that command.
func (v *volumePlanner) isConversionObsolete(target metadata.ReplicaPlacement) bool {
	source := *v.FindReplica(target.Replaces)
	if !target.IsIndex || source.IsIndex {
		return false
	}
	isSourceWorking := v.getDisk(source).isAvailable() || !v.getDisk(source).needsReplacement
	return isSourceWorking && (v.Stripe.IsRetiring || v.countShardsInMaintenance(v.Stripe.Group) > 0)
}

// getReplicaSize returns the reservation of a new replica of one kind.
func (v *volumePlanner) getReplicaSize(isIndex bool) uint64 {
	switch sizeBytes, known := v.getCurrentSize(isIndex); {
	case known || isIndex:
		return sizeBytes
	case v.Stripe != nil:
		return GetStripeLiveBytes(v.VolumeStatus)
	}
	return v.SizeBytes()
}

// roundIndexSize returns a power of 2, so that the tombstones of an index replica rarely change its reservation.
func roundIndexSize(sizeBytes uint64) uint64 {
	return 1 << bits.Len64(max(sizeBytes, minIndexReplicaBytes)-1)
}

// getIndexLoad orders the targets of an index replica, which takes memory rather than space. Like a utilization, it is below 1 unless d is stalled.
func (d *disk) getIndexLoad() float64 {
	const halfLoadReplicaCount = 100
	replicaCount := float64(d.ReplicaCount + d.arrivals.count)
	return d.getMoveLoad() - d.getSettledUtilization() + replicaCount/(replicaCount+halfLoadReplicaCount)
}

// limitIndexCopies returns how many of indexCount complete index replicas count as copies, if the replica excluded is lost.
func (v *volumePlanner) limitIndexCopies(indexCount int, excluded uint32) int {
	if replica := v.FindReplica(excluded); indexCount == 0 || replica != nil && replica.IsIndex {
		return indexCount
	}
	switch v.getStripeState() {
	case replicaset.StripeUnreadable:
		return 0
	case replicaset.StripeDegraded:
		return 1
	}
	return indexCount
}
