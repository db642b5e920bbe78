package controller

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// memberView is what an assessment needs of a member of a group.
type memberView struct {
	metadata.MemberReport
	isAvailable, isInMaintenance bool
}

// stripeCondition is what the metadata knows about the shards of an active stripe.
type stripeCondition struct {
	// presentCount counts the shards on available disks that are not known to be missing, and verifiedCount
	// those of them that their servers have compared with the metadata since they started.
	presentCount, verifiedCount int
	// maintenanceCount counts the other shards that are in maintenance.
	maintenanceCount int
}

// listMembers returns a view of each member of group, which all its volumes share.
func (a *replicaAssessor) listMembers(group *metadata.Group) []memberView {
	if a.members[group] == nil {
		views := make([]memberView, len(group.Members))
		for index, member := range group.Members {
			disk := a.disks[member.Disk]
			views[index] = memberView{a.state.GetMemberReport(group.ID, member), disk.isAvailable, disk.server.IsInMaintenance()}
		}
		a.members[group] = views
	}
	return a.members[group]
}

// assessShard counts a shard once, whether its member or a learner has it. The verifier has read
// the shards of a stripe that was activated after a report, so that counts for those too.
func (a *replicaAssessor) assessShard(volume *metadata.Volume, index int) (isPresent, isVerified bool) {
	group := volume.Stripe.Group
	views := a.listMembers(group)
	isPresent = views[index].isAvailable && !views[index].MayLackShard(volume.ID)
	isVerified = isPresent && views[index].IsKnown(0)
	for learnerIndex := group.Code.ShardCount(); learnerIndex < len(views) && !isVerified; learnerIndex++ {
		isVerified = group.Members[learnerIndex].Index == uint32(index) && views[learnerIndex].isAvailable && views[learnerIndex].HasShard(volume)
	}
	return isPresent || isVerified, isVerified
}

func (a *replicaAssessor) assessStripe(volume *metadata.Volume) (condition stripeCondition) {
	group := volume.Stripe.Group
	for index, view := range a.listMembers(group)[:group.Code.ShardCount()] {
		isPresent, isVerified := a.assessShard(volume, index)
		if isPresent {
			condition.presentCount++
		}
		if isVerified {
			condition.verifiedCount++
		} else if view.isInMaintenance {
			condition.maintenanceCount++
		}
	}
	return condition
}

// countFullCopies returns the number of available, verified full replicas of the file that has the fewest.
func (a *replicaAssessor) countFullCopies(status metadata.VolumeStatus) int {
	var copies copySet
	for index, replica := range status.Replicas {
		if condition := a.assessReplica(status, index); !replica.IsIndex && condition.isVerifiedCopy() {
			copies = append(copies, condition.missed)
		}
	}
	return copies.countCopies()
}

// countTolerableFailures is replicaset.CountTolerableFailures for the verified replicas, and for shardCount shards of any stripe.
// Shards serve no file without a replica, which has the index.
func (a *replicaAssessor) countTolerableFailures(status metadata.VolumeStatus, shardCount int) int {
	if !slices.ContainsFunc(status.Replicas, func(replica metadata.ReplicaPlacement) bool { return a.isAvailable(status.Volume, replica) }) {
		return -1
	}
	if status.Stripe == nil {
		return replicaset.CountTolerableFailures(a.countFullCopies(status), -1)
	}
	return replicaset.CountTolerableFailures(a.countFullCopies(status), shardCount-status.Stripe.Group.Code.DataCount)
}

// addStripe adds a volume with an active stripe to the sums about encoding.
func (t *volumeTotals) addStripe(status metadata.VolumeStatus, assessor *replicaAssessor) stripeCondition {
	stripe, condition := status.Stripe, assessor.assessStripe(status.Volume)
	code := stripe.Group.Code
	shardBytes := stripe.ShardBytes * uint64(code.ShardCount())
	t.storedBytes += shardBytes
	t.garbageBytes += scheduler.GetStripeGarbageBytes(status) * uint64(code.ShardCount()) / uint64(code.DataCount)
	t.encoding.EncodedVolumeCount++
	t.encoding.ShardBytes += shardBytes
	t.encoding.UnavailableShardCount += uint64(code.ShardCount() - condition.presentCount)
	if status.CountIndexReplicas() < len(status.Replicas) {
		t.encoding.ConvertingVolumeCount++
	}
	return condition
}

