package metadata

import (
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

func (t transition) registerServer(request *protocol.RegisterRequest) (*Server, error) {
	previous, err := t.identifyServer(request)
	if err != nil {
		return nil, err
	}
	if previous == nil {
		previous = &Server{ID: t.nextServer}
		t.nextServer++
	}
	server := previous.clone()
	server.Location = &protocol.Location{Address: request.Location.Address, PublicAddress: request.Location.PublicAddress}
	server.Rack, server.Host, server.ProcessID = request.Rack, request.Host, string(request.ProcessId)
	server.Removed = false
	server.replaceDisks(request.Disks)

	restarted := server.ProcessID != previous.ProcessID
	relocated := server.Location.Address != previous.Location.GetAddress() ||
		server.Location.PublicAddress != previous.Location.GetPublicAddress()
	// A disk that returns may have been rolled back, even within one process.
	diskReturned := slices.ContainsFunc(previous.Disks, func(disk Disk) bool { return disk.Missing && server.HasDisk(disk.ID) })
	sameDisks := slices.EqualFunc(server.Disks, previous.Disks, func(a, b Disk) bool { return a.ID == b.ID && a.Missing == b.Missing })
	if !restarted && !relocated && sameDisks && !previous.Removed {
		return previous, nil
	}
	server.Registration = t.slot
	t.serverIndex.add(server)
	t.publishServer(server)
	t.updateVolumesOfServer(server.ID, restarted || diskReturned, relocated)
	return t.getServer(server.ID), nil
}

// identifyServer returns the server that owns the request's disks, so that a
// server may change its address. With only new disks, it returns the last server
// that registered at the address, so that a wiped server keeps its id.
func (t transition) identifyServer(request *protocol.RegisterRequest) (*Server, error) {
	if request.GetLocation().GetAddress() == "" || len(request.ProcessId) == 0 {
		return nil, newInvalidError("registration has no address or no process id")
	}
	var byDisk, byAddress *Server
	for _, id := range t.serverIndex.listCandidates(request) {
		server := t.getServer(id)
		if slices.ContainsFunc(request.Disks, func(disk *protocol.DiskStatus) bool { return server.FindDisk(disk.Disk) != nil }) {
			if byDisk != nil {
				return nil, newInvalidError("the disks of %s belong to two servers, %s and %s; a disk cannot move to another server",
					request.Location.Address, byDisk.Location.Address, server.Location.Address)
			}
			byDisk = server
		}
		if server.Location.Address == request.Location.Address && (byAddress == nil || server.Registration >= byAddress.Registration) {
			byAddress = server
		}
	}
	if byDisk != nil {
		return byDisk, nil
	}
	return byAddress, nil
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

// listCandidates returns, in id order, a superset of the servers that match request.
func (x serverIndex) listCandidates(request *protocol.RegisterRequest) idSet {
	candidates := slices.Clone(x.byAddress[request.Location.Address])
	for _, disk := range request.Disks {
		for _, id := range x.byDisk[disk.Disk] {
			candidates = candidates.update(id, true)
		}
	}
	return candidates
}

func (s *Server) replaceDisks(working []*protocol.DiskStatus) {
	for index := range s.Disks {
		s.Disks[index].Missing = true
	}
	for _, status := range working {
		if s.FindDisk(status.Disk) == nil {
			s.Disks = append(s.Disks, Disk{ID: status.Disk})
		}
		disk := s.FindDisk(status.Disk)
		disk.Missing, disk.CapacityBytes = false, status.CapacityBytes
	}
	s.forgetEmptyMissingDisks()
}

func (s *Server) forgetEmptyMissingDisks() {
	s.Disks = slices.DeleteFunc(s.Disks, func(disk Disk) bool { return disk.Missing && disk.ReplicaCount == 0 })
}

// updateVolumesOfServer raises the server's key floors in the volumes that take
// commits. After a relocation every volume gets a new epoch, which carries the
// address to the other replicas.
func (t transition) updateVolumesOfServer(server uint32, raiseFloors, relocated bool) {
	for _, id := range t.serverVolumes[server] {
		previous := t.volumes.get(id).ordered.Load()
		raise := raiseFloors && previous.State < Sealing
		if !raise && !relocated {
			continue
		}
		volume := previous.cloneNextEpoch()
		for index := range volume.Replicas {
			if replica := &volume.Replicas[index]; raise && replica.Server == server {
				replica.KeyFloor = max(replica.KeyFloor, volume.NextKey)
			}
		}
		t.publishVolume(previous, volume)
	}
}

func (t transition) configureServer(command *ConfigureServer) error {
	previous := t.getServer(command.Server)
	if previous == nil {
		return fmt.Errorf("server %d: %w", command.Server, ErrUnknownServer)
	}
	server := previous.clone()
	switch command.Action {
	case ConfigureServer_DRAIN, ConfigureServer_UNDRAIN:
		draining := &server.Draining
		if command.Disk != 0 {
			disk := server.FindDisk(command.Disk)
			if disk == nil {
				return newInvalidError("server %d has no disk %016x", server.ID, command.Disk)
			}
			draining = &disk.Draining
		}
		*draining = command.Action == ConfigureServer_DRAIN
	case ConfigureServer_REMOVE:
		if volumeCount := len(t.serverVolumes[server.ID]); volumeCount > 0 {
			return newInvalidError("server %d still has replicas of %d volumes; drain it first", server.ID, volumeCount)
		}
		server.Removed, server.Draining = true, false
	default:
		return t.state.refuseUnknown(fmt.Sprintf("server action %d", command.Action))
	}
	t.publishServer(server)
	return nil
}
