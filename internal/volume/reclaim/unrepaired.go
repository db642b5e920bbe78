package reclaim

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// The comparisons of a disk's retired replicas run one at a time, at the repair rate. A file that no
// replica can supply must not wait for them, so a second worker offers those files. It erases nothing.

// unrepairedPollInterval is the pause between two passes over the retired replicas of a disk.
const unrepairedPollInterval = 10 * time.Second

func (s *Service) runUnrepairedOffers(ctx context.Context, d *replica.Disk) {
	for async.Sleep(ctx, unrepairedPollInterval) {
		failedAddresses := map[string]bool{}
		for _, store := range s.manager.ListRetiredStores(d) {
			if err := s.offerUnrepairedFiles(ctx, d, store, failedAddresses); err != nil {
				s.config.Logger.Debug("offer the files of a retired replica", "volume", store.ID().Volume, "error", err)
				break // The metadata nodes do not answer.
			}
		}
	}
}

// offerUnrepairedFiles offers the live files of a retired store that the replicas of its volume have failed to repair.
func (s *Service) offerUnrepairedFiles(ctx context.Context, d *replica.Disk, store *storage.ReplicaStore, failedAddresses map[string]bool) error {
	id := store.ID()
	volumes, err := s.session.FindVolumes(ctx, []uint32{id.Volume})
	volume := volumes[id.Volume]
	if err != nil || volume == nil || volume.IsDropped() || volume.FindMember(id.Replica) != nil {
		return err
	}
	unrepaired := s.findUnrepairedKeys(ctx, volume, failedAddresses)
	isStripeDamaged := s.isStripeUndecodable(ctx, volume)
	if unrepaired.Count() == 0 && !isStripeDamaged {
		return nil
	}
	states, err := s.manager.LoadFileStates(ctx, d, id)
	if err != nil || states.IsDropped() || !s.manager.MatchesCatalog(d, states.Volume) {
		return err
	}
	live := bitmap.Bitmap(states.Committed).Subtract(states.Deleted)
	if isStripeDamaged { // Index replicas start no repair until they get an offer.
		_ = s.checkEncoding(d, store, states.Volume, live, new(retention.Retirement)) // Only its offers matter here.
	}
	unrepaired = unrepaired.Intersect(live)
	scheme := digest.NewScheme(states.Volume.FormatVersion(), states.Volume.Secret)
	for key := range unrepaired.Keys() {
		if found, err := copies.Identify(scheme, store, key); err == nil {
			s.offerStoredCopies(states.Volume, map[uint32]copystate.ContentID{key: found}, false)
		}
	}
	s.offerUnheldCopies(d, store, states.Volume, unrepaired)
	return nil
}

// isStripeUndecodable reports whether volume has an index replica, and fewer intact shards have answered than a decoding needs.
func (s *Service) isStripeUndecodable(ctx context.Context, volume *protocol.Volume) bool {
	if !volume.HasIndexReplica() {
		return false
	}
	statuses, _ := s.config.Stripes.StatShards(ctx, volume.Stripe, volume.Stripe.GetDescriptorDigest()) // A shard without an answer has no status.
	intact := slices.DeleteFunc(statuses, func(status *protocol.ShardStatus) bool { return status == nil || status.IsCorrupt })
	return !replicaset.CanDecode(len(intact), int(volume.Stripe.GetDataCount()))
}

// findUnrepairedKeys returns the keys that every replica of volume that answers has failed to repair. It skips and extends failedAddresses.
func (s *Service) findUnrepairedKeys(ctx context.Context, volume *protocol.Volume, failedAddresses map[string]bool) (keys bitmap.Bitmap) {
	for _, member := range volume.Replicas {
		address := member.Location.GetAddress()
		if failedAddresses[address] {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
		response, err := protocol.ListUnrepairedKeys.Call(callCtx, s.config.Peers.BulkClient(address), &protocol.VolumeReplica{Volume: volume.Id, Replica: member.Id})
		cancel()
		if err != nil {
			failedAddresses[address] = rpc.CodeOf(err) != rpc.Misdirected
			continue
		}
		if keys == nil {
			keys = response.Keys
		}
		if keys = keys.Intersect(response.Keys); keys.Count() == 0 {
			return nil
		}
	}
	return keys
}

func (s *Service) listUnrepairedKeys(_ context.Context, request *protocol.VolumeReplica) (*protocol.UnrepairedKeys, error) {
	r := s.manager.Get(request.Volume)
	if r == nil || r.ID() != request.Replica {
		return nil, rpc.Errorf(rpc.Misdirected, "replica %d of volume %d is not open", request.Replica, request.Volume)
	}
	return &protocol.UnrepairedKeys{Keys: r.ListUnrepairedKeys()}, nil
}
