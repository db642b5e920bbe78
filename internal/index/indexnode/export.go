package indexnode

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxExportCount backups can read a checkpoint of one node at once. Their transfers follow those of the peers, and the
// remainder of a checkpoint's id is the index among them.
const maxExportCount = 4

var errExportsBusy = rpc.Errorf(rpc.Unavailable, "this index node has too many exports in progress")

func (r *replica) listExports() []transfer { return r.transfers[len(r.node.config.Addresses):] }

func (r *replica) exportCheckpoint(ctx context.Context, request *indexrpc.ExportRequest) (_ *indexrpc.ExportResponse, err error) {
	startTime, checkpointID := time.Now(), request.CheckpointId
	if len(request.StartKey) == 0 {
		if checkpointID, err = r.startExport(ctx); err != nil {
			return nil, err
		}
	}
	response, err := r.readExport(checkpointID, request.StartKey)
	r.node.limitRate(ctx, startTime, len(response.GetPage()))
	return response, err
}

// startExport takes a checkpoint with every command that was committed before the call.
func (r *replica) startExport(ctx context.Context) (checkpointID uint64, _ error) {
	if err := r.waitForWrites(ctx, nil); err != nil {
		return 0, err
	}
	for index := range maxExportCount {
		checkpointID = uint64(rand.Uint32())*maxExportCount + uint64(index)
		if isStarted, err := r.tryStartExport(checkpointID); isStarted || err != nil {
			return checkpointID, err
		}
	}
	return 0, errExportsBusy
}

func (r *replica) tryStartExport(checkpointID uint64) (isStarted bool, err error) {
	t := &r.listExports()[checkpointID%maxExportCount]
	if !t.mutex.TryLock() {
		return false, nil
	}
	defer t.mutex.Unlock()
	if t.checkpoint != nil || t.isStopped {
		return false, nil
	}
	t.checkpointID, t.lastReadTime = checkpointID, time.Now()
	t.checkpoint, err = r.store.NewCheckpoint()
	return err == nil, err
}

func (r *replica) readExport(checkpointID uint64, startKey []byte) (*indexrpc.ExportResponse, error) {
	t := &r.listExports()[checkpointID%maxExportCount]
	if !t.mutex.TryLock() {
		return nil, errExportsBusy
	}
	defer t.mutex.Unlock()
	if t.checkpoint == nil || t.checkpointID != checkpointID {
		return nil, rpc.Errorf(rpc.Gone, "checkpoint %x has expired", checkpointID)
	}
	t.lastReadTime = time.Now()
	state, err := names.ReadState(t.checkpoint)
	if err != nil {
		return nil, err
	}
	response := &indexrpc.ExportResponse{CheckpointId: checkpointID, HistoryId: state.HistoryId, Sequence: state.Sequence}
	if response.Page, response.NextKey, err = t.checkpoint.ReadPage(startKey, r.node.config.Limits.PageBytes); err != nil || response.NextKey != nil {
		return response, err
	}
	return response, t.closeCheckpoint()
}
