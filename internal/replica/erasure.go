package replica

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// erasureRetryInterval is how often the files that a disk keeps outside its open replicas are checked for deletes.
const erasureRetryInterval = time.Minute

// runErasure erases the disk's retired replicas and displaced copies.
func (m *Manager) runErasure(ctx context.Context, d *disk) {
	var kept []*storage.ReplicaStore
	for retry := time.Tick(erasureRetryInterval); ; {
		var retired []*storage.ReplicaStore
		select {
		case <-d.wakeErasure:
		case <-retry:
			retired, kept = kept, nil
			if err := m.eraseDisplacedCopies(ctx, d); err != nil && ctx.Err() == nil {
				m.config.Logger.Warn("erase displaced copies", "disk", d.Directory(), "error", err)
			}
		case <-ctx.Done():
			return
		}
		m.mutex.Lock()
		retired, d.retired = append(retired, d.retired...), nil
		m.mutex.Unlock()
		for _, store := range retired {
			if err := m.eraseRetired(d, store); err != nil && ctx.Err() == nil {
				m.config.Logger.Error("erase retired replica", "volume", store.ID().Volume, "error", err)
			}
			if m.uncommitted.subtract(store, nil) {
				kept = append(kept, store)
			}
		}
	}
}

// eraseRetired erases a retired replica, except for its uncommitted files; see uncommittedSet.
func (m *Manager) eraseRetired(d *disk, store *storage.ReplicaStore) error {
	// A full disk must still free space.
	if err := m.syncCatalog(d); err != nil && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	states, err := m.waitForFileStates(d, store.ID())
	if err != nil {
		return err
	}
	var stored, uncommitted storage.Bitmap
	// A volume is dropped only once no replica has such files.
	if isDropped := len(states.Volume.GetReplicas()) == 0; !isDropped {
		if stored, _, err = store.ListKeys(); err != nil {
			return err
		}
		uncommitted = stored.Subtract(states.Committed).Subtract(states.Deleted)
	}
	if m.uncommitted.put(store, uncommitted); uncommitted.Count() == 0 {
		return store.Erase()
	}
	if keys := slices.Collect(stored.Subtract(uncommitted).Keys()); len(keys) > 0 {
		if err := store.Discard(keys); err != nil {
			return err
		}
	}
	if store.GetStats().GarbageBytes == 0 {
		return nil
	}
	return store.Compact(m.ctx, nil)
}

// waitForFileStates returns once a metadata node with a confirmed history has answered.
func (m *Manager) waitForFileStates(d *disk, id storage.ReplicaID) (*protocol.GetFileStatesResponse, error) {
	for {
		states, err := m.loadFileStates(m.ctx, d, id)
		if code := rpc.CodeOf(err); !code.IsNodeSpecific() && code != rpc.Overloaded || !async.Sleep(m.ctx, session.HeartbeatInterval) {
			return states, err
		}
	}
}
