package metadata

import "slices"

// groupIndex has the groups that the volumes refer to. contents.indexMutex guards it, so
// the goroutine that applies commands may read it without a lock.
type groupIndex struct {
	entries  map[uint32]*groupEntry
	byServer map[uint32]idSet
	// lastID is the highest id that a group ever had.
	lastID uint32
	// dirty has the groups that changed since the last capture; nil for a removed one.
	dirty map[uint32]*Group
}

type groupEntry struct {
	group *Group
	// volumes have an active or a pending stripe in the group. shardBytes is the size of those on each member.
	volumes    idSet
	shardBytes uint64
	// slot is at least the last one that changed the group or a stripe of it.
	slot uint64
}

func newGroupIndex() groupIndex {
	return groupIndex{entries: make(map[uint32]*groupEntry), byServer: make(map[uint32]idSet), dirty: make(map[uint32]*Group)}
}

// get returns nil if there is no group with id.
func (x *groupIndex) get(id uint32) *Group {
	if entry := x.entries[id]; entry != nil {
		return entry.group
	}
	return nil
}

// update follows a change of the volume with id at slot. previous or current may be nil.
func (x *groupIndex) update(slot uint64, id uint32, previous, current *Volume) {
	if previous.listStripes() == current.listStripes() {
		return
	}
	currentStripes := current.listStripes()
	for _, stripe := range currentStripes {
		if stripe != nil {
			x.addStripe(id, stripe).slot = slot
		}
	}
	for _, stripe := range previous.listStripes() {
		if stripe == nil {
			continue
		}
		entry := x.entries[stripe.Group.ID]
		entry.slot, entry.shardBytes = slot, entry.shardBytes-stripe.ShardBytes
		entry.volumes = entry.volumes.update(id, slices.ContainsFunc(currentStripes[:], func(kept *Stripe) bool { return kept != nil && kept.Group.ID == stripe.Group.ID }))
	}
	for _, stripe := range previous.listStripes() {
		if stripe != nil && x.entries[stripe.Group.ID] != nil && len(x.entries[stripe.Group.ID].volumes) == 0 {
			x.indexMembers(x.get(stripe.Group.ID), false)
			delete(x.entries, stripe.Group.ID)
			x.dirty[stripe.Group.ID] = nil
		}
	}
}

func (x *groupIndex) addStripe(volume uint32, stripe *Stripe) *groupEntry {
	if x.get(stripe.Group.ID) != stripe.Group {
		x.setGroup(stripe.Group)
		x.dirty[stripe.Group.ID] = stripe.Group
	}
	entry := x.entries[stripe.Group.ID]
	entry.volumes, entry.shardBytes = entry.volumes.update(volume, true), entry.shardBytes+stripe.ShardBytes
	return entry
}

func (x *groupIndex) setGroup(group *Group) {
	if previous := x.get(group.ID); previous != nil {
		x.indexMembers(previous, false)
	} else {
		x.entries[group.ID] = new(groupEntry)
	}
	x.entries[group.ID].group, x.lastID = group, max(x.lastID, group.ID)
	x.indexMembers(group, true)
}

func (x *groupIndex) indexMembers(group *Group, isMember bool) {
	for _, member := range group.Members {
		x.byServer[member.Server] = x.byServer[member.Server].update(group.ID, isMember)
	}
}
