package metaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// persistCatalogsTimeout exceeds that of the volume servers, whose errors name the disk.
const persistCatalogsTimeout = 12 * time.Second

func (s *Server) listReachableServers() []*metadata.Server {
	return slices.DeleteFunc(slices.Clone(s.state.Servers()), func(server *metadata.Server) bool { return !s.liveness.IsReachable(server.ID) })
}

var errAddressTaken = errors.New("another server has taken its address")

// findDisplacedServers returns the ids of the servers whose address another of servers has registered since.
// The answer from that address is no evidence of their disks.
func findDisplacedServers(servers []*metadata.Server) map[uint32]bool {
	latestRegistrations, isDisplaced := map[string]uint64{}, map[uint32]bool{}
	for _, server := range servers {
		latestRegistrations[server.Location.Address] = max(latestRegistrations[server.Location.Address], server.Registration)
	}
	for _, server := range servers {
		if server.Registration < latestRegistrations[server.Location.Address] {
			isDisplaced[server.ID] = true
		}
	}
	return isDisplaced
}

// persistSettings returns once disks of two volume servers have the settings, so a rebuild without one server keeps them.
// A rebuild takes the newest settings of any server. One that lacks a reservation gives its ids to new volumes,
// which nothing can undo, so a reservation waits for every server.
func (s *Server) persistSettings(ctx context.Context, hasReservation bool) error {
	servers := s.state.Servers()
	if hasReservation {
		if err := s.persistCatalogs(ctx, servers, len(servers), true); err != nil {
			return rpc.Errorf(rpc.Conflict, "the settings are in effect, but a recovery may give the reserved ids to new volumes; "+
				"start or remove these servers, and repeat the command, since %v", err)
		}
		return nil
	}
	if err := s.persistCatalogs(ctx, servers, replicaset.GetSettingsQuorum(len(servers)), true); err != nil {
		return rpc.Errorf(rpc.Conflict, "the settings are in effect, but a recovery may undo them; repeat the command, since %v", err)
	}
	return nil
}

// persistCatalogs returns nil once requiredCount of servers have stored the current cluster version, import settings and collections.
func (s *Server) persistCatalogs(ctx context.Context, servers []*metadata.Server, requiredCount int, requiresDisk bool) error {
	request := &protocol.PersistCatalogsRequest{
		ClusterVersion: uint32(s.state.ClusterVersion()), ImportRevision: s.state.ImportSettings().GetRevision(),
		IsMigrated: s.state.GetMigrationPhase() == metadata.MigrationComplete, CollectionRevision: s.state.Collections().Revision(), RequiresDisk: requiresDisk,
	}
	return s.sendPersistCatalogs(ctx, request, servers, requiredCount)
}

// persistCeiling returns once disks of two volume servers have the ceiling on volume ids, or of one if no other is reachable.
func (s *Server) persistCeiling(ctx context.Context) error {
	lacksDisk := func(server *metadata.Server) bool {
		return !slices.ContainsFunc(server.Disks, func(disk metadata.Disk) bool { return !disk.Missing })
	}
	servers, reachable := slices.DeleteFunc(slices.Clone(s.state.Servers()), lacksDisk), slices.DeleteFunc(s.listReachableServers(), lacksDisk)
	request := &protocol.PersistCatalogsRequest{VolumeCeiling: s.state.GetPublishedCeiling(), RequiresDisk: true}
	if err := s.sendPersistCatalogs(ctx, request, servers, replicaset.GetSettingsQuorum(min(max(len(reachable), 1), len(servers)))); err != nil {
		return rpc.Errorf(rpc.Unavailable, "a rebuild may forget the ceiling %d on volume ids, since %v", request.VolumeCeiling, err)
	}
	return nil
}

// sendPersistCatalogs returns nil once request has succeeded at requiredCount of servers.
func (s *Server) sendPersistCatalogs(ctx context.Context, request *protocol.PersistCatalogsRequest, servers []*metadata.Server, requiredCount int) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, persistCatalogsTimeout)
	defer cancel()
	results := make(chan error, len(servers))
	isDisplaced := findDisplacedServers(servers)
	for _, server := range servers {
		if request.RequiresDisk && isDisplaced[server.ID] {
			results <- fmt.Errorf("server %d, formerly at %s: %w", server.ID, server.Location.Address, errAddressTaken)
			continue
		}
		calls.Go(func() {
			_, err := protocol.PersistCatalogs.Call(ctx, s.environment.Peers.Client(server.Location.Address), request)
			if err == nil {
				results <- nil
			} else {
				results <- fmt.Errorf("%s: %w", server.Location.Address, err)
			}
		})
	}
	var failures []error
	for receivedCount := 0; receivedCount-len(failures) < requiredCount; receivedCount++ {
		if receivedCount == len(servers) {
			return fmt.Errorf("%d of %d volume servers have not synced their catalogs:\n%w",
				len(failures), len(servers), errors.Join(failures[:min(len(failures), maxListedNodeCount)]...))
		}
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
	}
	return nil
}
