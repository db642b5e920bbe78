package metaserver

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (s *Server) serveRegister(ctx context.Context, request *protocol.RegisterRequest) (*protocol.RegisterResponse, error) {
	fencedDisks, err := s.removeFencedDisks(ctx, request)
	if err != nil {
		return nil, err
	}
	if !s.liveness.WaitUntil(ctx, func() bool { return s.areOwnersKnown(request) }) {
		return nil, rpc.Errorf(rpc.Unavailable, "this node does not know yet whether the last server of a disk is still running")
	}
	disksInUse := s.removeDisksInUse(request)
	response := new(protocol.RegisterResponse)
	if len(request.Disks) > 0 || len(disksInUse)+len(fencedDisks) == 0 || request.Server != 0 {
		if response, err = s.proposeRegistration(ctx, request); err != nil {
			return nil, err
		}
	}
	response.DisksInUse, response.ClusterVersion = disksInUse, uint32(s.state.ClusterVersion())
	response.FencedDisks, response.History = fencedDisks, s.log.History().GetPosition()
	return response, nil
}

// wouldTakeDisk reports whether request would take a disk from server, which has another address.
func wouldTakeDisk(request *protocol.RegisterRequest, server *metadata.Server, disk uint64) bool {
	return server.HasDisk(disk) && server.Location.Address != request.Location.GetAddress() && !request.FindOffer(disk).GetWasGranted()
}

// listOwners returns the servers from which request would take a disk. Only those are checked for their liveness, whose
// lock the log's goroutine takes for each heartbeat. See journal/two-thousand-servers.md.
func (s *Server) listOwners(request *protocol.RegisterRequest) []*metadata.Server {
	return slices.DeleteFunc(s.state.Servers(), func(server *metadata.Server) bool {
		return !slices.ContainsFunc(request.Disks, func(status *protocol.DiskStatus) bool { return wouldTakeDisk(request, server, status.Disk) })
	})
}

// areOwnersKnown reports whether the reachability of each server from which request would take a disk is known.
func (s *Server) areOwnersKnown(request *protocol.RegisterRequest) bool {
	return !slices.ContainsFunc(s.listOwners(request), func(server *metadata.Server) bool { return !s.liveness.IsKnown(server.ID) })
}

// removeDisksInUse removes from request, and returns, the disks that it would take from a server that
// sends heartbeats from another address. Safety does not depend on this: it only keeps an outdated
// copy of a disk from displacing the original.
func (s *Server) removeDisksInUse(request *protocol.RegisterRequest) (disksInUse []*protocol.DiskInUse) {
	for _, server := range s.listOwners(request) {
		if !s.liveness.IsRunning(server.ID) {
			continue
		}
		request.Disks = slices.DeleteFunc(request.Disks, func(status *protocol.DiskStatus) bool {
			isInUse := wouldTakeDisk(request, server, status.Disk)
			if isInUse {
				disksInUse = append(disksInUse, &protocol.DiskInUse{Disk: status.Disk, Address: server.Location.Address})
			}
			return isInUse
		})
	}
	return disksInUse
}

func (s *Server) proposeRegistration(ctx context.Context, request *protocol.RegisterRequest) (*protocol.RegisterResponse, error) {
	result, err := s.log.Propose(ctx, metadata.NewProposal(&metadata.RegisterServer{Request: request}))
	if err != nil {
		return nil, err
	}
	switch err, _ := result.Value.(error); {
	case errors.Is(err, metadata.ErrConflict):
		return &protocol.RegisterResponse{RetryIndex: result.Slot}, nil
	case errors.Is(err, metadata.ErrSuperseded):
		return nil, rpc.Errorf(rpc.Conflict, "%w", err)
	case err != nil:
		return nil, rpc.Errorf(rpc.InvalidArgument, "register %s: %w", request.Location.GetAddress(), err)
	}
	return s.state.EncodeRegistration(result.Value.(*metadata.Server)), nil
}

// checkProcess fails with Conflict if another process has registered as a server after registration.
func (s *Server) checkProcess(serverID uint32, registration uint64, processID []byte) error {
	if server := s.state.Server(serverID); server != nil && server.Registration > registration && len(processID) > 0 {
		if err := server.CheckProcess(processID); err != nil {
			return rpc.Errorf(rpc.Conflict, "%w", err)
		}
	}
	return nil
}

// findPendingTakeover returns the highest slot of round that is not applied, and may take a disk
// from the sender of request, or 0.
func (s *Server) findPendingTakeover(round *replog.ReadRound, request *protocol.SyncRequest) (slot uint64) {
	for _, conflict := range round.Conflicts {
		if !metadata.IsDiskConflictKey(conflict.Key) {
			break
		}
		if conflict.Slot <= max(request.Registration, s.state.Index()) {
			continue
		}
		server := s.state.Server(request.Server)
		if server == nil || server.Registration < request.Registration ||
			slices.ContainsFunc(server.Disks, func(disk metadata.Disk) bool { return metadata.DiskConflictKey(disk.ID) == conflict.Key }) {
			slot = max(slot, conflict.Slot)
		}
	}
	return slot
}
