package replica

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// After a restart of a majority of the metadata nodes or a rebuild, the log may lack commands that only other
// replicas have seen. A replica serves again once enough have confirmed the volume; see package readstate.

// confirmation has a replica's progress after those restarts. The counts are written under Replica.mutex.
type confirmation struct {
	// restartCount is that of protocol.ReplicaStatus. The replica has the tombstones that
	// the others repeated after the restart with confirmedRestartCount.
	restartCount, confirmedRestartCount atomic.Uint32
	// interruptedRestartCount is that of the last restart after which ListInterruptedUploads has read all keys.
	interruptedRestartCount uint32
	calls                   singleflight.Group
}

// recordRestartCountsLocked follows the addition of states, for which LoadFileStates has repeated the deletes.
func (r *Replica) recordRestartCountsLocked(states *protocol.GetFileStatesResponse) {
	if states.RestartCount > r.confirmation.restartCount.Load() {
		if states.ConfirmedRestartCount < states.RestartCount && acceptsRepeats(states.Volume) {
			r.status.sawUpload.Store(true) // This confirmation permits the seal, which must follow the repeated uploads.
		}
		r.confirmation.restartCount.Store(states.RestartCount)
	}
	r.raiseConfirmedCountLocked(states.ConfirmedRestartCount)
}

func (r *Replica) raiseConfirmedCountLocked(restartCount uint32) {
	r.confirmation.confirmedRestartCount.Store(max(r.confirmation.confirmedRestartCount.Load(), restartCount))
}

// IsConfirmed reports whether WaitUntilConfirmed would not wait.
func (r *Replica) IsConfirmed() bool {
	return r.confirmation.confirmedRestartCount.Load() >= r.manager.session.GetRestartCount()
}

// WaitUntilConfirmed returns nil once IsDeleted includes the deletes from before the last restart that the session knows of.
func (r *Replica) WaitUntilConfirmed(ctx context.Context, deadline time.Time) error {
	if r.IsConfirmed() {
		return nil
	}
	restartCount := r.manager.session.GetRestartCount()
	results := r.confirmation.calls.DoChan(strconv.Itoa(int(restartCount)), func() (any, error) { return nil, r.confirmVolume(restartCount) })
	select {
	case result := <-results:
		return result.Err
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return readstate.RefuseUnconfirmed.Refusal(r.volumeID)
}

func (r *Replica) confirmVolume(restartCount uint32) error {
	if _, err := r.manager.session.ConfirmVolume(r.manager.ctx, r.volumeID, nil); err != nil {
		return err
	}
	if _, err := r.LoadStates(r.manager.ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.raiseConfirmedCountLocked(restartCount)
	return nil
}

// mayLackCommits is true wherever metadata.State.MayLackCommits is. A server does not know which volumes precede the last restart.
func (r *Replica) mayLackCommits() bool {
	volume := r.Volume()
	return readstate.Commits{
		KeepsUncommitted: volume.KeepsUncommitted, IsRebuilt: volume.IsRebuilt(), IsImport: volume.Import != nil,
		MayPrecedeRestart: r.manager.session.GetRestartCount() > 0,
	}.MayBeLost()
}

// LookupSaved returns the record of a file that may be served, and otherwise the error for its read. The volume must be confirmed.
func (r *Replica) LookupSaved(ctx context.Context, key uint32) (*protocol.FileRecord, error) {
	var mayBeSaved bool
	record, err := r.LookupFile(ctx, key)
	if err == nil && record.State == protocol.FileState_FILE_STATE_NOT_SAVED && r.mayLackCommits() && !r.Volume().MayLackFiles {
		if mayBeSaved, err = r.manager.session.ConfirmVolume(ctx, r.volumeID, &key); err == nil {
			record, err = r.LookupFile(ctx, key) // A replica may have repeated the upload.
		}
	}
	if err != nil {
		return nil, err
	}
	return record, r.checkRead(readstate.Key{Recorded: record.State, IsDisputed: r.IsDisputed(key), MayBeSaved: mayBeSaved})
}

// IsDisputed reports whether only a diverged history has deleted key.
func (r *Replica) IsDisputed(key uint32) bool {
	_, found := slices.BinarySearch(r.Volume().DisputedKeys, key)
	return found
}

// checkRead returns nil if key may be served. The volume must be confirmed.
func (r *Replica) checkRead(key readstate.Key) error {
	volume := r.Volume()
	answer := readstate.Volume{HasQuorum: true, HasDisputedFiles: key.IsDisputed, MayLackFiles: volume.MayLackFiles, IsWaived: volume.IsWaived}.State().Decide(key)
	if answer == readstate.NotFound {
		return NewNotFoundError(key.Recorded)
	}
	return answer.Refusal(r.volumeID)
}

func (m *Manager) confirmReplica(ctx context.Context, request *protocol.ConfirmRequest) (*protocol.ConfirmResponse, error) {
	deadline := time.Now().Add(metaclient.RequestTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := m.session.WaitUntilStarted(ctx); err != nil {
		return nil, err
	}
	if _, err := m.session.WaitForBarrier(ctx, deadline); err != nil {
		return nil, err
	}
	if m.isEmptyLearner(request.Volume, request.Replica) || slices.Contains(m.listEmptyColocatedReplicas(request.Volume), request.Replica) {
		return new(protocol.ConfirmResponse), nil
	}
	r := m.findReplica(request.Volume, request.Replica)
	if r == nil || !r.WaitUntilLoaded(ctx) || r.confirmation.restartCount.Load() < request.RestartCount {
		return nil, rpc.Errorf(rpc.Unavailable, "replica %d of volume %d has not loaded its file states", request.Replica, request.Volume)
	}
	if request.Key == nil {
		return new(protocol.ConfirmResponse), nil
	}
	return r.describeUncommitted(*request.Key), nil
}

// isEmptyLearner reports whether a replica is the target of a move that has no storage yet, and no tombstone.
func (m *Manager) isEmptyLearner(volumeID, replicaID uint32) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	placed := m.unopened[volumeID]
	return placed != nil && placed.disk != nil && placed.id.Replica == replicaID && placed.volume.FindMember(replicaID).IsLearner() &&
		placed.disk.catalog.ListTombstonesExcept(volumeID, nil).Count() == 0
}

// describeUncommitted returns the replica's readstate.Evidence for a key without a commit.
func (r *Replica) describeUncommitted(key uint32) *protocol.ConfirmResponse {
	r.mutex.RLock()
	isCommitted := r.states.Classify(key).IsSeenSaved
	r.mutex.RUnlock()
	if isCommitted || r.disk.catalog.GetMark(r.volumeID, key) != 0 {
		return &protocol.ConfirmResponse{MayBeSaved: true}
	}
	_, err := r.store.Stat(key)
	isStored := !errors.Is(err, storage.ErrNotFound) && !errors.Is(err, storage.ErrDeleted)
	return &protocol.ConfirmResponse{MayBeSaved: isStored, LacksProof: !r.disk.HasOnlySavedFiles(r.store), IsUnacknowledged: r.IsOriginal()}
}

// NewNotFoundError returns the error for the read of a file that is deleted or not saved.
func NewNotFoundError(state protocol.FileState) error {
	if state == protocol.FileState_FILE_STATE_DELETED {
		return rpc.Errorf(rpc.NotFound, rpc.DeletedMarker)
	}
	return rpc.Errorf(rpc.NotFound, "the file was never saved")
}
