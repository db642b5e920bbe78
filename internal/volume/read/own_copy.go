package read

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// findOwnCopy serves protocol.FindOwnCopy. A damaged copy counts as a copy.
func (s *Service) findOwnCopy(ctx context.Context, request *protocol.FindCopiesRequest) (*protocol.FindCopiesResponse, error) {
	local, err := s.manager.Resolve(ctx, request.Volume)
	if err != nil {
		return nil, err
	}
	if local.ID() != request.Replica {
		return nil, rpc.Errorf(rpc.Misdirected, "the server has replica %d of volume %d, expected %d", local.ID(), request.Volume, request.Replica)
	}
	if active, err := local.FindStripe(ctx, request.Key); active != nil {
		isLost := func(index uint32) bool { return active.IsRecordInShard(request.Key, int(index)) }
		return &protocol.FindCopiesResponse{IsInShards: !slices.ContainsFunc(request.LostShards, isLost)}, nil
	} else if err != nil {
		return nil, err
	}
	read := &protocol.ReadCopyRequest{Volume: request.Volume, Key: request.Key, Holders: []uint32{local.ID()}, AcceptsUnverified: true}
	switch err := s.NewReader(local).serveCopy(ctx, read, func(*protocol.ReadCopyResponse) {}); {
	case errors.Is(err, storage.ErrNotFound):
		return new(protocol.FindCopiesResponse), nil
	case err == nil || s.manager.IsCopyCorrupt(local.Store(), request.Key, err):
		return &protocol.FindCopiesResponse{HasCopy: true}, nil
	default:
		return nil, err
	}
}
