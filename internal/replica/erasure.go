package replica

import (
	"errors"
	"slices"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// eraseRetired erases a retired replica, except for the files that protocol.Volume.KeepsUncommitted protects.
func (m *Manager) eraseRetired(d *disk, store *storage.ReplicaStore) error {
	// A full disk must still free space.
	if err := m.syncCatalog(d); err != nil && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	states, err := m.waitForFileStates(store.ID())
	if err != nil {
		return err
	}
	if !states.Volume.GetKeepsUncommitted() {
		return store.Erase()
	}
	stored, _, err := store.ListKeys()
	if err != nil {
		return err
	}
	uncommitted := stored.Subtract(states.Committed).Subtract(states.Deleted)
	if uncommitted.Count() == 0 {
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
func (m *Manager) waitForFileStates(id storage.ReplicaID) (*protocol.GetFileStatesResponse, error) {
	for {
		states, err := m.session.GetFileStates(m.ctx, id.Volume, id.Replica)
		if code := rpc.CodeOf(err); !code.IsNodeSpecific() && code != rpc.Overloaded || !async.Sleep(m.ctx, session.HeartbeatInterval) {
			return states, err
		}
	}
}
