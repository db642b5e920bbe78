package confirmation

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func (s *Service) hasMemberDisk(member metadata.ShardMember) bool {
	return s.config.State.Server(member.Server).HasDisk(member.Disk)
}

func (s *Service) isMemberUndeclared(member metadata.ShardMember) bool {
	return !s.config.State.IsDiskLost(member.Server, member.Disk)
}

// lacksShards is readstate.Volume.LacksShards for a volume that has shardCount shards. The retirement of its stripe ends that state.
func (s *Service) lacksShards(volume *metadata.Volume, shardCount int) bool {
	if volume.Stripe == nil || volume.Stripe.IsRetiring || replicaset.CanDecode(shardCount, volume.Stripe.Group.Code.DataCount) {
		return false
	}
	status, _ := s.config.State.GetVolumeStatus(volume.ID)
	return status.LiveCount > 0 && !slices.ContainsFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool {
		return !replica.IsIndex && replica.IsVoter() && s.config.State.Server(replica.Server).HasDisk(replica.Disk)
	})
}

// isIndexLearner reports whether replica has only what the log and the shards have given it. Repair may add one just before the last shard is lost.
func isIndexLearner(replica metadata.ReplicaPlacement) bool {
	return replica.IsIndex && replica.IsLearner()
}

// mayHaveContent reports whether replica prevents the drop of a volume without shards.
func (s *Service) mayHaveContent(replica metadata.ReplicaPlacement) bool {
	return !s.config.State.IsDiskLost(replica.Server, replica.Disk) && !isIndexLearner(replica)
}
