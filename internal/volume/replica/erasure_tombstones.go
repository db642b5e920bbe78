package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// tombstonePageLength is the number of tombstones in a call of copyTombstones. A full disk syncs for each.
const tombstonePageLength = 128

// syncTombstones makes the tombstones and drops durable that the catalog of d has in memory.
func (m *Manager) syncTombstones(d *disk) error {
	ctx, cancel := context.WithTimeout(m.ctx, metaclient.RequestTimeout)
	defer cancel()
	return d.tombstoneSyncs.waitForSync(ctx)
}

// eraseStore erases a retired store once its tombstones are durable elsewhere: in the catalog or, on a full disk, at two replicas.
func (m *Manager) eraseStore(d *disk, store *storage.ReplicaStore, states *protocol.GetFileStatesResponse) error {
	volumeID, deleted := store.ID().Volume, bitmap.Bitmap(states.Deleted)
	d.catalog.AddTombstones(volumeID, slices.Collect(deleted.Subtract(d.catalog.ListTombstonesExcept(volumeID, nil)).Keys()))
	err := m.syncTombstones(d)
	if err != nil && vfs.ClassifyError(err) == vfs.ClassNoSpace {
		err = m.preserveTombstones(d, store, states)
	}
	if err != nil {
		return fmt.Errorf("the replica is kept until its tombstones are durable elsewhere: %w", err)
	}
	return store.Erase()
}

// preserveTombstones follows a sync of the catalog that found no space.
func (m *Manager) preserveTombstones(d *disk, store *storage.ReplicaStore, states *protocol.GetFileStatesResponse) error {
	stored, tombstones, err := store.ListKeys()
	if err != nil || tombstones.Count() == 0 {
		return err
	}
	if len(states.Volume.GetReplicas()) > 0 {
		return m.replicateTombstones(states.Volume, tombstones.Intersect(states.Deleted))
	}
	// The volume is dropped, and the space of its files lets the catalog record that.
	if err = store.DiscardCopies(slices.Collect(stored.Keys())); err == nil {
		err = store.Compact(m.ctx, nil)
	}
	syncErr := m.syncTombstones(d)
	// The freed space may have refilled the file system's reserved blocks instead.
	if syncErr != nil && vfs.ClassifyError(syncErr) == vfs.ClassNoSpace {
		syncErr = d.catalog.SyncDropMarker(store.ID().Volume)
	}
	if syncErr != nil {
		return errors.Join(syncErr, err)
	}
	return nil
}

// replicateTombstones returns nil once a quorum of the voters of volume have synced the tombstones of keys.
func (m *Manager) replicateTombstones(volume *protocol.Volume, keys bitmap.Bitmap) error {
	var files []uint64
	for key := range keys.Keys() {
		files = append(files, protocol.PackFile(volume.Id, key))
	}
	var failures []error
	for index, address := range volume.ListWitnessAddresses() {
		if err := m.copyTombstones(address, volume.FindNewestDiskAt(address), files); err != nil {
			failures = append(failures, err)
		} else if index+1-len(failures) == replicaset.Quorum {
			return nil
		}
	}
	return fmt.Errorf("the disk is full, and fewer than %d other replicas have synced them: %v", replicaset.Quorum, failures)
}

func (m *Manager) copyTombstones(address string, expectedDisk uint64, files []uint64) error {
	for page := range slices.Chunk(files, tombstonePageLength) {
		ctx, cancel := context.WithTimeout(m.ctx, metaclient.RequestTimeout)
		_, err := m.callPersistTombstones(ctx, address, &protocol.DeleteRequest{Files: page, ExpectedDisk: expectedDisk})
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
