package metaclient

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ErrCoordinatorRefused is the cause of the error of a delete whose coordinator is not a current replica, or is new in its volume.
var ErrCoordinatorRefused = errors.New("this replica may not coordinate the delete")

type pendingDelete struct {
	file        uint64
	coordinator *protocol.DeleteCoordinator
}

// Delete commits a tombstone, within a second. Only the file of an import volume may have an empty coordinator.
func (s *Session) Delete(ctx context.Context, file uint64, coordinator *protocol.DeleteCoordinator) error {
	refusal, err := s.deletes.call(ctx, pendingDelete{file, coordinator})
	if err == nil && refusal != "" {
		return rpc.Errorf(rpc.Unavailable, "%w: %s", ErrCoordinatorRefused, refusal)
	}
	return err
}

// RepeatDeletes commits, as background work, tombstones that the log has had and lost.
func (s *Session) RepeatDeletes(ctx context.Context, files []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	_, err := s.metadata.delete.call(ctx, &protocol.DeleteRequest{Files: files, IsRepeat: true})
	return err
}

// sendDeletes returns the reason for each refusal, and "" for each file that is deleted.
func (s *Session) sendDeletes(ctx context.Context, deletes []pendingDelete) (refusals []string, err error) {
	request := &protocol.DeleteRequest{Files: make([]uint64, len(deletes)), Coordinators: make([]*protocol.DeleteCoordinator, len(deletes))}
	for index, pending := range deletes {
		request.Files[index], request.Coordinators[index] = pending.file, pending.coordinator
	}
	response, err := s.metadata.delete.call(ctx, request)
	reasons := make(map[uint64]string, len(response.GetRefusals()))
	for _, refusal := range response.GetRefusals() {
		reasons[refusal.File] = refusal.Reason
	}
	refusals = make([]string, len(deletes))
	for index, pending := range deletes {
		refusals[index] = reasons[pending.file]
	}
	return refusals, err
}
