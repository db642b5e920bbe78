package metaserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// persistAllTombstones is controller.Config.PersistAllTombstones.
func (s *Server) persistAllTombstones(ctx context.Context, address string, request *protocol.GetFileStatesRequest) error {
	cluster := s.environment.Version.Get()
	if cluster < version.Cluster2 {
		return nil // There is no catalog, and no rebuild.
	}
	_, err := protocol.PersistAllTombstones.Call(ctx, s.environment.Peers.Client(address), request)
	if rpc.CodeOf(err) == rpc.Unimplemented && cluster < version.Cluster3 {
		return nil // A server of release 0.2.0 syncs its tombstones within a second.
	}
	return err
}
