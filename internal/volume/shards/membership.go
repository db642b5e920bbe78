package shards

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// membership is the shards that a listing of the server's groups puts on its disks. It is immutable.
type membership struct {
	recoveryCount uint32
	members       []member
	shardsByDisk  map[uint64]map[shard.ID]assignedShard
}

type member struct {
	group  uint32
	disk   uint64
	shards []shard.ID
}

type assignedShard struct {
	volume uint32
	// digest is empty while the stripe is pending.
	digest []byte
}

// isMissing reports whether an active stripe lacks its shard. stored is the zero value for one that the disk lacks.
func (a assignedShard) isMissing(stored storedShard) bool {
	return len(a.digest) > 0 && !stored.isIntact(a.digest)
}

// ApplyShardGroups implements metaclient.ShardInventory.
func (s *Service) ApplyShardGroups(groups []*protocol.ShardGroup) {
	next := &membership{recoveryCount: s.config.Witness.GetRecoveryCount(), shardsByDisk: map[uint64]map[shard.ID]assignedShard{}}
	for _, group := range groups {
		for _, placed := range group.GetMembers() {
			if placed.Server == s.session.ServerID() {
				next.addMember(group, placed)
			}
		}
	}
	s.membership.Store(next)
	for _, d := range s.listDisks() {
		d.wakeRebuilds.Notify()
		d.wakeErasure.Notify()
	}
}

func (m *membership) addMember(group *protocol.ShardGroup, placed *protocol.ShardMember) {
	if m.shardsByDisk[placed.Disk] == nil {
		m.shardsByDisk[placed.Disk] = map[shard.ID]assignedShard{}
	}
	added := member{group: group.Id, disk: placed.Disk}
	for _, listed := range group.Stripes {
		id := shard.ID{Index: int(placed.Index)}
		copy(id.Stripe[:], listed.Id)
		m.shardsByDisk[placed.Disk][id], added.shards = assignedShard{listed.Volume, listed.DescriptorDigest}, append(added.shards, id)
	}
	m.members = append(m.members, added)
}

// ListIncompleteMembers implements metaclient.ShardInventory.
func (s *Service) ListIncompleteMembers() (incomplete []*protocol.IncompleteMember, isKnown bool) {
	current := s.membership.Load()
	for _, placed := range current.members {
		d := s.findDisk(placed.disk)
		isUsable := d != nil && s.manager.IsDiskUsable(d.Disk)
		if isUsable && !d.isLoaded.Load() { // After a restart of many servers, every stripe would seem lost.
			return nil, false
		}
		var volumes []uint32
		for _, id := range placed.shards {
			var stored storedShard
			if isUsable {
				stored, _ = d.getShard(id)
			}
			if assigned := current.shardsByDisk[placed.disk][id]; assigned.isMissing(stored) {
				volumes = append(volumes, assigned.volume)
			}
		}
		if len(volumes) == 0 {
			continue
		}
		report := &protocol.IncompleteMember{Group: placed.group, Disk: placed.disk, MissingCount: uint32(len(volumes))}
		if slices.Sort(volumes); len(volumes) <= protocol.MaxReportedShardCount {
			report.Volumes = volumes
		}
		incomplete = append(incomplete, report)
	}
	return incomplete, true
}

// getAssignedShards returns a map that the caller must not modify.
func (s *Service) getAssignedShards(d *disk) map[shard.ID]assignedShard {
	return s.membership.Load().shardsByDisk[d.ID()]
}
