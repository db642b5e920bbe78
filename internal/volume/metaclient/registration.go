package metaclient

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// offerTimeout is how long the first registration waits for a disk to store its generation.
	offerTimeout = 10 * time.Second
	// diskInUseTimeout is how long a disk is offered while a running server has it. That is enough
	// for a server to notice that the disk was detached. Otherwise one of the two is a copy.
	diskInUseTimeout = time.Minute
	// The registration is renewed when a disk's capacity has grown by over 1/capacityGrowthDivisor.
	capacityGrowthDivisor = 8
)

// registrationState belongs to runRegistration, except for its first four fields.
type registrationState struct {
	server atomic.Uint32
	slot   atomic.Uint64
	// needsRenewal is set while the metadata may differ from grants.
	needsRenewal atomic.Bool
	wake         async.Signal

	observedIndex uint64
	// listingIndex, unless 0, is the log index at which the volumes have yet to be listed.
	listingIndex uint64
	// Both maps are by generation.
	grants map[uint64]*protocol.DiskGrant
	offers map[uint64]offerState
	// capacities are those of the last request, by disk.
	capacities map[uint64]uint64
	// zone is that of the last response.
	zone string
}

type offerState struct {
	wasGranted, isRefused bool
	firstInUseTime        time.Time
}

// ServerID returns the server's id, or 0 before it has registered. It never changes after that.
func (s *Session) ServerID() uint32 { return s.registration.server.Load() }

// NotifyOffersChanged has the session call Inventory.OfferDisks soon. It does not block.
func (s *Session) NotifyOffersChanged() { s.registration.wake.Notify() }

// requestRenewal has the registration repeated, if it is still the one at slot.
func (s *Session) requestRenewal(slot uint64) {
	if s.registration.slot.Load() == slot && !s.registration.needsRenewal.Swap(true) {
		s.registration.wake.Notify()
	}
}

// runRegistration keeps the registration in line with the disks, until ctx ends or the session halts.
func (s *Session) runRegistration(ctx context.Context) {
	offerDeadline := time.Now().Add(offerTimeout)
	for failureCount := 0; ctx.Err() == nil; {
		var err error
		if offers, isComplete := s.inventory.OfferDisks(); isComplete || s.IsStarted() || time.Now().After(offerDeadline) {
			err = s.updateRegistration(ctx, s.selectOffers(offers))
		}
		if err == nil || ctx.Err() != nil {
			failureCount = 0
		} else {
			failureCount++
			if failureCount&(failureCount-1) == 0 {
				s.config.Logger.Warn("waiting to register with the metadata nodes", "attempt", failureCount, "error", err)
			}
		}
		select {
		case <-s.registration.wake:
		case <-time.After(time.Until(async.GetNextTick(2 * async.TickInterval))):
		case <-ctx.Done():
		}
	}
}

// selectOffers omits the disks that are refused, and completes the other offers.
func (s *Session) selectOffers(offers []*protocol.DiskOffer) []*protocol.DiskOffer {
	r := &s.registration
	return slices.DeleteFunc(offers, func(offer *protocol.DiskOffer) bool {
		state := r.offers[offer.Generation()]
		offer.WasGranted = state.wasGranted
		offer.OutageReadLeaseNanoseconds = int64(s.getOfferedLease())
		return state.isRefused
	})
}

func (s *Session) updateRegistration(ctx context.Context, offers []*protocol.DiskOffer) error {
	r := &s.registration
	lacksGrant := func(offer *protocol.DiskOffer) bool { return r.grants[offer.Generation()] == nil }
	if s.ServerID() == 0 || r.needsRenewal.Load() || len(offers) != len(r.grants) || slices.ContainsFunc(offers, lacksGrant) ||
		s.hasCapacityGrown(offers) || s.isZonePending() || s.isLeasePending() {
		r.needsRenewal.Store(true) // A request that fails may take effect.
		if err := s.register(ctx, offers); err != nil {
			return err
		}
		r.needsRenewal.Store(false)
	}
	if r.listingIndex == 0 {
		return nil
	}
	if err := s.loadVolumes(ctx, r.listingIndex); err != nil {
		return fmt.Errorf("list volumes: %w", err)
	}
	r.listingIndex = 0
	if !s.IsStarted() {
		close(s.started)
	}
	s.config.Logger.Info("registered", "server", s.ServerID(), "disk_count", len(r.grants))
	return nil
}

// isZonePending reports whether the last registration preceded cluster version 4, so that the metadata ignored its zone.
func (s *Session) isZonePending() bool {
	return s.registration.zone != s.config.Location.GetZone() && s.config.Version.Get() >= version.Cluster4
}

func (s *Session) getCapacities() map[uint64]uint64 {
	capacities := map[uint64]uint64{}
	for _, status := range s.inventory.DescribeDisks() {
		capacities[status.Disk] = max(capacities[status.Disk], status.CapacityBytes)
	}
	return capacities
}

