package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// ErrSuperseded reports a process, or a fencing token, whose disks a later registration has taken.
var ErrSuperseded = errors.New("superseded by a later registration")

// registerServer gives a process a server id and its disks. The disks decide the id, and
// each belongs to the generation that registered it last.
//
// It fails with ErrConflict if it would change a server that registered after the request's
// observed index, so the delayed request of a stopped process cannot supersede its successor.
func (t transition) registerServer(request *protocol.RegisterRequest) (*Server, error) {
	if request.GetLocation().GetAddress() == "" || len(request.ProcessId) == 0 {
		return nil, newInvalidError("registration has no address or no process id")
	}
	if t.version.Get() == version.Cluster1 {
		return t.registerUnfenced(request)
	}
	if t.hasFencedDisk(request) {
		return nil, ErrConflict
	}
	previous, err := t.identifyServer(request)
	if err != nil {
		return nil, err
	}
	kept, acquired, err := t.classifyDisks(previous, request)
	if err != nil {
		return nil, err
	}
	server := previous.cloneFor(request)
	if t.version.Get() >= version.Cluster4 {
		server.Location.Zone = request.Location.Zone
	}
	t.replaceDisks(server, kept)
	for _, status := range kept {
		server.FindDisk(status.Disk).Generation = request.FindOffer(status.Disk).Generation()
		server.FindDisk(status.Disk).OutageReadLease = t.getOfferedLease(request.FindOffer(status.Disk))
	}
	// A capacity excludes the files of other programs, so it changes while a server runs.
	isResized := t.version.Get() >= version.Cluster3 &&
		!slices.EqualFunc(server.Disks, previous.Disks, func(a, b Disk) bool { return a.CapacityBytes == b.CapacityBytes })
	if len(acquired) == 0 && !isResized && !server.differsFrom(previous) && !previous.IsRevoked() {
		return previous, nil
	}

	var displaced []*Server
	if previous.ID == t.nextServer {
		displaced = t.listServersAt(request.Location.Address)
	}
	affected := append(t.listOwners(acquired), previous)
	if slices.ContainsFunc(append(affected, displaced...), func(other *Server) bool { return other.Registration > request.ObservedIndex }) {
		return nil, ErrConflict
	}

	t.nextServer, t.registrant = max(t.nextServer, server.ID+1), previous
	for _, other := range displaced {
		// It is not at its address. If it still runs, it renews its registration, and has its disks again.
		t.displaceServer(other.clone())
	}
	var sources idSet
	for _, status := range acquired {
		if source := t.acquireDisk(server, status, request.FindOffer(status.Disk)); source != 0 {
			sources = sources.update(source, true)
		}
	}
	server.Registration = t.slot
	t.maxOutageReadLease.Store(max(t.maxOutageReadLease.Load(), int64(server.getOutageReadLease())))
	t.serverIndex.add(server)
	t.publishServer(server)
	isAcquired := func(replica ReplicaPlacement) bool { return findDiskStatus(acquired, replica.Disk) != nil }
	t.updateVolumes(server.ID, server.ID, isAcquired, server.isRelocatedFrom(previous))
	isDiskAcquired := func(disk uint64) bool { return findDiskStatus(acquired, disk) != nil }
	t.updateGroups(server.ID, server.ID, isDiskAcquired, server.isRelocatedFrom(previous))
	for _, source := range sources {
		t.updateVolumes(source, server.ID, isAcquired, false)
		t.updateGroups(source, server.ID, isDiskAcquired, false)
	}
	if server.highestToken() == t.slot {
		t.withdraw(Withdrawal_TOKENS, 0, 0)
	}
	return t.getServer(server.ID), nil
}

