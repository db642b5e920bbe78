package reclaim

import (
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// saveTombstones makes the tombstones of a retired store durable elsewhere: in the catalog or, on a full disk, at two replicas.
func (s *Service) saveTombstones(d *replica.Disk, store *storage.ReplicaStore, states *protocol.GetFileStatesResponse) error {
	volumeID, deleted := store.ID().Volume, bitmap.Bitmap(states.Deleted)
	d.Catalog().AddTombstones(volumeID, slices.Collect(deleted.Subtract(d.Catalog().ListTombstonesExcept(volumeID, nil)).Keys()))
	err := s.manager.SyncTombstones(d)
	if err != nil && vfs.ClassifyError(err) == vfs.ClassNoSpace {
		err = s.preserveTombstones(d, store, states)
	}
	return err
}

// preserveTombstones follows a sync of the catalog that found no space.
func (s *Service) preserveTombstones(d *replica.Disk, store *storage.ReplicaStore, states *protocol.GetFileStatesResponse) error {
	stored, tombstones, err := store.ListKeys()
	if err != nil || tombstones.Count() == 0 {
		return err
	}
	if !states.IsDropped() {
		return s.deletes.CopyTombstones(states.Volume, tombstones.Intersect(states.Deleted))
	}
	// The volume is dropped, and the space of its files lets the catalog record that.
	if err = discardCopies(store, retention.Evidence{Keys: slices.Collect(stored.Keys()), IsDropped: states.IsDropped()}); err == nil {
		err = store.Compact(s.ctx, nil)
	}
	syncErr := s.manager.SyncTombstones(d)
	// The freed space may have refilled the file system's reserved blocks instead.
	if syncErr != nil && vfs.ClassifyError(syncErr) == vfs.ClassNoSpace {
		syncErr = d.Catalog().SyncDropMarker(store.ID().Volume)
	}
	if syncErr != nil {
		return errors.Join(syncErr, err)
	}
	return nil
}
