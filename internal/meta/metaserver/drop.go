package metaserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// persistAllTombstones is controller.Config.PersistAllTombstones.
func (s *Server) persistAllTombstones(ctx context.Context, address string, request *protocol.GetFileStatesRequest) error {
	_, err := protocol.PersistAllTombstones.Call(ctx, s.environment.Peers.Client(address), request)
	return err
}
