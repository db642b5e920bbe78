package volumeserver

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

func (s *Server) registerProbe(server *rpc.Server, peers *rpc.Pool) {
	protocol.ProbeUpload.Handle(server, func(ctx context.Context, request *protocol.ProbeUploadRequest) (*protocol.Empty, error) {
		if request.UploadToken != "" {
			if err := s.auth.VerifyUploadToken(request.UploadToken, request.Volume, 0); err != nil {
				return nil, fmt.Errorf("a new upload token is refused: %w", err)
			}
		}
		if err := s.uploadBuffers.Reserve(0, bufferpool.ShareRequest); err != nil {
			return nil, err
		}
		return uploadProber{s.manager, peers}.probeUpload(ctx, request)
	})
	protocol.PingPeers.Handle(server, func(ctx context.Context, request *protocol.ServerAddresses) (*protocol.ServerAddresses, error) {
		return &protocol.ServerAddresses{Addresses: listSilentPeers(ctx, peers, request.Addresses)}, nil
	})
}

// maxConcurrentPings keeps the handshakes with hundreds of peers from delaying each other past their timeouts.
const maxConcurrentPings = 64

// listSilentPeers returns the addresses that do not answer a ping.
func listSilentPeers(ctx context.Context, peers *rpc.Pool, addresses []string) []string {
	ctx, cancel := context.WithTimeout(ctx, protocol.PingPeersTimeout)
	defer cancel()
	silent := make([]string, len(addresses))
	var pings errgroup.Group
	pings.SetLimit(maxConcurrentPings)
	for index, address := range addresses {
		pings.Go(func() error {
			if _, err := rpc.Ping.Call(ctx, peers.ProbeClient(address), new(rpc.Bytes)); err != nil {
				silent[index] = address
			}
			return nil
		})
	}
	_ = pings.Wait()
	return slices.DeleteFunc(silent, func(address string) bool { return address == "" })
}

// uploadProber serves protocol.ProbeUpload.
type uploadProber struct {
	manager *replica.Manager
	peers   *rpc.Pool
}

func (p uploadProber) probeUpload(ctx context.Context, request *protocol.ProbeUploadRequest) (*protocol.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	local, err := p.manager.Resolve(ctx, request.Volume)
	switch {
	case err != nil:
		return nil, err
	case local.GetFreeBytes() == 0:
		return nil, rpc.Errorf(rpc.NoSpace, "no space left on the disk")
	case request.IsForwarded:
		return new(protocol.Empty), nil
	}
	if err := p.manager.CheckReady(ctx); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(local.Volume().Replicas), func(member *protocol.VolumeMember) bool { return member.Id == local.ID() })
	return new(protocol.Empty), p.findSecondVoter(ctx, request.Volume, others)
}

// findSecondVoter returns nil as soon as one of members passes the probe.
func (p uploadProber) findSecondVoter(ctx context.Context, volume uint32, members []*protocol.VolumeMember) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make([]error, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		group.Go(func() {
			request := &protocol.ProbeUploadRequest{Volume: volume, IsForwarded: true}
			if results[index] = protocol.CallProbeUpload(ctx, p.peers, member.Location.GetAddress(), request); results[index] == nil {
				cancel()
			}
		})
	}
	group.Wait()
	if slices.Contains(results, nil) {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "no second replica could store a file: %v", results)
}