// addSpread counts a volume whose live files depend on its active stripe.
func (t *volumeTotals) addSpread(status metadata.VolumeStatus, spreads map[uint32]scheduler.Spread) {
	if status.Stripe == nil || status.LiveCount == 0 || status.CountIndexReplicas() == 0 {
		return
	}
	spread := spreads[status.Stripe.Group.ID]
	if spread.IsMisplaced {
		t.encoding.MisplacedVolumeCount++
	}
	if spread.IsConcentrated {
		t.encoding.ConcentratedVolumeCount++
	}
}

// addTolerance counts a volume with live files in EncodingStatus.VolumeCountsByTolerance.
func (t *volumeTotals) addTolerance(failureCount int) {
	counts := &t.encoding.VolumeCountsByTolerance
	if missingCount := failureCount + 1 - len(*counts); missingCount > 0 {
		*counts = append(*counts, make([]uint64, missingCount)...)
	}
	if failureCount >= 0 {
		(*counts)[failureCount]++
	}
}

// describeEncoding completes the sums of volumeTotals.
func (c *Controller) describeEncoding(sums *protocol.EncodingStatus, servers []*metadata.Server) *protocol.EncodingStatus {
	status := &protocol.EncodingStatus{
		IsPaused: c.state.Settings().EncodingPaused, EncodedVolumeCount: sums.EncodedVolumeCount, ConvertingVolumeCount: sums.ConvertingVolumeCount,
		PendingVolumeCount: sums.PendingVolumeCount, FailingVolumeCount: sums.FailingVolumeCount, ShardBytes: sums.ShardBytes,
		UnavailableShardCount: sums.UnavailableShardCount, VolumeCountsByTolerance: sums.VolumeCountsByTolerance,
		MisplacedVolumeCount: sums.MisplacedVolumeCount, ConcentratedVolumeCount: sums.ConcentratedVolumeCount,
	}
	if layout := scheduler.GetLayout(c.state, servers); layout.HasCode() {
		status.Code = layout.Code.String()
	}
	return status
}

// addMemberMoves is addJobs for the moves of the members of groups.
func (c *Controller) addMemberMoves(status *protocol.ClusterStatus, departureCounts map[uint64]departureCount) {
	for _, group := range c.state.ListGroups() {
		for _, learner := range group.ListLearners() {
			source := group.Members[learner.Index]
			count := departureCounts[source.Disk]
			count.total++
			if !c.health.isReachable(learner.Server) || c.stripes.getStall(learner.Server) >= scheduler.GetShardStallTimeout(group) {
				count.stalled++
				status.StalledMoveCount++
			}
			departureCounts[source.Disk] = count
			if status.MoveCount++; status.MoveCount > maxStatusJobCount {
				continue
			}
			move := &protocol.Move{Group: group.ID, Source: c.getAddress(source.Server), Target: c.getAddress(learner.Server), SizeBytes: group.ShardBytes}
			if report := c.state.GetMemberReport(group.ID, learner); report.IsKnown(0) {
				move.CopiedBytes = group.ShardBytes / uint64(group.VolumeCount) * uint64(max(group.VolumeCount-report.CountMissingShards(), 0))
			}
			status.Moves = append(status.Moves, move)
		}
	}
}

// describeStripe adds what detail has about encoding.
func (c *Controller) describeStripe(detail *protocol.VolumeDetail, status metadata.VolumeStatus, assessor *replicaAssessor) {
	detail.IsBeingEncoded = status.PendingStripe != nil
	if status.Stripe == nil {
		detail.TolerableFailureCount = int32(assessor.countTolerableFailures(status, 0))
		return
	}
	group := status.Stripe.Group
	detail.TolerableFailureCount = int32(assessor.countTolerableFailures(status, assessor.assessStripe(status.Volume).presentCount))
	detail.Stripe = &protocol.StripeDetail{
		Number: status.Stripe.Number, Group: group.ID, DataCount: uint32(group.Code.DataCount), ParityCount: uint32(group.Code.ParityCount),
		ShardBytes: status.Stripe.ShardBytes, GarbageBytes: scheduler.GetStripeGarbageBytes(status), IsRetiring: status.Stripe.IsRetiring,
	}
	for index, view := range assessor.listMembers(group) {
		member, isLearner := group.Members[index], index >= group.Code.ShardCount()
		detail.Stripe.Shards = append(detail.Stripe.Shards, &protocol.ShardDetail{
			Index: member.Index, Server: member.Server, Address: c.getAddress(member.Server), Disk: member.Disk, IsLearner: isLearner,
			Available: view.isAvailable && !view.MayLackShard(status.ID) && (!isLearner || view.HasShard(status.Volume)),
		})
	}
}
