package scheduler

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/stripeplan"
)

// stripeView is what one round knows of the groups and of the running encodings.
type stripeView struct {
	stripeplan.Topology
	// now is by the clocks of a majority. While it is zero, no encoding starts or times out.
	now    time.Time
	groups []metadata.GroupStatus
	// workingHostCount includes the hosts that are expected to return. It is the cache of countWorkingHosts.
	workingHostCount int
	// openGroups is the cache of listOpenGroups.
	openGroups []openGroup
	// candidates has the disks in the order in which chooseMembers tries them.
	candidates []*disk
	// underfilledDisks is the cache of listUnderfilledDisks.
	underfilledDisks []*disk
	// pendingCount counts the pending stripes, and the two sets have the servers of their encoders and verifiers.
	pendingCount        int
	encoders, verifiers map[uint32]bool
	serverCount         int
	retiringCount       int
	// retiringBytes is the size of one full replica of each retiring volume.
	retiringBytes uint64
	// coolingCount counts the volumes of this round that need a START_COOLING.
	coolingCount int
}

// getJobLimit returns how many encodings may run at a time, and how many optional retirements.
func (s *stripeView) getJobLimit() int {
	return max(minEncodingLimit, s.serverCount/serversPerEncoding)
}

// SetTime must precede the planning of encodings.
func (p *Planner) SetTime(now time.Time) { p.stripes.now = now }

// GetLayout returns the code and the failure domains of new stripes on servers.
func GetLayout(state *metadata.State, servers []*metadata.Server) stripeplan.Layout {
	return newTopology(listDisks(state, servers)).Layout
}

// newTopology counts dead servers, so that an outage does not change the code.
func newTopology(disks []*disk) stripeplan.Topology {
	return stripeplan.NewTopology(listDomains(disks, (*disk).isInService))
}

func (p *Planner) addGroups() {
	view := &p.stripes
	view.Topology = newTopology(p.disks)
	view.groups, view.encoders, view.verifiers = p.state.ListGroups(), map[uint32]bool{}, map[uint32]bool{}
	view.serverCount = len(p.state.Servers())
	for _, group := range view.groups {
		for _, learner := range group.ListLearners() {
			pendingBytes := group.ShardBytes
			if report := p.state.GetMemberReport(group.ID, learner); report.IsKnown(learner.Slot) {
				pendingBytes = group.ShardBytes / uint64(group.VolumeCount) * uint64(min(report.CountMissingShards(), group.VolumeCount))
			}
			p.addMemberMove(group, learner.Index, p.getMemberDisk(learner), pendingBytes)
		}
	}
}

func (p *Planner) addMemberMove(group metadata.GroupStatus, shardIndex uint32, target *disk, pendingBytes uint64) {
	p.moveCount++
	target.arrivals.add(group.ShardBytes)
	target.pendingCopyBytes += pendingBytes
	source := p.getMemberDisk(group.Members[shardIndex])
	source.departures.add(group.ShardBytes)
	if !source.isAvailable() {
		for _, member := range group.ListVoters() {
			p.getMemberDisk(member).reads.add(group.ShardBytes)
		}
	}
}

// addEncoding charges a pending stripe of volume to its servers and disks.
func (p *Planner) addEncoding(volume *metadata.Volume, encoder, verifier uint32, members []*disk, shardBytes uint64) {
	p.stripes.pendingCount++
	if replica := volume.FindReplica(encoder); replica != nil {
		p.stripes.encoders[replica.Server] = true
	}
	if replica := volume.FindReplica(verifier); replica != nil {
		p.stripes.verifiers[replica.Server] = true
	}
	for _, d := range members {
		d.encodingCount++
		d.pendingCopyBytes += shardBytes
	}
}

func (p *Planner) getMemberDisk(member metadata.ShardMember) *disk {
	return p.getDisk(metadata.ReplicaPlacement{Disk: member.Disk})
}

func (p *Planner) listMemberDisks(members []metadata.ShardMember) []*disk {
	disks := make([]*disk, len(members))
	for index, member := range members {
		disks[index] = p.getMemberDisk(member)
	}
	return disks
}

// listDomains returns those of the disks for which isIncluded holds.
func listDomains(disks []*disk, isIncluded func(*disk) bool) []replicaset.Domains {
	domains := make([]replicaset.Domains, 0, len(disks))
	for _, d := range disks {
		if isIncluded(d) {
			domains = append(domains, d.domains)
		}
	}
	return domains
}

// isExpectedToWork reports whether d stays in service, and is reachable or expected to return.
func (p *Planner) isExpectedToWork(d *disk) bool {
	return !d.needsReplacement || d.isRepairDeferred() || p.isSilenceTolerated(d)
}

func (p *Planner) countWorkingHosts() int {
	if p.stripes.workingHostCount == 0 {
		p.stripes.workingHostCount = p.stripes.CountHosts(listDomains(p.disks, p.isExpectedToWork))
	}
	return p.stripes.workingHostCount
}

// getStripeState is for the decisions that erase a replica, so it counts only shards that are known to be intact and reachable, outside maintenance.
func (v *volumePlanner) getStripeState() replicaset.StripeState {
	return v.getStripeStateOn((*disk).isStaying)
}

// getStripeStateOn counts the shards that are known to be intact on the included disks.
func (v *volumePlanner) getStripeStateOn(isIncluded func(*disk) bool) replicaset.StripeState {
	if v.Stripe == nil {
		return replicaset.StripeUnreadable
	}
	group, intactCount := v.Stripe.Group, 0
	for _, member := range group.ListVoters() {
		if d := v.getMemberDisk(member); isIncluded(d) && !d.IsHealthEstimated && v.state.GetMemberReport(group.ID, member).HasShard(v.Volume) {
			intactCount++
		}
	}
	return replicaset.GetStripeState(intactCount, group.Code.DataCount, group.Code.ShardCount())
}

// UsesStripes reports whether the cluster has encoded volumes, or could encode one.
func (p *Planner) UsesStripes() bool { return p.stripes.HasCode() || len(p.stripes.groups) > 0 }

// RecordStartedMoves lets NewCommand follow a command of this round that has started moveCount moves.
func (p *Planner) RecordStartedMoves(moveCount uint64) { p.startedMoveCount += moveCount }
