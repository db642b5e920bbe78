package reclaim

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// DiscardAbandoned turns into garbage the keys of uncommitted that provably never got 201, and returns the others.
func (s *Service) DiscardAbandoned(r *replica.Replica, uncommitted bitmap.Bitmap) (kept bitmap.Bitmap, err error) {
	members := r.Volume().ReplicaSet()
	if uncommitted.Count() == 0 || !r.IsOriginal() || !members.HasAllInitialVoters() {
		return uncommitted, nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, metaclient.RequestTimeout)
	defer cancel()
	evidence := retention.Evidence{Uncommitted: uncommitted}
	for _, member := range members[:replicaset.VoterCount] {
		request := &protocol.ListAcknowledgedKeysRequest{Volume: r.VolumeID(), Replica: member.Id}
		response, err := protocol.ListAcknowledgedKeys.Call(ctx, s.config.Peers.Client(member.Location.GetAddress()), request)
		if err != nil {
			if rpc.CodeOf(err) != rpc.Gone {
				r.SetRepairHint() // For another attempt.
			}
			return uncommitted, nil
		}
		evidence.Acknowledged = append(evidence.Acknowledged, response.Keys)
		kept.AddAll(uncommitted.Intersect(response.Keys))
	}
	evidence.Keys = slices.Collect(uncommitted.Subtract(kept).Keys())
	s.abandonedFiles.Add(float64(len(evidence.Keys)))
	return kept, discardUploads(r.Store(), evidence)
}
