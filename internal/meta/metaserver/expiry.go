package metaserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// persistExpiry implements keypool.Config.PersistExpiry. A rebuild without one replica then finds the expiry of every assigned key.
func (s *Server) persistExpiry(ctx context.Context, keys metadata.KeyRange) bool {
	volume := s.state.Volume(keys.Volume)
	if volume == nil {
		return false
	}
	request := &protocol.PersistExpiryRequest{Volume: keys.Volume, EndKey: keys.FirstKey + keys.Count}
	voters := slices.DeleteFunc(slices.Clone(volume.Replicas), metadata.ReplicaPlacement.IsLearner)
	results := make(chan error, len(voters))
	for _, voter := range voters {
		peer := s.environment.Peers.Client(s.state.Server(voter.Server).Location.Address)
		protocol.PersistExpiry.Start(peer, request, func(_ *protocol.Empty, err error) { results <- err })
	}
	storedCount := 0
	for range voters {
		select {
		case <-ctx.Done():
			return false
		case err := <-results:
			if err == nil {
				storedCount++
			}
		}
		if replicaset.HasUploadQuorum(storedCount) {
			return true
		}
	}
	return false
}
