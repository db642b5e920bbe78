package metaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	versionCheckTimeout = 5 * time.Second
	// maxListedNodeCount bounds the nodes that a refusal names.
	maxListedNodeCount = 10
)

func (s *Server) serveNodeVersion(ctx context.Context, request *protocol.Empty) (*protocol.NodeVersion, error) {
	response, err := protocol.ServeNodeVersion(ctx, request)
	response.ClusterVersion = uint32(s.state.ClusterVersion())
	return response, err
}

func (s *Server) serveFinalize(ctx context.Context, _ *protocol.Empty) (*protocol.FinalizeResponse, error) {
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	if s.state.GetMigrationPhase() == metadata.MigrationRequired {
		return nil, protocol.ErrMigrationRequired
	}
	response := &protocol.FinalizeResponse{PreviousClusterVersion: uint32(s.state.ClusterVersion()), ClusterVersion: uint32(version.MaxCluster)}
	if err := s.checkAnonymousDrops(ctx, s.state.Servers()); err != nil {
		return nil, err
	}
	var err error
	if checkedIndex := s.state.Index(); response.PreviousClusterVersion < response.ClusterVersion {
		err = s.raiseClusterVersion(ctx, s.state.Servers(), checkedIndex)
	} else {
		err = s.persistClusterVersion(ctx, s.listReachableServers())
	}
	if err == nil && s.hasUnfencedEarlyHistory() {
		response.PendingVolumeCount, err = s.finishMigration(ctx)
		response.HasFencedBackups = response.PendingVolumeCount == 0
	}
	return response, err
}

// raiseClusterVersion requires version.MaxCluster of all metadata nodes and of servers, which were read at or after checkedIndex.
func (s *Server) raiseClusterVersion(ctx context.Context, servers []*metadata.Server, checkedIndex uint64) error {
	command := &metadata.RaiseVersion{ClusterVersion: uint32(version.MaxCluster), CheckedIndex: checkedIndex}
	if err := s.checkNodeVersions(ctx, servers); err != nil {
		return err
	}
	command.SuspendsCutovers = s.imports.MustSuspendCutovers(ctx)
	// No earlier release can read a log with the command, so a refusal must precede it.
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(s.state.Servers(), func(server *metadata.Server) bool { return server.Registration > command.CheckedIndex }) {
		return rpc.Errorf(rpc.Unavailable, "a volume server registered while the versions were checked; try again")
	}
	if _, err := s.log.Propose(ctx, metadata.NewProposal(command)); err != nil {
		return rpc.Errorf(rpc.Unavailable, "the upgrade may or may not be finalized; repeat the command, and do not roll back: %w", err)
	}
	return s.persistClusterVersion(ctx, servers)
}

// persistClusterVersion returns once a recovery can use the disks of servers. With the code Conflict, the caller tries no other node.
func (s *Server) persistClusterVersion(ctx context.Context, servers []*metadata.Server) error {
	if err := s.persistCatalogs(ctx, servers, len(servers), false); err != nil {
		return rpc.Errorf(rpc.Conflict, "the cluster version is %d, so do not roll back; but repeat the command, since %v", s.state.ClusterVersion(), err)
	}
	return nil
}

// checkNodeVersions returns nil if every metadata node and each of servers supports version.MaxCluster.
func (s *Server) checkNodeVersions(ctx context.Context, servers []*metadata.Server) error {
	addresses := s.listMembers()
	for _, server := range servers {
		addresses = append(addresses, server.Location.Address)
	}
	failures := checkNodes(ctx, addresses, s.checkNodeVersion)
	if len(failures) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.Conflict, "%d of %d nodes are not ready for cluster version %d:\n%w",
		len(failures), len(addresses), version.MaxCluster, errors.Join(failures[:min(len(failures), maxListedNodeCount)]...))
}

func (s *Server) checkNodeVersion(ctx context.Context, address string) error {
	response, err := protocol.GetNodeVersion.Call(ctx, s.environment.Peers.Client(address), new(protocol.Empty))
	if err != nil {
		return fmt.Errorf("%s does not answer; start it, or remove it if it is a volume server that is permanently lost: %w", address, err)
	}
	if supported := version.DecodeCluster(response.GetMaxClusterVersion()); supported < version.MaxCluster {
		return fmt.Errorf("%s supports cluster versions up to %d; upgrade it", address, supported)
	}
	return nil
}
