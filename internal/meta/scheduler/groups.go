package scheduler

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// The shards of a silent server wait for silentMemberFactor grace periods, while their group has minWaitingSpareCount spare shards.
	// To decode them reads ten times their size.
	silentMemberFactor   = 12
	minWaitingSpareCount = 2
)

// ErrNoShardTarget reports that no disk can take a member of a group.
var ErrNoShardTarget = errors.New("no reachable disk on a host without another shard of the group has room for the shards")

// groupPlanner accumulates the plan of one group.
type groupPlanner struct {
	*Planner
	metadata.GroupStatus
	disks []*disk // Parallel to Members.
	// spareCount is the number of shard indexes with a complete, available member or learner, less the data shards.
	spareCount int
	// successors has, by shard index, the disk of the learner or nil.
	successors []*disk
	changes    []*metadata.GroupChange
}

// PlanGroups returns the next steps of the moves of all groups, or nil. Repair, drain and rebalancing are all such moves.
func (p *Planner) PlanGroups() *metadata.ChangeGroups {
	planners := make([]*groupPlanner, len(p.stripes.groups))
	for index, group := range p.stripes.groups {
		planners[index] = p.newGroupPlanner(group)
	}
	// The groups with the fewest spare shards get the first choice of disks.
	slices.SortStableFunc(planners, func(a, b *groupPlanner) int { return cmp.Compare(a.spareCount, b.spareCount) })
	var changes []*metadata.GroupChange
	for _, g := range planners {
		if !g.endMoves() && !p.settings.RepairPaused {
			g.startRepairs()
		}
	}
	for _, g := range planners {
		if len(g.changes) == 0 && !p.settings.RepairPaused {
			g.planBackgroundMove()
		}
		changes = append(changes, g.changes...)
	}
	if len(changes) == 0 {
		return nil
	}
	return &metadata.ChangeGroups{Changes: changes, ExpectedStartedMoveCount: p.startedMoveCount}
}

func (p *Planner) newGroupPlanner(group metadata.GroupStatus) *groupPlanner {
	g := &groupPlanner{Planner: p, GroupStatus: group, disks: p.listMemberDisks(group.Members), successors: make([]*disk, group.Code.ShardCount())}
	var completeIndexes uint64
	g.spareCount = -group.Code.DataCount
	for index, member := range group.Members {
		if index >= group.Code.ShardCount() {
			g.successors[member.Index] = g.disks[index]
		}
		if bit := uint64(1) << member.Index; completeIndexes&bit == 0 && g.isComplete(index) {
			completeIndexes |= bit
			g.spareCount++
		}
	}
	return g
}

// isComplete reports whether the member at index is available, and has reported no missing shard. For a learner that covers
// every active stripe, since none is activated after its addition.
func (g *groupPlanner) isComplete(index int) bool {
	report := g.state.GetMemberReport(g.ID, g.Members[index])
	return g.disks[index].isAvailable() && report.IsKnown(g.Members[index].Slot) && report.CountMissingShards() == 0
}

func (g *groupPlanner) addChange(action metadata.GroupChange_Action, shardIndex uint32, target *metadata.Placement) {
	g.changes = append(g.changes, &metadata.GroupChange{Action: action, Group: g.ID, Epoch: g.Epoch + uint64(len(g.changes)), Index: shardIndex, Target: target})
}

// endMoves erases nothing: a former member keeps each shard until it has seen the current one have it.
func (g *groupPlanner) endMoves() (ended bool) {
	for index := g.Code.ShardCount(); index < len(g.Members); index++ {
		learner, d := g.Members[index], g.disks[index]
		switch {
		case g.isComplete(index):
			if !d.IsHealthEstimated && !g.wouldLoseSpareToMaintenance(index) {
				g.addChange(metadata.GroupChange_PROMOTE_LEARNER, learner.Index, nil)
			}
		case g.spareCount < 0:
			// The learner may have a shard without which a stripe cannot be read.
		case d.needsReplacement || g.cannotCatchUp(index):
			g.addChange(metadata.GroupChange_REMOVE_LEARNER, learner.Index, nil)
		}
	}
	return len(g.changes) > 0
}

// cannotCatchUp reports whether the member at index lacks shards that the others can supply, and has no space or makes no progress.
func (g *groupPlanner) cannotCatchUp(index int) bool {
	d, report := g.disks[index], g.state.GetMemberReport(g.ID, g.Members[index])
	timeout := max(g.config.RepairGracePeriod, GetShardStallTimeout(g.GroupStatus))
	return d.isAvailable() && report.CountMissingShards() > 0 && g.spareCount >= 0 &&
		(d.freeBytes < d.headroomBytes/2 || d.ShardStall >= timeout)
}

