package deletion

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

func (s *Service) persistTombstones(ctx context.Context, request *protocol.DeleteRequest) (*protocol.PersistResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	replicas, err := s.persistDeletes(ctx, request.Files, request.ExpectedDisk)
	if errors.Is(err, storage.ErrNoRecord) {
		return nil, rpc.Errorf(rpc.NotFound, "%v", err)
	} else if err != nil {
		// With this code, the caller does not count this server as unresponsive.
		return nil, rpc.Errorf(rpc.Misdirected, "%v", err)
	}
	return replica.NewPersistResponse(replicas...), nil
}

// replicaKeys are keys of one replica.
type replicaKeys struct {
	*replica.Replica
	keys []uint32
}

func (s *Service) persistDeletes(ctx context.Context, files []uint64, expectedDisk uint64) (replicas []*replica.Replica, err error) {
	keysByVolume := map[uint32][]uint32{}
	for _, file := range files {
		volume, key := protocol.UnpackFile(file)
		keysByVolume[volume] = append(keysByVolume[volume], key)
	}
	var deletes []replicaKeys
	for _, volume := range slices.Sorted(maps.Keys(keysByVolume)) {
		r, err := s.manager.Resolve(ctx, volume)
		if errors.Is(err, replica.ErrDropped) {
			err = s.persistDrop(ctx, volume)
		} else if err == nil {
			deletes = append(deletes, replicaKeys{r, keysByVolume[volume]})
		}
		if err != nil {
			return nil, err
		}
	}
	// The caller may follow a diverged history, in which a key is that of another file.
	s.lookUpDeletes(ctx, deletes)
	for _, part := range deletes {
		if err := part.CheckExpectedDisk(expectedDisk); err != nil {
			return nil, err
		}
		for _, key := range part.keys {
			if !part.IsDeleted(key) {
				return nil, fmt.Errorf("the metadata nodes have not confirmed the delete of key %d of volume %d", key, part.VolumeID())
			}
		}
		part.Disk().Catalog().AddTombstones(part.VolumeID(), part.keys) // A concurrent MarkDeleted may not have done so yet.
		replicas = append(replicas, part.Replica)
	}
	return replicas, syncDeletes(ctx, deletes)
}

// lookUpDeletes applies one lookup of all keys that are not known to be deleted. A failure leaves them so.
func (s *Service) lookUpDeletes(ctx context.Context, deletes []replicaKeys) {
	var files []uint64
	unknownKeys := make([][]uint32, len(deletes))
	for index, part := range deletes {
		unknownKeys[index] = slices.DeleteFunc(slices.Clone(part.keys), part.IsDeleted)
		for _, key := range unknownKeys[index] {
			files = append(files, part.PackFile(key))
		}
	}
	if len(files) == 0 {
		return
	}
	records, err := s.session.LookupFiles(ctx, files)
	if err != nil || len(records) != len(files) {
		return
	}
	for index, keys := range unknownKeys {
		deletes[index].ApplyRecords(ctx, keys, records[:len(keys)])
		records = records[len(keys):]
	}
}

// syncDeletes makes the tombstones durable that the catalogs have for deletes. It returns storage.ErrNoRecord only if no key has another error.
func syncDeletes(ctx context.Context, deletes []replicaKeys) error {
	results := map[*replica.Disk]error{}
	var writes errgroup.Group
	var lacksRecord atomic.Bool
	for _, part := range deletes {
		err, isSynced := results[part.Disk()]
		if !isSynced {
			err = part.Disk().WaitForCatalogSync(ctx)
			results[part.Disk()] = err
		}
		if err == nil {
			continue
		} else if vfs.ClassifyError(err) != vfs.ClassNoSpace {
			return err
		} else if part.IsIndex() {
			writes.Go(func() error { return syncIndexTombstones(ctx, part.Replica) })
			continue
		}
		// A rebuild also reads the tombstones of the store.
		if err := part.PrepareTombstones(part.keys); err != nil {
			return err
		}
		writes.Go(func() error {
			_, err := async.Await(ctx, func(done func(struct{}, error)) {
				part.Disk().Tasks().Go(func() { done(struct{}{}, part.Store().PersistDelete(ctx, part.keys...)) })
			})
			if errors.Is(err, storage.ErrNoRecord) {
				lacksRecord.Store(true)
				return nil
			}
			return err
		})
	}
	if err := writes.Wait(); err != nil || !lacksRecord.Load() {
		return err
	}
	return storage.ErrNoRecord
}

// syncIndexTombstones follows a sync that found no space. A stripe has no record that could take a tombstone.
func syncIndexTombstones(ctx context.Context, r *replica.Replica) error {
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		r.Disk().Tasks().Go(func() { done(struct{}{}, r.Disk().Catalog().SyncIndexTombstones(r.VolumeID())) })
	})
	return err
}

func (s *Service) persistDrop(ctx context.Context, volume uint32) error {
	if _, err := s.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout)); err != nil {
		return err
	}
	for _, d := range s.manager.ListLoadedDisks() {
		if d.Catalog().GetVolume(volume).IsDropped() {
			return d.WaitForCatalogSync(ctx)
		}
	}
	return fmt.Errorf("no catalog has the drop of volume %d", volume)
}
