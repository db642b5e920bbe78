package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

const journalExpiryTimeout = 10 * time.Second

var errNotErased = errors.New("it is not erased yet; the server's log has any cause")

// inspection is of one item of a disk that can hold content: a replica, a shard or a quarantined copy.
type inspection struct {
	// volume is 0 if it is unknown, or if items could not be listed.
	volume uint32
	// name is unique on the disk, and lasts through restarts.
	name string
	// store is set for a replica.
	store *storage.ReplicaStore
	// inspect returns nil if the item has no byte of a file that was deleted before the call.
	inspect func(context.Context) *protocol.DeletedContent
}

// listInspections lists the quarantined copies last, since an erasure writes them first.
func (s *Service) listInspections(d *replica.Disk) []inspection {
	return append(s.listStoredItems(d), s.listQuarantinedItems(d)...)
}

// listStoredItems returns the replicas and the shards.
func (s *Service) listStoredItems(d *replica.Disk) (items []inspection) {
	for _, store := range d.ListReplicas() {
		inspect := func(ctx context.Context) *protocol.DeletedContent { return s.inspectStore(ctx, store) }
		items = append(items, inspection{store.ID().Volume, store.ID().String(), store, inspect})
	}
	s.shards.VisitInspections(d, func(volume uint32, name string, inspect func(context.Context) *protocol.DeletedContent) {
		items = append(items, inspection{volume: volume, name: name, inspect: inspect})
	})
	return items
}

// listQuarantinedItems also has the files of a former disk.
func (s *Service) listQuarantinedItems(d *replica.Disk) (items []inspection) {
	quarantined, err := d.Quarantine().ListCopies()
	for _, kept := range quarantined {
		items = append(items, inspection{volume: kept.Volume, name: filepath.Base(kept.Path), inspect: func(ctx context.Context) *protocol.DeletedContent {
			isDeleted, err := s.isDeletedFromOwnVolume(ctx, d, kept.Volume, kept.Key)
			if err == nil && !isDeleted {
				return nil
			}
			return &protocol.DeletedContent{Volume: kept.Volume, Obstacle: fmt.Sprintf("%s: %v", kept.Path, cmp.Or(err, errNotErased))}
		}})
	}
	if err := cmp.Or(err, d.CheckNoOrphanFiles()); err != nil {
		items = append(items, inspection{name: "directory", inspect: func(context.Context) *protocol.DeletedContent { return describeDiskObstacle(d, err) }})
	}
	return items
}

func describeDiskObstacle(d *replica.Disk, err error) *protocol.DeletedContent {
	return &protocol.DeletedContent{Obstacle: fmt.Sprintf("disk %s: %v", d.Directory(), err)}
}

// inspectJournal removes the journal of d, and returns nil if that succeeds.
func inspectJournal(ctx context.Context, d *replica.Disk) *protocol.DeletedContent {
	ctx, cancel := context.WithTimeout(ctx, journalExpiryTimeout)
	defer cancel()
	if err := d.ExpireJournal(ctx); err != nil {
		return describeDiskObstacle(d, err)
	}
	return nil
}

// findOpenReplica returns nil if store is nil, retired or out of service.
func (s *Service) findOpenReplica(store *storage.ReplicaStore) *replica.Replica {
	if store == nil {
		return nil
	}
	if open := s.manager.Get(store.ID().Volume); open != nil && open.Store() == store {
		return open
	}
	return nil
}

func (s *Service) inspectStore(ctx context.Context, store *storage.ReplicaStore) *protocol.DeletedContent {
	content := &protocol.DeletedContent{Volume: store.ID().Volume, Replica: store.ID().Replica}
	if open := s.findOpenReplica(store); open != nil {
		earlierKeys := store.ListIncomingKeys()
		if err := s.applyDeletes(ctx, open); err != nil {
			content.Obstacle = err.Error()
		} else if slices.ContainsFunc(append(earlierKeys, store.ListIncomingKeys()...), open.IsDeleted) {
			content.Obstacle = "an upload or a repair that began before a delete is still writing its file"
		}
	} else if err := s.checkClosedStoreErased(ctx, store); err != nil {
		content.Obstacle = fmt.Sprintf("replica %d is retired or out of service: %v", content.Replica, err)
	}
	stats := store.GetStats()
	if content.Obstacle == "" && stats.GarbageBytes == 0 {
		return nil
	}
	content.SizeBytes, content.GarbageBytes = uint64(stats.SizeBytes), uint64(stats.GarbageBytes)
	content.FirstSegment, content.LastSegment = store.GetSegmentRange()
	return content
}

// applyDeletes also covers the deletes of imported files that the metadata has only recorded.
func (s *Service) applyDeletes(ctx context.Context, open *replica.Replica) error {
	if state := open.Volume().Import; state != nil && !state.IsArchive {
		if err := s.imports.DeleteRecordedFiles(ctx, state.Source); err != nil {
			err = fmt.Errorf("apply the recorded deletes of the imported volume %d: %w", state.Source, err)
			return cmp.Or(s.maintenance.ApplyDeletes(ctx, open), err)
		}
	}
	return s.maintenance.ApplyDeletes(ctx, open)
}

// checkClosedStoreErased returns nil if store, which gets no compaction grants, has neither garbage nor a deleted file.
func (s *Service) checkClosedStoreErased(ctx context.Context, store *storage.ReplicaStore) error {
	states, err := s.session.GetFileStates(ctx, store.ID().Volume, store.ID().Replica)
	if err != nil {
		return err
	}
	incoming := bitmap.New(store.ListIncomingKeys())
	deletedCopies, _, err := store.ListAllKeys()
	if deletedCopies.AddAll(incoming); !states.IsDropped() {
		deletedCopies = deletedCopies.Intersect(states.Deleted)
	}
	if deletedCopies.Count() > 0 || store.MayHaveGarbage() {
		return errNotErased
	}
	return err
}
