package indexnode

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// checkpointIdleTimeout is how long a checkpoint outlives its last read.
const checkpointIdleTimeout = time.Minute

// transfer is what a replica keeps for one peer that catches up from it, or for one export.
type transfer struct {
	mutex        sync.Mutex
	cursor       journal.Cursor
	checkpoint   *pebblestore.Checkpoint // may be nil
	checkpointID uint64
	lastReadTime time.Time
	isStopped    bool
}

// lockTransfer returns the requester's transfer, with its mutex locked. It refuses a concurrent
// request, so that retries do not accumulate behind a slow disk.
func (r *replica) lockTransfer(requester *indexrpc.Requester) (*transfer, error) {
	if expectedID := r.node.config.formatIndexID(); requester.GetClusterId() != expectedID || int64(requester.GetNodeIndex()) >= int64(len(r.node.config.Addresses)) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "requester is node %d of cluster %q, expected one of the %d nodes of %q",
			requester.GetNodeIndex(), requester.GetClusterId(), len(r.node.config.Addresses), expectedID)
	}
	if own := r.log.GetIncarnation(); requester.SourceIncarnation != nil && *requester.SourceIncarnation != own {
		return nil, rpc.Errorf(rpc.Conflict, "this node has incarnation %x, and the requester expects %x", own, *requester.SourceIncarnation)
	}
	t := &r.transfers[requester.GetNodeIndex()]
	if !t.mutex.TryLock() {
		return nil, rpc.Errorf(rpc.Unavailable, "another read of node %d is in progress", requester.GetNodeIndex())
	}
	return t, nil
}

func (r *replica) readJournal(_ context.Context, request *indexrpc.ReadJournalRequest) (*indexrpc.ReadJournalResponse, error) {
	t, err := r.lockTransfer(request.Requester)
	if err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	records, err := r.journal.Read(&t.cursor, request.FirstSequence, int64(r.node.config.Limits.PageBytes))
	if needsCheckpoint(err) && !isReadFault(err) {
		return nil, rpc.Errorf(rpc.Gone, "%w", err)
	}
	response := &indexrpc.ReadJournalResponse{}
	for _, record := range records {
		response.Records = record.AppendTo(response.Records)
	}
	return response, err
}

func (r *replica) readCheckpoint(_ context.Context, request *indexrpc.ReadCheckpointRequest) (*indexrpc.ReadCheckpointResponse, error) {
	t, err := r.lockTransfer(request.Requester)
	if err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	if t.checkpoint == nil || t.checkpointID != request.CheckpointId {
		if len(request.StartKey) > 0 || t.isStopped {
			return nil, rpc.Errorf(rpc.Gone, "checkpoint %x has expired", request.CheckpointId)
		}
		if err := t.closeCheckpoint(); err != nil {
			return nil, err
		}
		if t.checkpoint, err = r.store.NewCheckpoint(); err != nil {
			return nil, err
		}
		t.checkpointID = rand.Uint64() | 1
	}
	t.lastReadTime = time.Now()
	page, nextKey, err := t.checkpoint.ReadPage(request.StartKey, r.node.config.Limits.PageBytes)
	return &indexrpc.ReadCheckpointResponse{CheckpointId: t.checkpointID, Page: page, NextKey: nextKey}, err
}

func (t *transfer) closeCheckpoint() error {
	checkpoint := t.checkpoint
	if checkpoint == nil {
		return nil
	}
	t.checkpoint = nil
	return checkpoint.Close()
}

// expireCheckpoints closes idle checkpoints, and all of them when ctx ends.
func (r *replica) expireCheckpoints(ctx context.Context) (err error) {
	for isStopped := false; !isStopped; {
		isStopped = !async.SleepUntilTick(ctx, checkpointIdleTimeout/2)
		for index := range r.transfers {
			t := &r.transfers[index]
			t.mutex.Lock()
			if t.isStopped = isStopped; isStopped || time.Since(t.lastReadTime) > checkpointIdleTimeout {
				err = errors.Join(err, t.closeCheckpoint())
			}
			t.mutex.Unlock()
		}
	}
	return err
}
