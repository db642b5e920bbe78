package metadata

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// A registration raises the cluster's maximum outage-read-lease to that of its process, so that
// the successors of the process wait for it, whatever their own settings. See docs/outage-reads.md.

func (x *LowerOutageReadLease) wrap() isCommand_Kind { return &Command_LowerOutageReadLease{x} }

// GetMaxOutageReadLease returns the longest lease that a registered or superseded process may hold.
func (s *State) GetMaxOutageReadLease() time.Duration {
	return time.Duration(s.current.Load().maxOutageReadLease.Load())
}

// RegisteredLeases describes the processes that can still renew an outage-read-lease.
type RegisteredLeases struct {
	MaxLease time.Duration
	// LastRegistration is the highest Server.Registration.
	LastRegistration uint64
}

// GetRegisteredLeases visits every server.
func (s *State) GetRegisteredLeases() (leases RegisteredLeases) {
	for _, entry := range s.current.Load().servers.all() {
		if server := entry.ordered.Load(); server != nil {
			leases.MaxLease, leases.LastRegistration = max(leases.MaxLease, server.getOutageReadLease()), max(leases.LastRegistration, server.Registration)
		}
	}
	return leases
}

// getOutageReadLease returns the longest lease of the disks that have a replica, or can get one without a registration.
func (s *Server) getOutageReadLease() (lease time.Duration) {
	for _, disk := range s.Disks {
		if disk.ReplicaCount > 0 || !disk.Missing && !s.Removed {
			lease = max(lease, disk.OutageReadLease)
		}
	}
	return lease
}

func (t transition) getOfferedLease(offer *protocol.DiskOffer) time.Duration {
	if t.version.Get() < version.Cluster5 {
		return 0
	}
	return time.Duration(offer.GetOutageReadLeaseNanoseconds())
}

func (t transition) lowerOutageReadLease(command *LowerOutageReadLease) {
	if registered := t.state.GetRegisteredLeases(); registered.LastRegistration == command.LastRegistration {
		t.maxOutageReadLease.Store(min(t.maxOutageReadLease.Load(), max(command.LeaseNanoseconds, int64(registered.MaxLease))))
	}
}

func (s *State) encodeMembership(volume *Volume) *protocol.Membership {
	lease := s.GetMaxOutageReadLease()
	if lease == 0 {
		return volume.Membership
	}
	return &protocol.Membership{
		Slot: volume.Membership.GetSlot(), FormerAddresses: volume.Membership.GetFormerAddresses(), MaxOutageReadLeaseNanoseconds: int64(lease),
	}
}
