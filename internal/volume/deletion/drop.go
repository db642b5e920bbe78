package deletion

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
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

const dropReportInterval = 15 * time.Second

// runDropReports reports the disk's emptied replicas, whose drop would otherwise need a call from a metadata node to this server.
func (s *Service) runDropReports(ctx context.Context, d *replica.Disk) {
	for async.SleepUntilTick(ctx, dropReportInterval) {
		synced := new(protocol.VolumeReplicas)
		for _, store := range d.ListReplicas() {
			r := s.manager.Get(store.ID().Volume)
			if r == nil || r.Store() != store || r.Volume().State != protocol.VolumeState_VOLUME_STATE_SEALED || r.GetStats().FileCount > 0 {
				continue
			}
			if _, err := s.persistAllTombstones(ctx, &protocol.GetFileStatesRequest{Volume: r.VolumeID(), Replica: r.ID()}); err == nil {
				synced.Replicas = append(synced.Replicas, &protocol.VolumeReplica{Volume: r.VolumeID(), Replica: r.ID()})
			}
		}
		if len(synced.Replicas) > 0 {
			s.session.ReportSyncedTombstones(synced)
		}
	}
}

// persistAllTombstones needs only the disk's catalog, so it also serves a replica without storage.
// With the code Misdirected, the caller does not count this server as unresponsive.
func (s *Service) persistAllTombstones(ctx context.Context, request *protocol.GetFileStatesRequest) (*protocol.Empty, error) {
	states, err := s.session.GetFileStates(ctx, request.Volume, request.Replica)
	if err != nil {
		return nil, rpc.Errorf(rpc.Misdirected, "load the file states of volume %d: %v", request.Volume, err)
	}
	volume, deleted := states.Volume, bitmap.Bitmap(states.Deleted)
	if volume.GetState() != protocol.VolumeState_VOLUME_STATE_SEALED || bitmap.Bitmap(states.Committed).Subtract(deleted).Count() > 0 {
		return nil, rpc.Errorf(rpc.Misdirected, "the metadata nodes have not confirmed that volume %d is sealed and has no live file", request.Volume)
	}
	d := s.manager.FindLoadedDisk(volume.FindMember(request.Replica).GetDisk())
	if d == nil {
		return nil, rpc.Errorf(rpc.Misdirected, "no working disk has replica %d of volume %d", request.Replica, volume.Id)
	}
	// A later PutVolume would void the tombstones of new disputed keys.
	if recorded := d.Catalog().GetVolume(volume.Id); !bytes.Equal(recorded.GetSecret(), volume.Secret) || !slices.Equal(recorded.GetDisputedKeys(), volume.DisputedKeys) {
		return nil, rpc.Errorf(rpc.Misdirected, "the catalog does not have the current state of volume %d", volume.Id)
	}
	d.Catalog().AddTombstones(volume.Id, slices.Collect(deleted.Subtract(d.Catalog().ListTombstonesExcept(volume.Id, nil)).Keys()))
	err = d.WaitForCatalogSync(ctx)
	if r := s.manager.Get(volume.Id); err != nil && vfs.ClassifyError(err) == vfs.ClassNoSpace && r != nil && r.Disk() == d {
		err = s.persistInStore(ctx, r, deleted)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Misdirected, "sync the tombstones of volume %d: %v", volume.Id, err)
	}
	return new(protocol.Empty), nil
}

// persistInStore makes the tombstones of those keys of deleted durable that the store has a record of.
func (s *Service) persistInStore(ctx context.Context, r *replica.Replica, deleted bitmap.Bitmap) error {
	if r.IsIndex() {
		return syncIndexTombstones(ctx, r)
	}
	persistKeys := func() error {
		stored, _, err := r.Store().ListKeys()
		if err != nil {
			return err
		}
		keys := slices.Collect(stored.Intersect(deleted).Keys())
		if err := r.PrepareTombstones(keys); err != nil {
			return err
		}
		if err := r.Store().Delete(keys); err != nil {
			return err
		}
		err = r.Store().PersistTombstones()
		// A volume that awaits its drop gets no compaction grant, and the next call needs space.
		if errors.Is(err, storage.ErrNoSpace) && !s.manager.IsCompactionPaused() {
			err = errors.Join(err, r.Store().Compact(ctx, nil))
		}
		return err
	}
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		r.Disk().Tasks().Go(func() { done(struct{}{}, persistKeys()) })
	})
	return err
}
