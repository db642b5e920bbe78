package scheduler

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The retirement of a stripe returns its volume to full replicas. It cannot be canceled, and it prevents another encoding until it ends.

// planRetirement reports whether it has retired the active stripe.
func (v *volumePlanner) planRetirement() (isRetired bool) {
	var coolingStart time.Time
	switch now := v.stripes.now; {
	case v.settings.RepairPaused:
		return false // No replica would be copied, and the cause may end before the pause does.
	case v.needsFullReplicas():
		coolingStart = now
	case v.LiveCount == 0 || v.isStripeLost() || v.settings.EncodingPaused:
		return false
	case v.isPopular(2) && v.admitsRetirement():
		coolingStart = now
	case v.isStripeConfined() && v.admitsRetirement():
		coolingStart = now.Add(-v.config.EncodeAfter) // The volume is encoded as soon as the topology has a code again.
	default:
		return false
	}
	if v.isPopular(2) {
		coolingStart = v.stripes.now.Add(max(minPopularReplicaTime-v.config.EncodeAfter, 0))
	}
	v.stripes.addRetirement(v.VolumeStatus)
	v.addStripeChange(metadata.VolumeChange_RETIRE_STRIPE, &metadata.StripeChange{TimeUnix: coolingStart.Unix()})
	return true
}

func (s *stripeView) addRetirement(status metadata.VolumeStatus) {
	s.retiringCount++
	s.retiringBytes += GetStripeLiveBytes(status)
}

// needsFullReplicas reports whether the active stripe cannot regain all its shards, or has only deleted files in a volume that must not be dropped.
func (v *volumePlanner) needsFullReplicas() bool {
	if v.LiveCount == 0 {
		return v.HasFinalFiles() && !v.settings.CompactionPaused
	}
	if v.isStripeLost() {
		return v.CountIndexReplicas() < len(v.Replicas) // Only a full replica still has the files.
	}
	// The count of hosts alone proves nothing: it is 2 while the servers of one machine have not all reported its id.
	group := v.Stripe.Group
	return v.countWorkingHosts() < group.Code.ShardCount() && !allDisks(v.listMemberDisks(group.ListVoters()), v.isExpectedToWork)
}

// isStripeConfined reports whether the active stripe would not survive the loss of one failure domain, or has more shards
// than the cluster has hosts, and no move or encoding can change that.
func (v *volumePlanner) isStripeConfined() bool {
	group := v.Stripe.Group
	if v.stripes.HasCode() || v.stripes.CanSpread(group.Code) {
		return false
	}
	if assessSpread(v.stripes.Layout, group.Code, v.listMemberDisks(group.ListVoters())).IsConcentrated {
		return true
	}
	if v.countWorkingHosts() >= group.Code.ShardCount() {
		return false
	}
	v.revisitAfter(v.getBackgroundDelay())
	return !slices.ContainsFunc(v.disks, v.mayChangeHost)
}

// mayChangeHost reports whether the next heartbeat of the disk's server may merge its host with another.
func (p *Planner) mayChangeHost(d *disk) bool {
	return d.isInService() && (d.health != Reachable || p.unidentifiedServers[d.server.ID])
}

// admitsRetirement reports whether an optional retirement may start. Few run at a time, so a transient topology retires few stripes.
func (v *volumePlanner) admitsRetirement() bool {
	if v.stripes.retiringCount < v.stripes.getJobLimit() && v.hasRoomForFullReplicas() {
		return true
	}
	v.revisitAfter(v.getBackgroundDelay())
	return false
}

// hasRoomForFullReplicas reports whether three reachable disks can take the volume, so that it survives the loss of a domain, and keep space for uploads.
// A retirement chooses its disks one move at a time, so each disk must have room for the running ones too.
func (v *volumePlanner) hasRoomForFullReplicas() bool {
	sizeBytes := v.getReplicaSize(false) + v.stripes.retiringBytes
	disks := v.extendCopyset(nil, func(d *disk) bool {
		return d.canTakeMove(sizeBytes) && d.staysBelowFallbackUtilization(sizeBytes) && !v.unidentifiedServers[d.server.ID]
	})
	return len(disks) == replicaset.VoterCount && slices.ContainsFunc(disks, func(d *disk) bool {
		return d.domains.Numbers[v.stripes.DomainLevel] != disks[0].domains.Numbers[v.stripes.DomainLevel]
	})
}

// isReturningToFullReplica reports whether a move of source replaces an index replica of a retiring stripe.
func (v *volumePlanner) isReturningToFullReplica(source metadata.ReplicaPlacement) bool {
	return source.IsIndex && v.Stripe != nil && v.Stripe.IsRetiring
}

// lacksSeparateTarget reports whether no disk has room for a replica in a correct placement beside peers, as when the source is the only server
// of its rack. A server has one replica of a volume, so the full replica is then created in any domain, and moves back as a misplaced one.
func (v *volumePlanner) lacksSeparateTarget(peers []*disk) bool {
	return !slices.ContainsFunc(v.disks, func(d *disk) bool {
		return !d.isEvacuated() && v.hasRoomOn(d) && !d.sharesDomain(peers, v.level) && !v.isConfined(d, peers)
	})
}
