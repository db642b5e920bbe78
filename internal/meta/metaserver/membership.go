package metaserver

import (
	"context"
	"hash/fnv"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const maxSettlementAttempts, settlementRetryDelay = 20, 100 * time.Millisecond

func (s *Server) registerPeerReadProcedures(server *rpc.Server) {
	protocol.ListServerAddresses.Handle(server, s.serveListServerAddresses)
	protocol.ListIndexWitnesses.Handle(server, s.serveListIndexWitnesses)
	commandguard.Handle(s.commands, server, protocol.ConfirmStopped, s.serveConfirmStopped)
}

// startSettling proposes the settlement of the volumes that wait for one of the senders of calls. It does not
// block, and ignores a failure, since the next heartbeat repeats it.
func (s *Server) startSettling(calls []heartbeatCall) {
	command := &metadata.SettleMembership{Servers: s.listLostServerCursors()}
	for _, call := range calls {
		// Under another registration, the sender may be at another address.
		if server := s.state.Server(call.request.Server); server != nil && server.Registration == call.request.Registration {
			if cursor := (&metadata.ServerCursor{Address: server.Location.Address, Cursor: call.request.Cursor}); s.state.CountSettleableVolumes(cursor) > 0 {
				command.Servers = append(command.Servers, cursor)
			}
		}
	}
	if len(command.Servers) > 0 && s.confirmation.IsHistoryConfirmed() && !s.isSettling.Swap(true) {
		s.log.StartProposal(metadata.NewProposal(command), func(replog.Result, error) { s.isSettling.Store(false) })
	}
}

// listLostServerCursors stands in for the heartbeats of the addresses whose disks are all declared lost. With that declaration the operator has
// confirmed that their processes have ended, and the recreated replicas of an encoded volume must take the deletes that precede its waiver.
func (s *Server) listLostServerCursors() (cursors []*metadata.ServerCursor) {
	if !s.state.HasDeclaredLoss() || s.state.CountUnsettledVolumes() == 0 {
		return nil
	}
	isLost, servers := map[string]bool{}, s.state.Servers()
	for _, server := range servers {
		wasLost, isKnown := isLost[server.Location.Address]
		isLost[server.Location.Address] = (wasLost || !isKnown) && len(server.Disks) > 0 &&
			!slices.ContainsFunc(server.Disks, func(disk metadata.Disk) bool { return disk.Admission != metadata.DiskLost })
	}
	for _, server := range servers {
		if address := server.Location.Address; isLost[address] {
			if cursor := (&metadata.ServerCursor{Address: address, Cursor: s.state.Index()}); s.state.CountSettleableVolumes(cursor) > 0 {
				cursors = append(cursors, cursor)
			}
		}
	}
	return cursors
}

// ListAwaitedAddresses implements statuspage.MetadataService. It omits the volumes that a running server is about to settle, and
// those that still have a replica at a former address: that replica's absence is the problem to report, unless maintenance excuses it.
func (s *Server) ListAwaitedAddresses() []string {
	isRunning := map[string]bool{}
	for _, server := range s.state.Servers() {
		isRunning[server.Location.Address] = isRunning[server.Location.Address] || s.liveness.IsRunning(server.ID)
	}
	return s.state.ListFormerAddresses(func(volume *metadata.Volume) bool {
		former := volume.Membership.GetFormerAddresses()
		return slices.ContainsFunc(former, func(address string) bool { return isRunning[address] }) ||
			slices.ContainsFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool {
				server := s.state.Server(replica.Server)
				return !server.IsInMaintenance() && replicaset.CanCoordinateDelete(former, server.Location.Address)
			})
	})
}

func (s *Server) serveConfirmStopped(ctx context.Context, request *protocol.ServerAddresses) (*protocol.ConfirmStoppedResponse, error) {
	if err := checkReportSize(request); err != nil {
		return nil, err
	}
	read, err := s.runReadRound(ctx)
	if err == nil {
		err = read.waitForAll(ctx)
	}
	if err != nil {
		return nil, err
	}
	response := new(protocol.ConfirmStoppedResponse)
	// A command skips each volume whose last change, such as the start of a move, is less than a window old.
	for attempt := 0; ; attempt++ {
		awaited, command := s.state.ListFormerAddresses(func(*metadata.Volume) bool { return false }), new(metadata.SettleMembership)
		for _, address := range request.Addresses {
			if slices.Contains(awaited, address) {
				// A delayed command must not settle a later change.
				command.Servers = append(command.Servers, &metadata.ServerCursor{Address: address, Cursor: s.state.Index()})
			}
		}
		switch {
		case len(command.Servers) == 0 && len(awaited) > 0 && attempt == 0 && !commandguard.IsResumed(ctx):
			return nil, rpc.Errorf(rpc.InvalidArgument, "no volume waits for one of %q; volumes wait for %s", request.Addresses, strings.Join(awaited, " "))
		case len(command.Servers) == 0:
			return response, nil
		case attempt == maxSettlementAttempts || attempt > 0 && !async.Sleep(ctx, settlementRetryDelay):
			return nil, rpc.Errorf(rpc.Unavailable, "the replicas of some volumes that wait for %s are still changing; repeat the command", command.Servers[0].Address)
		}
		result, err := commandguard.ProposeStep(ctx, s.log, metadata.NewProposal(command))
		if err != nil {
			return nil, err
		}
		volumeCount, _ := result.Value.(int)
		response.VolumeCount += uint32(volumeCount)
	}
}

// listServerAddresses omits the removed servers.
func (s *Server) listServerAddresses() (addresses []string) {
	for _, server := range s.state.Servers() {
		if !server.Removed {
			addresses = append(addresses, server.Location.Address)
		}
	}
	return addresses
}

func (s *Server) serveListServerAddresses(_ context.Context, request *protocol.ServerAddresses) (*protocol.ServerAddresses, error) {
	response := &protocol.ServerAddresses{Index: s.state.Index(), Addresses: s.listServerAddresses()}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(strings.Join(response.Addresses, " "))) // It never fails.
	if response.Digest = hash.Sum64(); response.Digest == request.Digest {
		response.Addresses = nil
	}
	return response, nil
}