// identifyServer returns the server that request continues, or else an empty one with the next id.
// A new process continues a server if it has at least half of that server's working disks, or has
// its address and any of its disks.
func (t transition) identifyServer(request *protocol.RegisterRequest) (*Server, error) {
	if request.Server != 0 {
		server := t.getServer(request.Server)
		if server == nil {
			return nil, fmt.Errorf("server %d: %w", request.Server, ErrUnknownServer)
		}
		return server, server.CheckProcess(request.ProcessId)
	}
	candidates := t.listCandidates(request)
	for _, server := range candidates {
		if server.ProcessID == string(request.ProcessId) && server.Location.Address == request.Location.Address {
			return server, nil // The response to an earlier request was lost.
		}
	}
	best, bestCount := &Server{ID: t.nextServer}, 0
	var removed *Server // It ranks below the server that has replaced it at its address.
	for _, server := range candidates {
		var offeredCount, workingBalance int
		for _, disk := range server.Disks {
			switch isOffered := findDiskStatus(request.Disks, disk.ID) != nil; {
			case isOffered && disk.Missing:
				offeredCount++
			case isOffered:
				offeredCount++
				workingBalance++
			case !disk.Missing:
				workingBalance--
			}
		}
		if offeredCount > 0 && server.Location.Address == request.Location.Address {
			if !server.Removed || t.version.Get() < version.Cluster3 {
				return server, nil
			}
			removed = cmp.Or(removed, server)
		}
		if offeredCount > bestCount && workingBalance >= 0 {
			best, bestCount = server, offeredCount
		}
	}
	return cmp.Or(removed, best), nil
}

// classifyDisks returns the disks of request that server has granted to the same generation, and
// those that need a new grant. It omits a disk whose grant has passed to another generation.
func (t transition) classifyDisks(server *Server, request *protocol.RegisterRequest) (kept, acquired []*protocol.DiskStatus, err error) {
	var lastRefusal error
	for _, status := range request.Disks {
		offer, owner := request.FindOffer(status.Disk), t.findOwner(status.Disk)
		disk := server.FindDisk(status.Disk)
		switch {
		// A disk that was registered under cluster version 1 has no generation.
		case disk != nil && server.ProcessID == string(request.ProcessId) &&
			(disk.Generation == offer.Generation() || disk.Generation == 0 && offer.GetWasGranted()):
			kept = append(kept, status)
		case owner != nil && offer.GetWasGranted():
			lastRefusal = fmt.Errorf("%w: the server at %s has disk %016x", ErrSuperseded, owner.Location.Address, status.Disk)
		default:
			acquired = append(acquired, status)
		}
	}
	if len(kept)+len(acquired) == 0 {
		return nil, nil, lastRefusal
	}
	return kept, acquired, nil
}

// acquireDisk grants a disk to server, which is not published yet. It returns the other server that had the disk, or 0.
func (t transition) acquireDisk(server *Server, status *protocol.DiskStatus, offer *protocol.DiskOffer) (source uint32) {
	owner := t.findOwner(status.Disk)
	disk := Disk{ID: status.Disk}
	if owner != nil {
		disk = *owner.FindDisk(status.Disk)
	}
	if owner != nil && owner.ID != server.ID {
		source, disk.DiskUsage = owner.ID, DiskUsage{} // The usage follows the replicas.
		owner = owner.clone()
		released := owner.FindDisk(status.Disk)
		released.Missing, released.Draining = true, false // The drain follows the disk.
		if t.isUngrantedSource(*released) {
			released.Token = t.slot
		}
		t.revokeServer(owner)
	}
	if disk.Generation != 0 && !slices.Contains(offer.GetGenerations(), disk.Generation) {
		disk.DivergenceSlot = t.slot
	}
	// No process can know replicas of a new server on a new disk, so there is none to fence.
	if owner != nil || server.Registration != 0 {
		disk.Token = t.slot
	}
	disk.Generation, disk.CapacityBytes, disk.Missing = offer.Generation(), status.CapacityBytes, false
	disk.OutageReadLease = t.getOfferedLease(offer)
	if listed := server.FindDisk(disk.ID); listed != nil {
		*listed = disk
	} else {
		server.Disks = append(server.Disks, disk)
	}
	return source
}