// GetShardStallTimeout returns how long the rebuild of one shard of group may take.
func GetShardStallTimeout(group metadata.GroupStatus) time.Duration {
	return minStallTimeout + getTransferTime(group.ShardBytes/uint64(group.VolumeCount), minCopyBytesPerSecond)
}

// isSilenceTolerated reports whether d is dead, but not yet for so long that a group with spare shards replaces it.
func (p *Planner) isSilenceTolerated(d *disk) bool {
	return d.health == Dead && d.isInService() && d.Silence < silentMemberFactor*p.config.RepairGracePeriod
}

func (g *groupPlanner) startRepairs() {
	// expectedCount is spareCount once the running moves have ended.
	expectedCount := g.Code.ParityCount
	var silent, deferred []uint32
	for index, member := range g.ListVoters() {
		switch d := g.disks[index]; {
		case g.successors[index] != nil || !d.needsReplacement && !g.cannotCatchUp(index):
		case d.isRepairDeferred():
			deferred = append(deferred, member.Index)
			expectedCount--
		case g.isSilenceTolerated(d):
			silent = append(silent, member.Index)
			expectedCount--
		case !g.startRepair(member.Index):
			expectedCount--
		}
	}
	for _, shardIndex := range append(silent, deferred...) {
		requiredCount := minWaitingSpareCount
		if g.disks[shardIndex].isRepairDeferred() {
			requiredCount = 1 // As for replicas: the loss of a zone leaves one spare shard.
		}
		if expectedCount < requiredCount && g.startRepair(shardIndex) {
			expectedCount++
		}
	}
}

// startRepair overfills a failure domain rather than leave a shard without a disk. planBackgroundMove corrects that later.
func (g *groupPlanner) startRepair(shardIndex uint32) (started bool) {
	if !g.disks[shardIndex].isAvailable() && !g.unlimited &&
		!allDisks(g.disks, func(d *disk) bool {
			return !d.isAvailable() || d.reads.admits(g.ShardBytes, largeDeparturesPerDisk, smallJobBytesPerDisk)
		}) {
		return false
	}
	peers := g.listPeers(shardIndex)
	isSpread := func(d *disk) bool { return g.stripes.Admits(g.Code, d.domains, peers) }
	if slices.ContainsFunc(g.Planner.disks, func(d *disk) bool { return g.canTakeMember(d) && isSpread(d) }) {
		return g.startMove(shardIndex, g.Planner.disks, largeCopiesPerDisk, isSpread)
	}
	return g.startMove(shardIndex, g.Planner.disks, largeCopiesPerDisk, func(d *disk) bool { return !g.stripes.SharesHost(d.domains, peers) })
}

// listPeers returns the domains of the other shards, as they will be after the running moves.
func (g *groupPlanner) listPeers(excludedIndex uint32) []replicaset.Domains {
	peers := make([]replicaset.Domains, 0, len(g.successors))
	for index, successor := range g.successors {
		if d := cmp.Or(successor, g.disks[index]); uint32(index) != excludedIndex && !d.Missing {
			peers = append(peers, d.domains)
		}
	}
	return peers
}

func (g *groupPlanner) canTakeMember(d *disk) bool {
	return d.isInService() && !d.needsReplacement && d.canTakeMove(g.ShardBytes) && !g.unidentifiedServers[d.server.ID] &&
		!slices.Contains(g.disks, d) && !slices.Contains(g.successors, d)
}

// startMove adds a learner on the emptiest acceptable candidate that runs fewer than jobLimit large copies.
func (g *groupPlanner) startMove(shardIndex uint32, candidates []*disk, jobLimit int, isAcceptable func(*disk) bool) (started bool) {
	if source := g.disks[shardIndex]; !g.unlimited && source.isAvailable() && !source.departures.admits(g.ShardBytes, largeDeparturesPerDisk, smallJobBytesPerDisk) {
		return false
	}
	var target *disk
	getLoad := func(d *disk) float64 {
		if d.ShardStall >= minStallTimeout {
			return stalledLoad + d.getMoveLoad()
		}
		return d.getMoveLoad()
	}
	for _, d := range candidates {
		if (target == nil || getLoad(d) < getLoad(target)) && (g.unlimited || d.arrivals.admits(g.ShardBytes, jobLimit, smallJobBytesPerDisk)) &&
			g.canTakeMember(d) && isAcceptable(d) {
			target = d
		}
	}
	if target == nil {
		return false
	}
	if summary := g.getMoveSummary(); target.arrivals.count == 0 {
		summary.receivingDiskCount++
	}
	g.addMemberMove(g.GroupStatus, shardIndex, target, g.ShardBytes)
	g.successors[shardIndex] = target
	g.addChange(metadata.GroupChange_ADD_LEARNER, shardIndex, target.reserve(g.ShardBytes, target.pendingUploadBytes))
	return true
}

