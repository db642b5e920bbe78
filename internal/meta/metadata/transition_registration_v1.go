package metadata

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// registerUnfenced is registerServer under cluster version 1. Its effect must equal that of release
// 0.1.0: there are no fencing tokens, a disk cannot move, and a server with only new disks takes the
// id of the last one at its address.
func (t transition) registerUnfenced(request *protocol.RegisterRequest) (*Server, error) {
	candidates := t.listOwners(request.Disks)
	if len(candidates) > 1 {
		return nil, newInvalidError(`the disks of %s belong to two servers, %s and %s; a disk can move only after "smalti admin finalize"`,
			request.Location.Address, candidates[0].Location.Address, candidates[1].Location.Address)
	}
	if len(candidates) == 0 {
		candidates = t.listServersAt(request.Location.Address)
	}
	previous := &Server{ID: t.nextServer}
	for _, candidate := range candidates {
		if candidate.Registration >= previous.Registration {
			previous = candidate
		}
	}
	t.nextServer = max(t.nextServer, previous.ID+1)
	server := previous.cloneFor(request)
	t.replaceDisks(server, request.Disks)
	if !server.differsFrom(previous) {
		return previous, nil
	}
	// A disk that returns may have been rolled back, even within one process.
	mayBeRolledBack := server.ProcessID != previous.ProcessID ||
		slices.ContainsFunc(previous.Disks, func(disk Disk) bool { return disk.Missing && server.HasDisk(disk.ID) })
	server.Registration = t.slot
	t.serverIndex.add(server)
	t.publishServer(server)
	isAcquired := func(replica ReplicaPlacement) bool { return mayBeRolledBack && replica.Server == server.ID }
	t.updateVolumes(server.ID, server.ID, isAcquired, server.isRelocatedFrom(previous))
	return t.getServer(server.ID), nil
}
