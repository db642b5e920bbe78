package metaserver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const probedVolumeCount = 4

var errNoKeys = errors.New("no file id can be assigned: this node has no keys of a writable volume")

// ProbeUploads makes dry runs of uploads to a random sample of the writable volumes
// that have two available replicas. It returns one result for each.
func (s *Server) ProbeUploads(ctx context.Context) []error {
	volumes := s.state.WritableVolumes()
	results := make([]error, 0, probedVolumeCount)
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(volumes)) {
		volume := volumes[index]
		replicas := slices.DeleteFunc(slices.Clone(volume.Replicas), func(replica metadata.ReplicaPlacement) bool {
			return !s.takesUploads(replica.Server) || s.state.GetDiskHealth(replica.Server, replica.Disk) == metadata.DiskFailed
		})
		if !replicaset.HasUploadQuorum(len(replicas)) {
			continue
		}
		results = append(results, nil)
		result, coordinator := &results[len(results)-1], s.state.Server(replicas[rand.N(len(replicas))].Server)
		group.Go(func() { *result = s.probeUpload(ctx, volume.ID, coordinator.Location.Address) })
		if len(results) == cap(results) {
			break
		}
	}
	group.Wait()
	return results
}

func (s *Server) probeUpload(ctx context.Context, volume uint32, address string) error {
	if _, err := rpc.Ping.Call(ctx, s.environment.Peers.Client(address), new(rpc.Bytes)); err != nil {
		return fmt.Errorf("%w from %s: %w", protocol.ErrCoordinatorSilent, address, err)
	}
	request := &protocol.ProbeUploadRequest{Volume: volume, UploadToken: s.environment.Auth.IssueUploadToken(volume, 0, s.clock.EstimateTime().Add(s.policy.AssignLifetime))}
	if err := protocol.CallProbeUpload(ctx, s.environment.Peers, address, request); err != nil {
		return fmt.Errorf("volume %d at %w", volume, err)
	}
	for s.keys.Unconstrained.CountKeys() == 0 {
		if s.keys.Unconstrained.Wait(ctx) != nil {
			return errNoKeys
		}
	}
	return nil
}

func (s *Server) pingPeers(ctx context.Context, address string, peers []string) (silentPeers []string, err error) {
	response, err := protocol.PingPeers.Call(ctx, s.environment.Peers.Client(address), &protocol.ServerAddresses{Addresses: peers})
	return response.GetAddresses(), err
}