// planBackgroundMove moves at most one member of a complete group: out of a domain with too many shards, or to a much emptier disk.
func (g *groupPlanner) planBackgroundMove() {
	if isMoving(g.GroupStatus) || g.spareCount < g.Code.ParityCount || g.isUsageInconsistent || !g.settings.Rebalancing && !g.admitsBackgroundMove() {
		return
	}
	startMove := func(index int, candidates []*disk, isAcceptable func(*disk) bool) bool {
		peers := g.listPeers(uint32(index))
		return g.startMove(uint32(index), candidates, backgroundCopiesPerDisk, func(d *disk) bool {
			return isAcceptable(d) && g.stripes.Admits(g.Code, d.domains, peers)
		})
	}
	for _, index := range g.listMisplacedMembers(g.Code, g.disks) {
		if startMove(index, g.Planner.disks, func(*disk) bool { return true }) {
			return
		}
	}
	summary := g.getMoveSummary()
	candidates, minGap := g.listUnderfilledDisks(), maxUtilizationGap
	if g.settings.Rebalancing {
		candidates, minGap = g.Planner.disks, summary.meanUtilization*imbalanceTolerance
	} else if summary.hasOutage || len(candidates) == 0 {
		return
	}
	for index, source := range g.disks {
		if (!g.settings.Rebalancing || source.getSettledUtilization() > summary.meanUtilization+minGap) && startMove(index, candidates, func(d *disk) bool {
			// A target that the move takes further from the mean would pass the shards on, once a busy emptier disk is free.
			approachesMean := float64(d.getSettledBytes()+g.ShardBytes/2) < summary.meanUtilization*float64(d.CapacityBytes)
			return approachesMean && source.getSettledUtilization()-d.getSettledUtilization() > minGap &&
				getGapAfterMove(source, d, g.ShardBytes) >= 0
		}) {
			return
		}
	}
}

// MemberMove is the predicted move of one member of a group.
type MemberMove struct {
	Group, SourceServer, TargetServer uint32
	SizeBytes                         uint64
}

// PredictBalancingMoves returns the moves of members that a rebalance has yet to start. It needs IgnoreJobLimits.
// A group has one such move at a time, so each pass over the groups stands for the rounds until its moves have ended.
func (p *Planner) PredictBalancingMoves() (moves []MemberMove) {
	p.settings.Rebalancing = true
	planners := make([]*groupPlanner, len(p.stripes.groups))
	for index, group := range p.stripes.groups {
		planners[index] = p.newGroupPlanner(group)
	}
	for len(planners) > 0 {
		planners = slices.DeleteFunc(planners, func(g *groupPlanner) bool {
			if g.planBackgroundMove(); len(g.changes) == 0 {
				return true
			}
			shardIndex := g.changes[0].Index
			source, target := g.disks[shardIndex], g.successors[shardIndex]
			moves = append(moves, MemberMove{g.ID, source.server.ID, target.server.ID, g.ShardBytes})
			g.disks[shardIndex], g.successors[shardIndex], g.changes = target, nil, nil
			return false
		})
	}
	return moves
}

func (p *Planner) listUnderfilledDisks() []*disk {
	if p.stripes.underfilledDisks == nil {
		p.stripes.underfilledDisks = slices.DeleteFunc(slices.Clone(p.disks), func(d *disk) bool { return !p.getMoveSummary().isUnderfilled(d) })
	}
	return p.stripes.underfilledDisks
}

// PredictMemberMove returns the server that takes, or could take, the member of group with shardIndex; or ErrNoShardTarget.
// It returns 0 and nil if too few hosts remain for the group, whose volumes then return to replicas.
func (p *Planner) PredictMemberMove(group metadata.GroupStatus, shardIndex uint32) (targetServer uint32, err error) {
	g := p.newGroupPlanner(group)
	if g.successors[shardIndex] == nil && p.countWorkingHosts() < group.Code.ShardCount() {
		return 0, nil
	}
	if g.successors[shardIndex] == nil && !g.startRepair(shardIndex) {
		return 0, ErrNoShardTarget
	}
	return g.successors[shardIndex].server.ID, nil
}