// hasCapacityGrown reports whether another program has freed space on an offered disk, or its file system was enlarged.
// A loss of capacity needs no renewal, since heartbeats report the free space.
func (s *Session) hasCapacityGrown(offers []*protocol.DiskOffer) bool {
	capacities := s.getCapacities()
	return slices.ContainsFunc(offers, func(offer *protocol.DiskOffer) bool {
		registered := s.registration.capacities[offer.Disk]
		return capacities[offer.Disk] > registered+registered/capacityGrowthDivisor
	})
}

func (s *Session) register(ctx context.Context, offers []*protocol.DiskOffer) error {
	response, err := s.sendRegistration(ctx, offers)
	for _, fenced := range response.GetFencedDisks() {
		s.inventory.FenceDisk(fenced)
	}
	switch {
	case rpc.CodeOf(err) == rpc.Conflict && s.ServerID() != 0:
		return s.halt(newSupersededError(err))
	case err != nil && !isRetryable(err) && s.ServerID() == 0:
		return s.setRefusal(err)
	case err != nil:
		return err
	case response.Server == 0 && len(response.DisksInUse) == 0:
		return s.setRefusal(s.describeFencedDisks(response.FencedDisks)) // The offers are repeated, since a rebuild may admit them.
	case response.Server == 0:
		inUse := response.DisksInUse[0]
		if s.isPermanentlyInUse(offers[0]) {
			return s.halt(newCopyError(inUse))
		}
		return s.setRefusal(newDiskInUseError(inUse))
	}
	s.refusal.Store(nil)
	s.applyRegistration(offers, response)
	return nil
}

func (s *Session) sendRegistration(ctx context.Context, offers []*protocol.DiskOffer) (*protocol.RegisterResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	capacities := s.getCapacities()
	s.registration.capacities = capacities
	var disks []*protocol.DiskStatus
	for _, offer := range offers {
		disks = append(disks, &protocol.DiskStatus{Disk: offer.Disk, CapacityBytes: capacities[offer.Disk]})
	}
	for {
		response, err := s.metadata.register.call(ctx, &protocol.RegisterRequest{
			Location: s.config.Location, Rack: s.config.Rack, Host: s.config.Host, ProcessId: s.processID,
			Disks: disks, Offers: offers, Server: s.ServerID(), ObservedIndex: s.registration.observedIndex,
			MaxClusterVersion: uint32(version.MaxCluster),
		})
		if err != nil {
			return nil, err
		}
		if version.DecodeCluster(response.ClusterVersion) < version.MinServing {
			return nil, protocol.ErrMigrationRequired // The response is from release 0.3.0.
		}
		s.config.Version.Raise(version.DecodeCluster(response.ClusterVersion))
		s.registration.observedIndex = max(s.registration.observedIndex, response.RetryIndex, response.Registration)
		if response.RetryIndex == 0 {
			return response, nil
		}
	}
}

func (s *Session) applyRegistration(offers []*protocol.DiskOffer, response *protocol.RegisterResponse) {
	r := &s.registration
	grants, needsListing := map[uint64]*protocol.DiskGrant{}, !s.IsStarted()
	for _, offer := range offers {
		generation := offer.Generation()
		grant, inUse := response.FindOutcome(offer.Disk)
		switch {
		case grant != nil:
			needsListing = needsListing || r.grants[generation] == nil || r.grants[generation].Token != grant.Token
			grants[generation], r.offers[generation] = grant, offerState{wasGranted: true}
		case slices.ContainsFunc(response.FencedDisks, func(fenced *protocol.FencedDisk) bool { return fenced.Disk == offer.Disk }):
			r.offers[generation] = offerState{isRefused: true}
		case inUse == nil:
			s.refuseDisk(offer, errDiskSuperseded)
		case s.isPermanentlyInUse(offer):
			s.refuseDisk(offer, newCopyError(inUse))
		}
	}
	if needsListing {
		r.listingIndex = max(response.Registration, response.FinalIndex)
	}
	r.zone = response.Zone
	r.grants = grants
	r.server.Store(response.Server)
	// No heartbeat of the new registration may report the replicas of a lost disk.
	s.inventory.ApplyGrants(grants, r.listingIndex)
	r.slot.Store(response.Registration)
	s.RequestHeartbeat()
}

// isPermanentlyInUse records that a running server has the disk of offer, and reports whether diskInUseTimeout has passed.
func (s *Session) isPermanentlyInUse(offer *protocol.DiskOffer) bool {
	offers, generation := s.registration.offers, offer.Generation()
	if offers[generation].firstInUseTime.IsZero() {
		offers[generation] = offerState{firstInUseTime: time.Now()}
	}
	return time.Since(offers[generation].firstInUseTime) > diskInUseTimeout
}

func (s *Session) refuseDisk(offer *protocol.DiskOffer, reason error) {
	s.registration.offers[offer.Generation()] = offerState{isRefused: true}
	s.inventory.RefuseDisk(offer.Disk, reason)
}
