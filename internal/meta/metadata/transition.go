package metadata

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// transition changes ordered state at one slot.
type transition struct {
	*contents
	state *State
	slot  uint64
	// registrant, unless nil, is the state before the command of the server that it registers.
	registrant *Server
}

// publishVolume replaces previous by current, either of which may be nil, and
// updates everything that is derived from volumes.
func (t transition) publishVolume(previous, current *Volume) {
	var id uint32
	if previous != nil {
		id = previous.ID
		t.volumeCounts[previous.State].Add(-1)
	}
	if current != nil {
		id = current.ID
		t.volumeCounts[current.State].Add(1)
	}
	t.recordMembershipChange(previous, current)
	t.storeVolume(id, current)
	if id >= t.nextVolume.Load() {
		t.nextVolume.Store(id + 1)
	}
	if slices.ContainsFunc(previous.getReplicas(), func(replica ReplicaPlacement) bool { return current == nil || current.FindReplica(replica.ID) == nil }) {
		t.state.retirementVersion.Add(1)
	}
	t.updateDiskUsage(previous, current)
	t.updateIndexes(id, previous, current)
	for _, observer := range t.state.observers {
		if observer.VolumeChanged != nil {
			observer.VolumeChanged(t.slot, previous, current)
		}
	}
}

func (v *Volume) getReplicas() []ReplicaPlacement {
	if v == nil {
		return nil
	}
	return v.Replicas
}

func (t transition) updateDiskUsage(previous, current *Volume) {
	// Additions come first, so that a missing disk is forgotten only when it is empty.
	t.accountShards(current, previous, 1)
	for _, replica := range current.getReplicas() {
		if !slices.Contains(previous.getReplicas(), replica) {
			t.accountReplica(current.ID, replica, 1)
		}
	}
	for _, replica := range previous.getReplicas() {
		if !slices.Contains(current.getReplicas(), replica) {
			t.accountReplica(previous.ID, replica, -1)
		}
	}
	t.accountShards(previous, current, -1)
}

func (t transition) accountReplica(volume uint32, replica ReplicaPlacement, sign int) {
	server := t.getServer(replica.Server).clone()
	server.FindDisk(replica.Disk).account(volume, replica, sign)
	t.forgetUnusedDisks(server)
	t.storeServer(server)
}

// account adds a replica if sign is 1, and subtracts it if sign is -1.
func (u *DiskUsage) account(volume uint32, replica ReplicaPlacement, sign int) {
	u.ReservedBytes += uint64(sign) * replica.ReservedBytes
	u.ReplicaCount += sign
	u.replicaDigest ^= protocol.HashReplica(volume, replica.ID)
}

func (t transition) updateIndexes(id uint32, previous, current *Volume) {
	t.indexMutex.Lock()
	defer t.indexMutex.Unlock()
	t.writable = t.writable.update(id, current != nil && current.State == Writable)
	t.indexClass(cmp.Or(current, previous), current != nil && current.State == Writable)
	t.indexPart(cmp.Or(current, previous), current != nil)
	t.unsettled.update(previous, false)
	t.unsettled.update(current, true)
	t.busy = t.busy.update(id, current != nil && current.isBusy())
	t.groups.update(t.slot, id, previous, current)
	for _, replica := range previous.getReplicas() {
		if !slices.ContainsFunc(current.getReplicas(), func(other ReplicaPlacement) bool { return other.Server == replica.Server }) {
			t.serverVolumes[replica.Server] = t.serverVolumes[replica.Server].update(id, false)
		}
	}
	for _, replica := range current.getReplicas() {
		t.serverVolumes[replica.Server] = t.serverVolumes[replica.Server].update(id, true)
	}
}

func (t transition) publishServer(server *Server) {
	t.storeServer(server)
	for _, observer := range t.state.observers {
		if observer.ServerChanged != nil {
			observer.ServerChanged(t.slot, server)
		}
	}
}

func (t transition) configureCluster(command *ConfigureCluster) {
	settings := *t.settings.Load()
	if command.CompactionPaused != nil {
		settings.CompactionPaused = *command.CompactionPaused
	}
	if command.RepairPaused != nil {
		settings.RepairPaused = *command.RepairPaused
	}
	if command.Rebalancing != nil {
		settings.Rebalancing = *command.Rebalancing
	}
	if command.EncodingPaused != nil {
		settings.EncodingPaused = *command.EncodingPaused
	}
	t.settings.Store(&settings)
	if command.DeclaresLoss {
		t.declareLoss()
	}
	if command.FirstUnusedVolume != 0 {
		t.releaseSkippedVolumes(command.FirstUnusedVolume)
	}
}

// withdraw schedules the completion of a change, for when no command that was
// validated before it can still get a slot.
func (t transition) withdraw(kind Withdrawal_Kind, volume, replica uint32) {
	t.withdrawals = append(t.withdrawals,
		&Withdrawal{Kind: kind, FinalSlot: t.slot + t.state.window, Volume: volume, Replica: replica})
}

func (t transition) finalize(withdrawal *Withdrawal) {
	entry := t.touchVolume(withdrawal.Volume, allParts)
	switch withdrawal.Kind {
	case Withdrawal_SEAL:
		previous := entry.ordered.Load()
		sealed := previous.cloneNextEpoch()
		sealed.State = Sealed
		t.publishVolume(previous, sealed)
	case Withdrawal_REMOVE_REPLICA:
		entry.mutex.Lock()
		if position, found := entry.searchReplica(withdrawal.Replica); found {
			entry.replicas = slices.Delete(entry.replicas, position, position+1)
		}
		entry.mutex.Unlock()
	case Withdrawal_DROP:
		// The entry itself is left intact for readers and snapshots that still refer to it.
		t.volumes.delete(entry.id)
		t.dirtyVolumes[entry.dirtyIndex].discarded = true
		t.liveFileCount.Add(-int64(entry.liveCount))
	}
}
