package metaserver

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (s *Server) serveListShardGroups(ctx context.Context, request *protocol.ListShardGroupsRequest) (*protocol.ListShardGroupsResponse, error) {
	release, err := s.admitBulkRead(ctx, max(request.MinIndex, request.KnownIndex))
	if err != nil {
		return nil, err
	}
	defer release()
	return s.state.ListShardGroups(request), nil
}

func (s *Server) serveActivateStripe(ctx context.Context, request *protocol.ActivateStripeRequest) (*protocol.Empty, error) {
	bounds, err := s.clock.ReadBounds(ctx)
	if err != nil {
		return nil, err
	}
	response, err := s.finishStripe(ctx, &metadata.FinishStripe{
		Volume: request.Volume, Id: request.StripeId, DescriptorDigest: request.DescriptorDigest, ShardBytes: request.ShardBytes, TimeUnix: bounds.Earliest.Unix(),
	})
	if err == nil {
		s.environment.Logger.Info("a stripe is active", "volume", request.Volume, "shard_bytes", request.ShardBytes)
	}
	return response, err
}

func (s *Server) serveAbortStripe(ctx context.Context, request *protocol.AbortStripeRequest) (*protocol.Empty, error) {
	s.environment.Logger.Warn("a volume server has aborted an encoding", "volume", request.Volume, "reason", request.Reason)
	return s.finishStripe(ctx, &metadata.FinishStripe{Volume: request.Volume, Id: request.StripeId, IsAborted: true})
}

func (s *Server) finishStripe(ctx context.Context, command *metadata.FinishStripe) (*protocol.Empty, error) {
	if err := s.state.CheckFinalized(); err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "%w", err)
	}
	if err := checkReportSize(command); err != nil {
		return nil, err
	}
	result, err := s.log.Propose(ctx, metadata.NewProposal(command))
	if err != nil {
		return nil, err
	}
	if err, _ = result.Value.(error); errors.Is(err, metadata.ErrInvalid) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	} else if err != nil {
		return nil, rpc.Errorf(rpc.Conflict, "%w", err)
	}
	return new(protocol.Empty), nil
}
