package scheduler

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// groupsPerDisk trades the speed of a disk's repair against the number of combinations of failures that lose data (journal/stripe-metadata.md).
	groupsPerDisk    = 16
	encodingsPerDisk = 4
	// blockOverheadDivisor covers the checksums of the blocks and the headers of the records.
	blockOverheadDivisor = 256
)

// placeStripe returns the group, code and size of a new stripe with the disks of its members, or nil.
func (v *volumePlanner) placeStripe() (*metadata.StripeChange, []*disk) {
	code := v.stripes.Code
	if !v.stripes.HasCode() {
		code = v.Stripe.Group.Code // The cluster has shrunk, but garbage must still be reclaimed.
	}
	change := v.newStripeChange(code)
	hasRoom := func(d *disk) bool {
		return d.canTakeMove(change.ShardBytes) && !d.needsReplacement && !d.server.IsInMaintenance() && !v.unidentifiedServers[d.server.ID]
	}
	isIdle := v.admitsShardWrite
	groups := v.listOpenGroups()
	members := v.chooseMembers(code, func(d *disk) bool { return d.groupCount < groupsPerDisk && hasRoom(d) && isIdle(d) })
	hasBusyGroup := false
	for index := 0; members == nil && index < len(groups); index++ {
		if disks := groups[index].disks; groups[index].Code == code && allDisks(disks, hasRoom) {
			if hasBusyGroup = true; allDisks(disks, isIdle) {
				change.Group = groups[index].ID
				return reserveShards(change, disks), disks
			}
		}
	}
	// Once each group has a full disk, only more groups can use the rest. An outage or a move is waited for.
	if members == nil && !hasBusyGroup && !v.getMoveSummary().hasOutage && !slices.ContainsFunc(v.stripes.groups, isMoving) {
		members = v.chooseMembers(code, func(d *disk) bool { return hasRoom(d) && isIdle(d) })
	}
	if members == nil {
		return nil, nil
	}
	for _, d := range members {
		d.groupCount++
	}
	return reserveShards(change, members), members
}

// placeStripeInOwnGroup is placeStripe on the disks of the active stripe. The new stripe is then exposed to the same failures as
// that one, whatever the topology and the maintenance, and frees more space on each disk than it takes. So it may use the headroom.
func (v *volumePlanner) placeStripeInOwnGroup() (*metadata.StripeChange, []*disk) {
	group := v.Stripe.Group
	change, disks := v.newStripeChange(group.Code), v.listMemberDisks(group.Members)
	canTakeShard := func(d *disk) bool {
		hasRoom := d.canTakeMove(change.ShardBytes) || d.encodingCount == 0 && d.freeBytes+v.getReserveBytes(d) > d.pendingCopyBytes+change.ShardBytes
		return hasRoom && d.isAvailable() && !d.needsReplacement && v.admitsShardWrite(d)
	}
	if len(group.ListLearners()) > 0 || !allDisks(disks, canTakeShard) {
		return nil, nil
	}
	change.Group = group.ID
	for _, d := range disks {
		change.Members = append(change.Members, d.overcommit(change.ShardBytes))
	}
	return change, disks
}

// getReserveBytes returns the space that d last reported beyond d.freeBytes, for a shard that replaces one of its own.
func (p *Planner) getReserveBytes(d *disk) uint64 {
	for _, status := range p.state.LastHeartbeat(d.server.ID).GetDisks() {
		if status.Disk == d.ID {
			return status.ReserveBytes
		}
	}
	return 0
}

func (v *volumePlanner) newStripeChange(code codec.Code) *metadata.StripeChange {
	liveBytes := v.getLiveBytes()
	return &metadata.StripeChange{DataCount: uint32(code.DataCount), ShardBytes: (liveBytes+liveBytes/blockOverheadDivisor)/uint64(code.DataCount) + shardOverheadBytes}
}

// reserveShards returns change with its members on disks.
func reserveShards(change *metadata.StripeChange, disks []*disk) *metadata.StripeChange {
	for _, d := range disks {
		change.Members = append(change.Members, d.reserve(change.ShardBytes, d.pendingUploadBytes))
	}
	return change
}

func (p *Planner) admitsShardWrite(d *disk) bool {
	return p.unlimited || d.encodingCount < encodingsPerDisk
}

func isMoving(group metadata.GroupStatus) bool { return len(group.ListLearners()) > 0 }

func allDisks(disks []*disk, holds func(*disk) bool) bool {
	return !slices.ContainsFunc(disks, func(d *disk) bool { return !holds(d) })
}

// openGroup is a group that may take a stripe.
type openGroup struct {
	metadata.GroupStatus
	disks []*disk
	// load is the sum of the utilizations of disks.
	load float64
}

// listOpenGroups returns the groups that are correctly placed and in no move, those on the emptiest disks first. It sets disk.groupCount.
func (p *Planner) listOpenGroups() []openGroup {
	if p.stripes.openGroups != nil {
		return p.stripes.openGroups
	}
	open := make([]openGroup, 0, len(p.stripes.groups))
	for _, group := range p.stripes.groups {
		disks, load := p.listMemberDisks(group.Members), 0.0
		for _, d := range disks {
			d.groupCount++
			load += d.getSettledUtilization()
		}
		if !isMoving(group) && len(p.listMisplacedMembers(group.Code, disks)) == 0 {
			open = append(open, openGroup{group, disks, load})
		}
	}
	slices.SortFunc(open, func(a, b openGroup) int {
		return cmp.Or(cmp.Compare(a.load, b.load), cmp.Compare(a.ShardBytes, b.ShardBytes))
	})
	p.stripes.openGroups = open
	return open
}

// listMisplacedMembers returns the indexes of the fewest disks without which the others are a correct placement.
func (p *Planner) listMisplacedMembers(code codec.Code, disks []*disk) (indexes []int) {
	peers := make([]replicaset.Domains, 0, codec.MaxShardCount)
	for index, d := range disks {
		if p.stripes.Admits(code, d.domains, peers) {
			peers = append(peers, d.domains)
		} else {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// chooseMembers returns the emptiest eligible disks that are a correct placement of code, or nil. Later calls of the round prefer other disks.
func (p *Planner) chooseMembers(code codec.Code, isEligible func(*disk) bool) []*disk {
	if p.stripes.candidates == nil {
		p.stripes.candidates = slices.DeleteFunc(slices.Clone(p.disks), func(d *disk) bool { return !d.isInService() })
		slices.SortFunc(p.stripes.candidates, func(a, b *disk) int { return cmp.Compare(a.getMoveLoad()+a.jitter, b.getMoveLoad()+b.jitter) })
	}
	var members []*disk
	var peers []replicaset.Domains
	for _, d := range p.stripes.candidates {
		if !isEligible(d) || !p.stripes.Admits(code, d.domains, peers) {
			continue
		}
		if members, peers = append(members, d), append(peers, d.domains); len(members) == code.ShardCount() {
			p.stripes.candidates = append(slices.DeleteFunc(p.stripes.candidates, func(d *disk) bool { return slices.Contains(members, d) }), members...)
			// Healthy reads go to the data shards, which would otherwise be on the emptiest disks.
			slices.SortFunc(members, func(a, b *disk) int { return cmp.Compare(a.jitter, b.jitter) })
			return members
		}
	}
	return nil
}
