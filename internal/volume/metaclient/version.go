package metaclient

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// GetClusterVersion returns the highest cluster version that the metadata nodes have reported.
func (s *Session) GetClusterVersion() version.Cluster { return s.config.Version.Get() }

// HasMetadataNodeBelow reports whether a metadata node that answers before ctx ends lacks the cluster version expected.
func (s *Session) HasMetadataNodeBelow(ctx context.Context, expected version.Cluster) bool {
	var calls sync.WaitGroup
	var found atomic.Bool
	for _, node := range s.metadata.group.Clients() {
		calls.Go(func() {
			response, err := protocol.GetNodeVersion.Call(ctx, node, new(protocol.Empty))
			if err == nil && version.DecodeCluster(response.MaxClusterVersion) < expected {
				found.Store(true)
			}
		})
	}
	calls.Wait()
	return found.Load()
}