// revokeServer publishes a server from which the registration of another has taken disks or the address.
func (t transition) revokeServer(server *Server) {
	server.RevocationSlot = t.slot
	t.forgetUnusedDisks(server)
	t.publishServer(server)
}

// updateVolumes visits the volumes of source, and gives the acquired replicas to target, with raised
// key floors: their disks may have been rolled back. After a relocation every volume gets a new epoch,
// which carries the address to the other replicas.
func (t transition) updateVolumes(source, target uint32, isAcquired func(ReplicaPlacement) bool, isRelocated bool) {
	for _, id := range slices.Clone(t.serverVolumes[source]) {
		previous := t.volumes.get(id).ordered.Load()
		takesCommits := previous.State < Sealing
		if isChanged := (takesCommits || source != target) && slices.ContainsFunc(previous.Replicas, isAcquired); !isChanged && !isRelocated {
			continue
		}
		volume := previous.cloneNextEpoch()
		for index := range volume.Replicas {
			if replica := &volume.Replicas[index]; isAcquired(*replica) {
				replica.Server = target
				if takesCommits {
					replica.KeyFloor = max(replica.KeyFloor, volume.NextKey)
				}
			}
		}
		t.publishVolume(previous, volume)
	}
}

// cloneFor returns a copy with the attributes of the process that sent request.
func (s *Server) cloneFor(request *protocol.RegisterRequest) *Server {
	next := s.clone()
	next.Location = &protocol.Location{Address: request.Location.Address, PublicAddress: request.Location.PublicAddress}
	next.Rack, next.Host, next.ProcessID = request.Rack, request.Host, string(request.ProcessId)
	next.Removed, next.RevocationSlot = false, 0
	return next
}

func (s *Server) isRelocatedFrom(previous *Server) bool {
	return s.Location.Address != previous.Location.GetAddress() || s.Location.PublicAddress != previous.Location.GetPublicAddress() ||
		s.Location.Zone != previous.Location.GetZone()
}

// differsFrom reports whether a registration that results in s changes anything.
func (s *Server) differsFrom(previous *Server) bool {
	return s.ProcessID != previous.ProcessID || s.isRelocatedFrom(previous) || previous.Removed ||
		!slices.EqualFunc(s.Disks, previous.Disks, func(a, b Disk) bool {
			return a.ID == b.ID && a.Missing == b.Missing && a.Generation == b.Generation && a.OutageReadLease == b.OutageReadLease
		})
}

// serverIndex has the servers that have, or once had, each disk and address.
type serverIndex struct {
	byDisk    map[uint64]idSet
	byAddress map[string]idSet
}

func newServerIndex() serverIndex {
	return serverIndex{make(map[uint64]idSet), make(map[string]idSet)}
}

func (x serverIndex) add(server *Server) {
	x.byAddress[server.Location.Address] = x.byAddress[server.Location.Address].update(server.ID, true)
	for _, disk := range server.Disks {
		x.byDisk[disk.ID] = x.byDisk[disk.ID].update(server.ID, true)
	}
}

// findOwner returns the server that has a disk, working or missing, or nil.
func (t transition) findOwner(disk uint64) *Server {
	for _, id := range t.serverIndex.byDisk[disk] {
		if server := t.getServer(id); server.FindDisk(disk) != nil {
			return server
		}
	}
	return nil
}

// listOwners returns the distinct servers that have any of disks.
func (t transition) listOwners(disks []*protocol.DiskStatus) (owners []*Server) {
	for _, status := range disks {
		if owner := t.findOwner(status.Disk); owner != nil && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// listServersAt returns, in id order, the servers that last registered with address.
func (t transition) listServersAt(address string) (servers []*Server) {
	for _, id := range t.serverIndex.byAddress[address] {
		if server := t.getServer(id); server.Location.Address == address {
			servers = append(servers, server)
		}
	}
	return servers
}

// listCandidates returns the servers that have a disk or the address of request, some of them twice.
func (t transition) listCandidates(request *protocol.RegisterRequest) []*Server {
	return append(t.listOwners(request.Disks), t.listServersAt(request.Location.Address)...)
}
