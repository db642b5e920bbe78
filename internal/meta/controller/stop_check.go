package controller

import (
	"context"
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (c *Controller) checkStop(ctx context.Context, selector *protocol.ServerSelector) (*protocol.SelectedServers, error) {
	ids, err := c.selectServers(ctx, selector)
	if err != nil {
		return nil, err
	}
	return c.describeSelection(ids), c.checkAbsence(ctx, ids)
}

// checkAbsence fails if, without the servers of ids, one of their volumes would have fewer than a quorum of verified copies of
// a file or no spare shard, or no volume would take uploads, or the remaining servers of those volumes do not reach each other,
// or the name index would take no writes.
func (c *Controller) checkAbsence(ctx context.Context, ids []uint32) error {
	assessor, isSelected := c.newStopAssessor(ids), map[uint32]bool{}
	for _, id := range ids {
		isSelected[id] = true
	}
	var endangered []uint32
	takesUploads, links := false, linkSet{}
	for _, volume := range c.state.ListVolumes(0, math.MaxInt) {
		isWritable := volume.State == metadata.Writable && assessor.hasVoterQuorum(volume)
		if isWritable {
			takesUploads = true
			assessor.addLinks(links, volume)
		}
		if !usesServer(volume, isSelected) {
			continue
		}
		if status, found := c.state.GetVolumeStatus(volume.ID); found && status.LiveCount > 0 {
			assessor.addLinks(links, status.Volume)
			if !assessor.hasVoterQuorum(status.Volume) || !assessor.hasCopyQuorum(status, false) || !assessor.hasSpareShard(status) {
				endangered = append(endangered, volume.ID)
			}
		}
	}
	switch {
	case len(endangered) > 0:
		return rpc.Errorf(rpc.Conflict, "volumes that would have no spare shard or fewer than two verified copies, now or after their moves and encodings, "+
			"not counting servers in maintenance: %d, such as %v; see smalti admin volumes %d",
			len(endangered), endangered[:min(len(endangered), 5)], endangered[0])
	case !takesUploads && !c.IsOutOfSpace():
		return rpc.Errorf(rpc.Conflict, "no writable volume would have two available replicas outside maintenance")
	}
	if c.config.CheckIndexWitnesses != nil {
		if err := c.config.CheckIndexWitnesses(ctx, assessor.listRemainingAddresses()); err != nil {
			return err
		}
	}
	return c.checkLinks(ctx, links)
}

// usesServer reports whether a selected server has a replica of volume, or a shard of its active or pending stripe.
func usesServer(volume *metadata.Volume, isSelected map[uint32]bool) bool {
	hasShard := func(stripe *metadata.Stripe) bool {
		return stripe != nil && slices.ContainsFunc(stripe.Group.Members, func(member metadata.ShardMember) bool { return isSelected[member.Server] })
	}
	return hasShard(volume.Stripe) || hasShard(volume.PendingStripe) ||
		slices.ContainsFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool { return isSelected[replica.Server] })
}

// stopAssessor counts only the replicas and shards that remain while some servers are absent, whichever of the running moves and encodings end.
type stopAssessor struct {
	*replicaAssessor
	// isAbsent is by server. The disks of those servers are unavailable in replicaAssessor.
	isAbsent map[uint32]bool
}

// newStopAssessor takes the servers of ids for absent. So are those in maintenance, which may stop at any time, and isolated ones, which cannot replicate.
func (c *Controller) newStopAssessor(ids []uint32) stopAssessor {
	assessor := stopAssessor{c.newReplicaAssessor(), map[uint32]bool{}}
	for _, server := range c.state.Servers() {
		assessor.isAbsent[server.ID] = server.IsInMaintenance() || c.isIsolated(server.ID) || !c.config.IsReachabilityKnown(server.ID)
	}
	for _, id := range ids {
		assessor.isAbsent[id] = true
	}
	for id, disk := range assessor.disks {
		disk.isAvailable = disk.isAvailable && !assessor.isAbsent[disk.server.ID]
		assessor.disks[id] = disk
	}
	return assessor
}

// listRemainingAddresses returns the address of a server once for each of its available disks.
func (a stopAssessor) listRemainingAddresses() (addresses []string) {
	for _, disk := range a.disks {
		if disk.isAvailable {
			addresses = append(addresses, disk.server.Location.Address)
		}
	}
	return addresses
}

// isRemaining reports whether replica is available, and no running move takes it to an absent server.
func (a stopAssessor) isRemaining(volume *metadata.Volume, replica metadata.ReplicaPlacement) bool {
	for successor := volume.FindSuccessor(replica.ID); successor != nil; successor = volume.FindSuccessor(successor.ID) {
		if a.isAbsent[successor.Server] {
			return false
		}
	}
	return a.isAvailable(volume, replica)
}

func (a stopAssessor) hasVoterQuorum(volume *metadata.Volume) bool {
	return volume.ReplicaSet().HasVoterMajority(func(index int) bool { return a.isRemaining(volume, volume.Replicas[index]) })
}

// hasCopyQuorum counts no target of a move, which would be counted together with its source. With isFullOnly, it counts no index replica.
func (a stopAssessor) hasCopyQuorum(status metadata.VolumeStatus, isFullOnly bool) bool {
	var copies copySet
	for index, replica := range status.Replicas {
		if !replica.IsVoter() || isFullOnly && replica.IsIndex {
			continue
		}
		if condition := a.assessReplica(status, index); condition.isVerifiedCopy() && a.isRemaining(status.Volume, replica) {
			copies = append(copies, condition.missed)
		}
	}
	return replicaset.HasCopyQuorum(copies.countCopies())
}

// hasSpareShard reports whether the content of a volume outlasts one more failure. Its full replicas count only
// if the stripe is retiring, since they are otherwise being replaced.
func (a stopAssessor) hasSpareShard(status metadata.VolumeStatus) bool {
	if pending := status.PendingStripe; pending != nil {
		if a.countRemainingShards(pending.Group, func(int) bool { return true }) <= pending.Group.Code.DataCount {
			return false
		}
	}
	stripe := status.Stripe
	if stripe == nil || stripe.IsRetiring && a.hasCopyQuorum(status, true) {
		return true
	}
	hasVerifiedShard := func(index int) bool {
		_, isVerified := a.assessShard(status.Volume, index)
		return isVerified
	}
	return a.countRemainingShards(stripe.Group, hasVerifiedShard) > stripe.Group.Code.DataCount
}

// countRemainingShards counts the shard indexes for which hasShard holds, and whose last member after the running moves is not absent.
func (a stopAssessor) countRemainingShards(group *metadata.Group, hasShard func(index int) bool) (shardCount int) {
	for index, member := range group.ListVoters() {
		for _, learner := range group.ListLearners() {
			if learner.Index == uint32(index) {
				member = learner
			}
		}
		if !a.isAbsent[member.Server] && hasShard(index) {
			shardCount++
		}
	}
	return shardCount
}

// addLinks adds the links from the available replicas of volume to each other, and to its available shards.
func (a stopAssessor) addLinks(links linkSet, volume *metadata.Volume) {
	for _, replica := range volume.Replicas {
		if !a.isAvailable(volume, replica) {
			continue
		}
		for _, other := range volume.Replicas {
			if a.isAvailable(volume, other) {
				links.add(replica.Server, other.Server)
			}
		}
		if volume.Stripe == nil {
			continue
		}
		for _, member := range volume.Stripe.Group.Members {
			if a.disks[member.Disk].isAvailable {
				links.add(replica.Server, member.Server)
			}
		}
	}
}
