package metaclient

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// GetRestartCount returns protocol.SyncResponse.RestartCount, as of the last barrier or later.
func (s *Session) GetRestartCount() uint32 { return s.feed.restartCount.Load() }

// ConfirmVolume calls protocol.ConfirmVolume, and returns within a second. key may be nil.
func (s *Session) ConfirmVolume(ctx context.Context, volume uint32, key *uint32) (mayBeSaved bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	response, err := s.metadata.confirmVolume.callOnce(ctx, &protocol.ConfirmRequest{Volume: volume, Key: key})
	if err != nil {
		return false, rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	return response.MayBeSaved, nil
}

// ClearVoter calls protocol.ClearVoter.
func (s *Session) ClearVoter(ctx context.Context, volume, replica uint32, retainedKeys []uint32) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	_, err := s.metadata.clearVoter.call(ctx, &protocol.ClearVoterRequest{Volume: volume, Replica: replica, RetainedKeys: retainedKeys})
	return err
}
