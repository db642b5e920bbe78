package confirmation

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// mapSearchTimeout covers the creation of the replicas that replace a stripe, which must answer too.
const mapSearchTimeout = 5 * time.Second

// findMapInWaivedStripe returns the volume with id and the key of its map, or nil unless that may lie in shards that are declared lost.
func (s *Service) findMapInWaivedStripe(id uint32) (volume *metadata.Volume, key uint32) {
	if volume = s.config.State.Volume(id); volume == nil || volume.Stripe == nil || !volume.Stripe.IsRetiring {
		return nil, 0
	}
	mapVolume, key := protocol.UnpackFile(volume.Import.GetMapFile())
	if mapVolume != id {
		return nil, 0
	}
	return volume, key
}

// waiveMapInLostShards follows the waiver of a volume. It gives up the volume's map if every remaining replica denies having it.
// The held bits cannot show that, because an index replica holds every key of its stripe.
func (s *Service) waiveMapInLostShards(ctx context.Context, id uint32) error {
	for deadline := time.Now().Add(mapSearchTimeout); ; {
		volume, key := s.findMapInWaivedStripe(id)
		if volume == nil {
			return nil
		}
		copies, err := s.config.FindCopies(ctx, &protocol.FindCopiesRequest{Volume: id, Key: key})
		if err == nil && (copies.HasCopy || copies.IsInShards) {
			return nil
		}
		if err == nil {
			change := &metadata.VolumeChange{Action: metadata.VolumeChange_ACCEPT_LOSS, Volume: id, Epoch: volume.Epoch, IsMapLost: true}
			if _, err := s.config.Log.Propose(ctx, metadata.NewProposal(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}})); err != nil {
				return err
			}
		} else if time.Now().After(deadline) {
			return rpc.Errorf(rpc.Conflict, "the loss is accepted, but the map in import volume %d may be lost too; repeat the command, since %v", id, err)
		}
		if !async.Sleep(ctx, confirmationPollInterval) {
			return ctx.Err()
		}
	}
}
