package metadata

import (
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/erasure/codec"
)

func (x *ChangeGroups) wrap() isCommand_Kind { return &Command_ChangeGroups{x} }

// resolveGroup returns the group that request names, or else a new one, if each of its disks has room for a shard.
func (t transition) resolveGroup(request *StripeChange) (*Group, error) {
	code := codec.Code{DataCount: int(request.DataCount), ParityCount: len(request.Members) - int(request.DataCount)}
	if err := code.Check(); err != nil {
		return nil, newInvalidError("%v", err)
	}
	group := &Group{ID: t.groups.lastID + 1, Epoch: 1, Code: code, Members: make([]ShardMember, 0, len(request.Members))}
	for index, target := range request.Members {
		if err := t.appendMember(group, uint32(index), target, request.ShardBytes); err != nil {
			return nil, err
		}
	}
	if request.Group == 0 {
		return group, nil
	}
	// A group in a move takes no stripe, which its learner could lack.
	existing := t.groups.get(request.Group)
	if existing == nil || existing.Code != code || !slices.EqualFunc(existing.Members, group.Members, func(a, b ShardMember) bool { return a.Disk == b.Disk }) {
		return nil, fmt.Errorf("%w: group %d has other members", ErrConflict, request.Group)
	}
	return existing, nil
}

// appendMember places a member at target, if sizeBytes fit there.
func (t transition) appendMember(group *Group, shardIndex uint32, target *Placement, sizeBytes uint64) error {
	if err := t.checkDisk(target); err != nil {
		return err
	}
	if group.HasDisk(target.Disk) {
		return newInvalidError("disk %016x is already a member of group %d", target.Disk, group.ID)
	}
	if err := t.checkSpace(target, sizeBytes); err != nil {
		return err
	}
	group.Members = append(group.Members, ShardMember{Index: shardIndex, Server: target.Server, Disk: target.Disk, Slot: t.slot})
	return nil
}

func (t transition) changeGroups(command *ChangeGroups) []error {
	results := make([]error, len(command.Changes))
	mayStartMoves := command.ExpectedStartedMoveCount == t.startedMoveCount.Load()
	var startedCount uint64
	for index, change := range command.Changes {
		isMove := change.Action == GroupChange_ADD_LEARNER
		if isMove && !mayStartMoves {
			results[index] = ErrConflict
		} else if results[index] = t.changeGroup(change); isMove && results[index] == nil {
			startedCount++
		}
	}
	t.startedMoveCount.Add(startedCount)
	return results
}

func (t transition) changeGroup(change *GroupChange) error {
	previous := t.groups.get(change.Group)
	if previous == nil || previous.Epoch != change.Epoch {
		return ErrConflict
	}
	learner := previous.FindLearner(change.Index)
	if int(change.Index) >= previous.Code.ShardCount() || (learner == nil) != (change.Action == GroupChange_ADD_LEARNER) {
		return newInvalidError("%v does not apply to member %d of group %d", change.Action, change.Index, previous.ID)
	}
	group := previous.cloneNextEpoch()
	switch change.Action {
	case GroupChange_ADD_LEARNER:
		if err := t.appendMember(group, change.Index, change.Target, t.groups.entries[group.ID].shardBytes); err != nil {
			return err
		}
	case GroupChange_PROMOTE_LEARNER, GroupChange_REMOVE_LEARNER:
		group.Members = slices.DeleteFunc(group.Members, func(member ShardMember) bool { return member == *learner })
		if change.Action == GroupChange_PROMOTE_LEARNER {
			group.Members[change.Index] = *learner
		}
	default:
		return t.state.refuseUnknown(fmt.Sprintf("group action %d", change.Action))
	}
	t.publishGroup(group)
	return nil
}

func (g *Group) cloneNextEpoch() *Group {
	next := *g
	next.Epoch++
	next.Members = slices.Clone(g.Members)
	return &next
}

// publishGroup gives each volume of group a new epoch, which carries the members to its replicas.
func (t transition) publishGroup(group *Group) {
	for _, id := range slices.Clone(t.groups.entries[group.ID].volumes) {
		previous := t.volumes.get(id).ordered.Load()
		volume := previous.cloneNextEpoch()
		for _, stripe := range []**Stripe{&volume.Stripe, &volume.PendingStripe} {
			if *stripe != nil && (*stripe).Group.ID == group.ID {
				*stripe = new(**stripe)
				(*stripe).Group = group
			}
		}
		t.publishVolume(previous, volume)
	}
}

// updateGroups is updateVolumes for the members on the server source.
func (t transition) updateGroups(source, target uint32, isAcquired func(disk uint64) bool, isRelocated bool) {
	for _, id := range slices.Clone(t.groups.byServer[source]) {
		group, isChanged := t.groups.get(id).cloneNextEpoch(), isRelocated
		for index := range group.Members {
			if member := &group.Members[index]; member.Server == source && source != target && isAcquired(member.Disk) {
				member.Server, isChanged = target, true
			}
		}
		if isChanged {
			t.publishGroup(group)
		}
	}
}

// accountShards is updateDiskUsage for the shards of volume that other lacks. sign is as in DiskUsage.account.
func (t transition) accountShards(volume, other *Volume, sign int) {
	for index, stripe := range volume.listStripes() {
		otherStripe := other.listStripes()[index]
		if stripe == otherStripe {
			continue
		}
		for _, member := range stripe.getMembers() {
			isKept := otherStripe != nil && otherStripe.ShardBytes == stripe.ShardBytes && slices.Contains(otherStripe.getMembers(), member)
			if server := t.getServer(member.Server); !isKept || server.GroupSlot != t.slot {
				server = server.clone()
				server.GroupSlot = t.slot
				if !isKept {
					server.FindDisk(member.Disk).accountShard(stripe, sign)
					t.forgetUnusedDisks(server)
				}
				t.storeServer(server)
			}
		}
	}
}

func (u *DiskUsage) accountShard(stripe *Stripe, sign int) {
	u.ReservedBytes += uint64(sign) * stripe.ShardBytes
	u.ShardCount += sign
}
