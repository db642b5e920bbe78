package confirmation

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ClearVoter serves protocol.ClearVoter. It is idempotent. A removed voter gains no copy, so only its first report and an empty one are recorded.
func (s *Service) ClearVoter(ctx context.Context, request *protocol.ClearVoterRequest) (*protocol.Empty, error) {
	if err := s.config.CatchUp(ctx); err != nil {
		return nil, err
	}
	if err := s.config.State.CheckFinalized(); err != nil {
		return nil, rpc.Errorf(rpc.Conflict, "%v", err)
	}
	for { // The change may lose a race against the controllers.
		volume := s.config.State.Volume(request.Volume)
		if volume == nil || !slices.Contains(volume.ListUnclearedVoters(), request.Replica) ||
			len(request.RetainedKeys) > 0 && volume.RetainedKeys[request.Replica] != nil {
			return new(protocol.Empty), nil
		}
		change := &metadata.VolumeChange{
			Action: metadata.VolumeChange_CLEAR_VOTER, Volume: volume.ID, Epoch: volume.Epoch, Replica: request.Replica, RetainedKeys: request.RetainedKeys,
		}
		if _, err := s.config.Log.Propose(ctx, metadata.NewProposal(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}})); err != nil {
			return nil, err
		}
	}
}
