package volumeserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

func (s *Server) findDeletedContent(ctx context.Context, request *protocol.FindDeletedContentRequest) (*protocol.FindDeletedContentResponse, error) {
	return s.reclaimer.FindDeletedContent(ctx, request, func(ctx context.Context, local *replica.Replica) error {
		return s.maintenance.ApplyDeletes(ctx, local)
	})
}
