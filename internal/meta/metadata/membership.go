package metadata

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// The replicas of a volume serve reads without the log if none of them knows of a delete. So a delete is
// committed only for a coordinator that every such read asks; see docs/outage-reads.md.

func (x *SettleMembership) wrap() isCommand_Kind { return &Command_SettleMembership{x} }

var errNoCoordinator = errors.New("the request names no replica as its coordinator; upgrade the volume server")

// CheckDeleteCoordinator returns nil if a delete in a volume that passes CheckDelete may be added to DeleteFiles.
// Like the checks of validate.go, it belongs in replog.Proposal.Validate. coordinator may be nil.
func (s *State) CheckDeleteCoordinator(volumeID uint32, coordinator *protocol.DeleteCoordinator) error {
	volume := s.Volume(volumeID)
	if volume == nil || !volume.permitsPeerReads() || s.ClusterVersion() < version.Cluster4 {
		return nil
	}
	if coordinator == nil && volume.IsBeingRestored() {
		return nil // A restore records the tombstones of files that it never uploads, so no replica can serve them.
	}
	if coordinator.GetReplica() == 0 {
		return errNoCoordinator
	}
	if err := s.CheckToken(volumeID, coordinator.Replica, coordinator.Token); err != nil {
		return fmt.Errorf("replica %d of volume %d: %w", coordinator.Replica, volumeID, err)
	}
	former := volume.Membership.GetFormerAddresses()
	if !replicaset.CanCoordinateDelete(former, s.Server(volume.FindReplica(coordinator.Replica).Server).Location.Address) {
		return fmt.Errorf("the replicas of volume %d have changed, and none of its former servers has confirmed that, so they may still serve its files; "+
			"start or reconnect one of them, or if their processes have ended, run %s %s", volumeID, protocol.ConfirmStoppedCommand, strings.Join(former, " "))
	}
	return nil
}

// permitsPeerReads is true wherever protocol.Volume.PermitsPeerReads is. It never changes.
func (v *Volume) permitsPeerReads() bool {
	return v.Import == nil && v.Class.TTLSeconds == 0 && !v.Class.IsPrivate
}

// PermitsPeerReads reports whether every delete that can still be committed has passed CheckDeleteCoordinator.
// It must not run concurrently with the application of a command.
func (s *State) PermitsPeerReads() bool {
	c := s.current.Load()
	return c.version.Get() >= version.Cluster4 &&
		!slices.ContainsFunc(c.withdrawals, func(withdrawal *Withdrawal) bool { return withdrawal.Kind == Withdrawal_UNCHECKED_DELETES })
}

// CountSettleableVolumes returns the number of volumes that SettleMembership would change for server.
func (s *State) CountSettleableVolumes(server *ServerCursor) int {
	return len(s.current.Load().listSettleableVolumes(server, s.window))
}

// ListFormerAddresses returns, sorted, the former addresses of the volumes for which isResolved returns false.
func (s *State) ListFormerAddresses(isResolved func(*Volume) bool) (addresses []string) {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	for _, address := range slices.Sorted(maps.Keys(c.unsettled.byAddress)) {
		if slices.ContainsFunc(c.unsettled.byAddress[address], func(id uint32) bool {
			volume := s.Volume(id)
			return volume != nil && !isResolved(volume)
		}) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// CountUnsettledVolumes returns the number of volumes that have former addresses.
func (s *State) CountUnsettledVolumes() int {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	return c.unsettled.volumeCount
}

func (c *contents) listSettleableVolumes(server *ServerCursor, window uint64) (volumes []*Volume) {
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	for _, id := range c.unsettled.byAddress[server.Address] {
		volume, _, err := c.lookUpVolume(id)
		if err == nil && replicaset.CanSettle(volume.Membership.GetFormerAddresses(), volume.Membership.GetSlot()+window, server.Address, server.Cursor) {
			volumes = append(volumes, volume)
		}
	}
	return volumes
}

// settleMembership returns the number of volumes that it has changed.
func (t transition) settleMembership(command *SettleMembership) (volumeCount int) {
	for _, server := range command.Servers {
		for _, previous := range t.listSettleableVolumes(&ServerCursor{Address: server.Address, Cursor: min(server.Cursor, t.slot-1)}, t.state.window) {
			volume := previous.cloneNextEpoch()
			volume.Membership = &protocol.Membership{Slot: previous.Membership.Slot}
			t.publishVolume(previous, volume)
			volumeCount++
		}
	}
	return volumeCount
}

// recordMembershipChange sets the Membership of current, which is not published yet, if its replica ids or their addresses differ from those of previous.
func (t transition) recordMembershipChange(previous, current *Volume) {
	if previous == nil || current == nil || t.version.Get() < version.Cluster4 {
		return
	}
	isUnchanged := func(before, after ReplicaPlacement) bool {
		return before.ID == after.ID && t.getAddressBeforeCommand(before.Server) == t.getServer(after.Server).Location.Address
	}
	if slices.EqualFunc(previous.Replicas, current.Replicas, isUnchanged) {
		return
	}
	addresses := make([]string, len(previous.Replicas))
	for index, replica := range previous.Replicas {
		addresses[index] = t.getAddressBeforeCommand(replica.Server)
	}
	slices.Sort(addresses)
	current.Membership = &protocol.Membership{
		Slot: t.slot, FormerAddresses: replicaset.RecordChange(previous.Membership.GetFormerAddresses(), slices.Compact(addresses)),
	}
	if count := len(t.withdrawals); count == 0 || t.withdrawals[count-1].FinalSlot < t.slot+t.state.window {
		t.withdraw(Withdrawal_TOKENS, 0, 0) // An idle log would take long to pass the window.
	}
}

func (t transition) getAddressBeforeCommand(server uint32) string {
	if t.registrant != nil && t.registrant.ID == server {
		return t.registrant.Location.GetAddress()
	}
	return t.getServer(server).Location.Address
}

// unsettledIndex has the volumes with former addresses.
type unsettledIndex struct {
	byAddress   map[string]idSet
	volumeCount int
}

// update adds or removes volume, which may be nil.
func (x *unsettledIndex) update(volume *Volume, isMember bool) {
	if volume == nil || volume.Membership.IsSettled() {
		return
	}
	if x.byAddress == nil {
		x.byAddress = map[string]idSet{}
	}
	for _, address := range volume.Membership.FormerAddresses {
		if x.byAddress[address] = x.byAddress[address].update(volume.ID, isMember); len(x.byAddress[address]) == 0 {
			delete(x.byAddress, address)
		}
	}
	if isMember {
		x.volumeCount++
	} else {
		x.volumeCount--
	}
}
