package replica

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// After a restart of a majority of the metadata nodes, the log may lack commands that only other replicas have
// seen. A replica serves again once two have confirmed the volume; see metadata.ConfirmationQuorum.

// recordRestartCountsLocked follows the addition of states, for which loadFileStates has repeated the deletes.
func (r *Replica) recordRestartCountsLocked(states *protocol.GetFileStatesResponse) {
	if states.RestartCount > r.restartCount.Load() {
		if states.ConfirmedRestartCount < states.RestartCount && acceptsRepeats(states.Volume) {
			r.sawUpload.Store(true) // This confirmation permits the seal, which must follow the repeated uploads.
		}
		r.restartCount.Store(states.RestartCount)
	}
	r.raiseConfirmedCountLocked(states.ConfirmedRestartCount)
}

func (r *Replica) raiseConfirmedCountLocked(restartCount uint32) {
	r.confirmedRestartCount.Store(max(r.confirmedRestartCount.Load(), restartCount))
}

// IsConfirmed reports whether WaitUntilConfirmed would not wait.
func (r *Replica) IsConfirmed() bool {
	return r.confirmedRestartCount.Load() >= r.manager.session.GetRestartCount()
}

// WaitUntilConfirmed returns nil once IsDeleted includes the deletes from before the last restart that the session knows of.
func (r *Replica) WaitUntilConfirmed(ctx context.Context, deadline time.Time) error {
	if r.IsConfirmed() {
		return nil
	}
	restartCount := r.manager.session.GetRestartCount()
	results := r.confirmations.DoChan(strconv.Itoa(int(restartCount)), func() (any, error) { return nil, r.confirmVolume(restartCount) })
	select {
	case result := <-results:
		return result.Err
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return rpc.Errorf(rpc.Unavailable, "the replicas have not confirmed volume %d since the metadata nodes restarted", r.volumeID)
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

// mayLackCommits reports whether the volume may have been open at a restart of a majority.
func (r *Replica) mayLackCommits() bool {
	volume := r.Volume()
	return volume.KeepsUncommitted && volume.Import == nil && r.manager.session.GetRestartCount() > 0
}

// lookUpConfirmedFile is LookupFile, but fails for an unsaved key unless two replicas rule out a lost commit.
func (r *Replica) lookUpConfirmedFile(ctx context.Context, key uint32) (*protocol.FileRecord, error) {
	mayBeSaved, err := r.manager.session.ConfirmVolume(ctx, r.volumeID, &key)
	if err != nil {
		return nil, err
	}
	record, err := r.LookupFile(ctx, key)
	if err == nil && mayBeSaved && record.State == protocol.FileState_FILE_STATE_NOT_SAVED && !r.Volume().MayLackFiles {
		return nil, protocol.ErrCommitMayBeLost
	}
	return record, err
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
	if m.isEmptyTarget(request.Volume, request.Replica) {
		return new(protocol.ConfirmResponse), nil
	}
	r := m.Get(request.Volume)
	if r == nil || r.id != request.Replica || !r.waitUntilLoaded(ctx) || r.restartCount.Load() < request.RestartCount {
		return nil, rpc.Errorf(rpc.Unavailable, "replica %d of volume %d has not loaded its file states", request.Replica, request.Volume)
	}
	return &protocol.ConfirmResponse{MayBeSaved: request.Key != nil && r.mayBeSaved(*request.Key, request.RestartCount)}, nil
}

// isEmptyTarget reports whether a replica is the target of a move that has no storage yet, and no tombstone.
func (m *Manager) isEmptyTarget(volumeID, replicaID uint32) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	placed := m.unopened[volumeID]
	return placed != nil && placed.disk != nil && placed.id.Replica == replicaID && placed.volume.FindMember(replicaID).GetReplaces() != 0 &&
		placed.disk.catalog.ListTombstonesExcept(volumeID, nil).Count() == 0
}

// mayBeSaved reports whether key has a commit mark, or a copy whose upload this replica has yet to repeat after the restart with restartCount.
func (r *Replica) mayBeSaved(key, restartCount uint32) bool {
	if r.disk.catalog.GetMark(r.volumeID, key) != 0 {
		return true
	}
	if !r.MayHaveLostCommits() {
		return false
	}
	r.mutex.RLock()
	isListed, isInterrupted := r.interruptedRestartCount >= restartCount, r.interrupted.Contains(key)
	r.mutex.RUnlock()
	if isListed {
		return isInterrupted
	}
	_, err := r.store.Stat(key)
	return !errors.Is(err, storage.ErrNotFound) && !errors.Is(err, storage.ErrDeleted)
}
