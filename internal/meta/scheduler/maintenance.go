package scheduler

import (
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// A server in maintenance may stop at any time, since "admin ok-to-stop" has not counted it. So no
// background work may take from the other servers a copy or a shard that the volume needs without it.

// isStaying reports whether the disk is available, and its server has not announced an absence.
func (d *disk) isStaying() bool { return d.isAvailable() && !d.server.IsInMaintenance() }

// wouldLoseQuorumToMaintenance reports whether the end of the move to target would leave no majority of voters outside maintenance.
func (v *volumePlanner) wouldLoseQuorumToMaintenance(target metadata.ReplicaPlacement) bool {
	if !v.getDisk(target).server.IsInMaintenance() || !v.getDisk(*v.FindReplica(target.Replaces)).isStaying() {
		return false
	}
	return !v.ReplicaSet().HasVoterMajority(func(index int) bool {
		replica := v.Replicas[index]
		return replica.ID != target.Replaces && v.isAvailable(index) && v.getDisk(replica).isStaying()
	})
}

// wouldLoseSpareToMaintenance reports whether the promotion of the learner at index would leave no spare shard outside maintenance.
func (g *groupPlanner) wouldLoseSpareToMaintenance(index int) bool {
	if !g.disks[index].server.IsInMaintenance() || !g.disks[g.Members[index].Index].isStaying() {
		return false
	}
	stayingCount := 0
	for shardIndex, successor := range g.successors {
		if g.isComplete(shardIndex) && g.disks[shardIndex].isStaying() && (successor == nil || !successor.server.IsInMaintenance()) {
			stayingCount++
		}
	}
	return stayingCount <= g.Code.DataCount
}

// lacksSpareOutsideMaintenance reports whether a pending stripe of group would have no spare shard without the servers in maintenance.
func (p *Planner) lacksSpareOutsideMaintenance(group *metadata.Group) bool {
	return p.countShardsInMaintenance(group) >= group.Code.ParityCount
}

// countShardsInMaintenance counts the voters of group whose servers are in maintenance.
func (p *Planner) countShardsInMaintenance(group *metadata.Group) (maintenanceCount int) {
	for _, member := range group.ListVoters() {
		if p.getMemberDisk(member).server.IsInMaintenance() {
			maintenanceCount++
		}
	}
	return maintenanceCount
}
