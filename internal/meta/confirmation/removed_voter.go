package confirmation

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ClearVoter serves protocol.ClearVoter. It is idempotent.
func (s *Service) ClearVoter(ctx context.Context, request *protocol.GetFileStatesRequest) (*protocol.Empty, error) {
	if err := s.config.CatchUp(ctx); err != nil {
		return nil, err
	}
	if err := s.config.State.CheckFinalized(); err != nil {
		return nil, rpc.Errorf(rpc.Conflict, "%v", err)
	}
	for { // The change may lose a race against the controllers.
		volume := s.config.State.Volume(request.Volume)
		if volume == nil || !slices.Contains(volume.ListUnclearedVoters(), request.Replica) {
			return new(protocol.Empty), nil
		}
		change := &metadata.VolumeChange{Action: metadata.VolumeChange_CLEAR_VOTER, Volume: volume.ID, Epoch: volume.Epoch, Replica: request.Replica}
		if _, err := s.config.Log.Propose(ctx, metadata.NewProposal(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}})); err != nil {
			return nil, err
		}
	}
}
