package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const dropReportInterval = 15 * time.Second

// runDropReports reports the disk's emptied replicas, whose drop would otherwise need a call from a metadata node to this server.
func (m *Manager) runDropReports(ctx context.Context, d *disk) {
	for async.SleepUntilTick(ctx, dropReportInterval) {
		synced := new(protocol.VolumeReplicas)
		for _, store := range d.ListReplicas() {
			r := m.Get(store.ID().Volume)
			if r == nil || r.store != store || r.Volume().State != protocol.VolumeState_VOLUME_STATE_SEALED || store.GetStats().FileCount > 0 {
				continue
			}
			if _, err := m.persistAllTombstones(ctx, &protocol.GetFileStatesRequest{Volume: r.volumeID, Replica: r.id}); err == nil {
				synced.Replicas = append(synced.Replicas, &protocol.VolumeReplica{Volume: r.volumeID, Replica: r.id})
			}
		}
		if len(synced.Replicas) > 0 {
			m.session.ReportSyncedTombstones(synced)
		}
	}
}

// persistAllTombstones needs only the disk's catalog, so it also serves a replica without storage.
// With the code Misdirected, the caller does not count this server as unresponsive.
func (m *Manager) persistAllTombstones(ctx context.Context, request *protocol.GetFileStatesRequest) (*protocol.Empty, error) {
	states, err := m.session.GetFileStates(ctx, request.Volume, request.Replica)
	if err != nil {
		return nil, rpc.Errorf(rpc.Misdirected, "load the file states of volume %d: %v", request.Volume, err)
	}
	volume, deleted := states.Volume, bitmap.Bitmap(states.Deleted)
	if volume.GetState() != protocol.VolumeState_VOLUME_STATE_SEALED || bitmap.Bitmap(states.Committed).Subtract(deleted).Count() > 0 {
		return nil, rpc.Errorf(rpc.Misdirected, "the metadata nodes have not confirmed that volume %d is sealed and has no live file", request.Volume)
	}
	d := m.findLoadedDisk(volume.FindMember(request.Replica).GetDisk())
	if d == nil {
		return nil, rpc.Errorf(rpc.Misdirected, "no working disk has replica %d of volume %d", request.Replica, volume.Id)
	}
	// A later PutVolume would void the tombstones of new disputed keys.
	if recorded := d.catalog.GetVolume(volume.Id); !bytes.Equal(recorded.GetSecret(), volume.Secret) || !slices.Equal(recorded.GetDisputedKeys(), volume.DisputedKeys) {
		return nil, rpc.Errorf(rpc.Misdirected, "the catalog does not have the current state of volume %d", volume.Id)
	}
	d.catalog.AddTombstones(volume.Id, slices.Collect(deleted.Subtract(d.catalog.ListTombstonesExcept(volume.Id, nil)).Keys()))
	err = d.tombstoneSyncs.waitForSync(ctx)
	if r := m.Get(volume.Id); err != nil && vfs.ClassifyError(err) == vfs.ClassNoSpace && r != nil && r.disk == d {
		err = r.persistInStore(ctx, deleted)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Misdirected, "sync the tombstones of volume %d: %v", volume.Id, err)
	}
	return new(protocol.Empty), nil
}

// persistInStore makes the tombstones of those keys of deleted durable that the store has a record of.
func (r *Replica) persistInStore(ctx context.Context, deleted bitmap.Bitmap) error {
	persistKeys := func() error {
		stored, _, err := r.store.ListKeys()
		if err != nil {
			return err
		}
		keys := slices.Collect(stored.Intersect(deleted).Keys())
		for _, key := range keys {
			r.retainIfOpen(key)
		}
		if err := r.store.Delete(keys); err != nil {
			return err
		}
		err = r.store.PersistTombstones()
		// A volume that awaits its drop gets no compaction grant, and the next call needs space.
		if errors.Is(err, storage.ErrNoSpace) && !r.manager.IsCompactionPaused() {
			err = errors.Join(err, r.store.Compact(ctx, nil))
		}
		return err
	}
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		r.disk.Tasks().Go(func() { done(struct{}{}, persistKeys()) })
	})
	return err
}
