package metadata

import (
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// maxGroupPageBytes keeps a page of ListShardGroups far below the size of a message.
const maxGroupPageBytes = 1 << 20

// GroupStatus is a group with a summary of its active and pending stripes.
type GroupStatus struct {
	*Group
	VolumeCount int
	// ShardBytes is the size of each member.
	ShardBytes uint64
	// Slot is at least the last one that changed the group or a stripe of it.
	Slot uint64
}

// ListGroups returns all groups in id order.
func (s *State) ListGroups() []GroupStatus {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	return c.resolveGroups(slices.Sorted(maps.Keys(c.groups.entries)))
}

// ListServerGroups returns, in id order, the groups in which server has a member.
func (s *State) ListServerGroups(server uint32) []GroupStatus {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	return c.resolveGroups(c.groups.byServer[server])
}

// GetGroupStatus returns false if there is no group with id.
func (s *State) GetGroupStatus(id uint32) (GroupStatus, bool) {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	if entry := c.groups.entries[id]; entry != nil {
		return entry.getStatus(), true
	}
	return GroupStatus{}, false
}

func (c *contents) resolveGroups(ids []uint32) []GroupStatus {
	groups := make([]GroupStatus, len(ids))
	for index, id := range ids {
		groups[index] = c.groups.entries[id].getStatus()
	}
	return groups
}

func (e *groupEntry) getStatus() GroupStatus {
	return GroupStatus{Group: e.group, VolumeCount: len(e.volumes), ShardBytes: e.shardBytes, Slot: e.slot}
}

// ListGroupVolumes returns, in id order, the volumes that have an active or a pending stripe in a group.
func (s *State) ListGroupVolumes(group uint32) []*Volume {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	if entry := c.groups.entries[group]; entry != nil {
		return c.resolveVolumes(entry.volumes)
	}
	return nil
}

// ListShardGroups returns the response to request, once its MinIndex is applied.
func (s *State) ListShardGroups(request *protocol.ListShardGroupsRequest) *protocol.ListShardGroupsResponse {
	response, size := &protocol.ListShardGroupsResponse{Index: s.Index()}, 0
	for _, group := range s.ListServerGroups(request.Server) {
		if group.ID <= request.AfterGroup {
			continue
		}
		if response.More = size >= maxGroupPageBytes; response.More {
			break
		}
		encoded := &protocol.ShardGroup{Id: group.ID, IsUnchanged: request.KnownIndex != 0 && group.Slot <= request.KnownIndex}
		if !encoded.IsUnchanged {
			encoded.DataCount, encoded.ParityCount = uint32(group.Code.DataCount), uint32(group.Code.ParityCount)
			encoded.Members, encoded.Stripes = s.encodeMembers(group.Group), s.encodeGroupStripes(group.ID)
		}
		response.Groups, size = append(response.Groups, encoded), size+encoded.SizeVT()
	}
	return response
}

func (s *State) encodeGroupStripes(group uint32) (stripes []*protocol.GroupStripe) {
	for _, volume := range s.ListGroupVolumes(group) {
		for _, stripe := range volume.listStripes() {
			if stripe != nil && stripe.Group.ID == group {
				stripes = append(stripes, &protocol.GroupStripe{
					Volume: volume.ID, Id: stripe.ID[:], Number: stripe.Number, DescriptorDigest: stripe.getDigest(), ShardBytes: stripe.ShardBytes,
				})
			}
		}
	}
	return stripes
}

// getDigest returns nil for a pending stripe.
func (s *Stripe) getDigest() []byte {
	if s.EncoderReplica != 0 {
		return nil
	}
	return s.DescriptorDigest[:]
}

// encodeStripe returns nil if stripe is nil.
func (s *State) encodeStripe(stripe *Stripe) *protocol.Stripe {
	if stripe == nil {
		return nil
	}
	return &protocol.Stripe{
		Id: stripe.ID[:], Number: stripe.Number, Group: stripe.Group.ID, Members: s.encodeMembers(stripe.Group),
		DataCount: uint32(stripe.Group.Code.DataCount), ParityCount: uint32(stripe.Group.Code.ParityCount),
		DescriptorDigest: stripe.getDigest(), ShardBytes: stripe.ShardBytes, EncoderReplica: stripe.EncoderReplica, VerifierReplica: stripe.VerifierReplica,
		Slot: stripe.Slot, IsRetiring: stripe.IsRetiring, TimeUnix: stripe.TimeUnix,
	}
}

func (s *State) encodeMembers(group *Group) []*protocol.ShardMember {
	values, members := make([]protocol.ShardMember, len(group.Members)), make([]*protocol.ShardMember, len(group.Members))
	for index, member := range group.Members {
		values[index] = protocol.ShardMember{
			Index: member.Index, Server: member.Server, Disk: member.Disk, Address: s.Server(member.Server).Location.Address,
			IsLearner: index >= group.Code.ShardCount(),
		}
		members[index] = &values[index]
	}
	return members
}

// MemberReport is what the newest heartbeat of a server says about one member. It is current only while the server is reachable.
type MemberReport struct {
	// index is 0 unless the current process has compared the member, on a working disk, with the log up to that index.
	index      uint64
	incomplete *protocol.IncompleteMember
}

// GetMemberReport returns the report about a member of group. It does not allocate.
func (s *State) GetMemberReport(group uint32, member ShardMember) MemberReport {
	server, heartbeat := s.Server(member.Server), s.LastHeartbeat(member.Server)
	report := heartbeat.GetShardReport()
	if !server.HasDisk(member.Disk) || heartbeat.GetRegistration() != server.Registration || report == nil || report.Index < member.Slot {
		return MemberReport{}
	}
	for _, incomplete := range report.IncompleteMembers {
		if incomplete.Group == group && incomplete.Disk == member.Disk {
			return MemberReport{report.Index, incomplete}
		}
	}
	return MemberReport{index: report.Index}
}

// IsKnown reports whether the server has compared the member with the stripes that were activated up to slot.
func (r MemberReport) IsKnown(slot uint64) bool { return r.index != 0 && r.index >= slot }

// CountMissingShards returns the number of shards that the member is known to lack.
func (r MemberReport) CountMissingShards() int { return int(r.incomplete.GetMissingCount()) }

// MayLackShard reports whether the member has reported that it lacks the shard of volume, or too many to name.
func (r MemberReport) MayLackShard(volume uint32) bool {
	return r.incomplete != nil && (len(r.incomplete.Volumes) == 0 || slices.Contains(r.incomplete.Volumes, volume))
}

// HasShard reports whether the member has reported an intact shard of the active stripe of volume.
func (r MemberReport) HasShard(volume *Volume) bool {
	return r.IsKnown(volume.Stripe.Slot) && !r.MayLackShard(volume.ID)
}

// GetGroupSlot returns protocol.HeartbeatResponse.GroupSlot. It is not 0 for a server with shards, even after a rebuild.
func (s *State) GetGroupSlot(serverID uint32) uint64 {
	server := s.Server(serverID)
	if server == nil {
		return 0
	}
	if slices.ContainsFunc(server.Disks, func(disk Disk) bool { return disk.ShardCount > 0 }) {
		return max(server.GroupSlot, 1)
	}
	return server.GroupSlot
}
