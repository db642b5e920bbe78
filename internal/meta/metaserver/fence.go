package metaserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// removeFencedDisks removes from request, and returns, the disks that must not register.
func (s *Server) removeFencedDisks(ctx context.Context, request *protocol.RegisterRequest) ([]*protocol.FencedDisk, error) {
	if len(s.listFencedDisks(request)) == 0 {
		return nil, nil // If this node lags, the state machine has the request sent again.
	}
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	fenced := s.listFencedDisks(request)
	request.Disks = slices.DeleteFunc(request.Disks, func(status *protocol.DiskStatus) bool {
		return slices.ContainsFunc(fenced, func(disk *protocol.FencedDisk) bool { return disk.Disk == status.Disk })
	})
	return fenced, nil
}

func (s *Server) listFencedDisks(request *protocol.RegisterRequest) (fenced []*protocol.FencedDisk) {
	current, admissions := s.log.History().GetPosition(), s.state.GetAdmissions(request)
	for _, offer := range request.Offers {
		if reason := metadata.DecideFence(admissions[offer.Disk], offer.Position, current); reason != protocol.NotFenced {
			fenced = append(fenced, &protocol.FencedDisk{Disk: offer.Disk, Reason: reason})
		}
	}
	return fenced
}

// isPositionLost reports whether position is of this cluster, and precedes its last declaration of loss.
// What only such a position has seen was given up, so it must not halt the node.
func (s *Server) isPositionLost(position *history.Position) bool {
	return position.IsLost(s.state.GetMinLossEpoch()) && s.log.History().Compare(position) != history.Foreign
}
