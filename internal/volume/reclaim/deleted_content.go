package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

const (
	// searchPageTime is the time after which FindDeletedContent starts no further volume.
	searchPageTime       = 2 * time.Second
	journalExpiryTimeout = 10 * time.Second
)

// deletedContentSearch is one call of FindDeletedContent.
type deletedContentSearch struct {
	service      *Service
	applyDeletes func(context.Context, *replica.Replica) error
	// inspections has, by volume, a function for each replica and quarantined copy. It returns nil if that has no bytes of deleted files.
	inspections map[uint32][]func(context.Context) *protocol.DeletedContent
}

// FindDeletedContent serves that procedure. applyDeletes turns the deleted files of a replica into garbage.
func (s *Service) FindDeletedContent(
	ctx context.Context, request *protocol.FindDeletedContentRequest, applyDeletes func(context.Context, *replica.Replica) error,
) (*protocol.FindDeletedContentResponse, error) {
	isSelected := func(volume uint32) bool {
		_, isListed := slices.BinarySearch(request.Volumes, volume)
		return volume >= request.StartVolume && (isListed || len(request.Volumes) == 0)
	}
	search := deletedContentSearch{s, applyDeletes, map[uint32][]func(context.Context) *protocol.DeletedContent{}}
	disks, response := s.manager.ListLoadedDisks(), new(protocol.FindDeletedContentResponse)
	if isSelected(0) {
		response.Contents = search.inspectDisks(ctx, disks)
	}
	for _, d := range disks {
		if err := search.addInspections(d); err != nil {
			return nil, err
		}
	}
	volumes := slices.DeleteFunc(slices.Sorted(maps.Keys(search.inspections)), func(volume uint32) bool { return !isSelected(volume) })
	for startTime := time.Now(); len(volumes) > 0 && time.Since(startTime) < searchPageTime; volumes = volumes[1:] {
		for _, inspect := range search.inspections[volumes[0]] {
			if content := inspect(ctx); content != nil {
				response.Contents = append(response.Contents, content)
			}
		}
	}
	if len(volumes) > 0 {
		response.NextVolume = volumes[0]
	}
	// A closed disk lists no replica, so every page ends with this check.
	for _, status := range s.config.Disks.DescribeDisks() {
		if !slices.ContainsFunc(disks, func(d *replica.Disk) bool { return d.ID() == status.Disk && d.Err() == nil }) {
			response.Contents = append(response.Contents, &protocol.DeletedContent{Obstacle: fmt.Sprintf("disk %s is out of service", status.Path)})
		}
	}
	if s.ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "the server is shutting down")
	}
	return response, nil
}

// inspectDisks returns the disks whose journals cannot be removed.
func (deletedContentSearch) inspectDisks(ctx context.Context, disks []*replica.Disk) []*protocol.DeletedContent {
	ctx, cancel := context.WithTimeout(ctx, journalExpiryTimeout)
	defer cancel()
	contents := make([]*protocol.DeletedContent, len(disks))
	var group sync.WaitGroup
	for index, d := range disks {
		group.Go(func() {
			if err := d.ExpireJournal(ctx); err != nil {
				contents[index] = &protocol.DeletedContent{Obstacle: fmt.Sprintf("disk %s: %v", d.Directory(), err)}
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(contents, func(content *protocol.DeletedContent) bool { return content == nil })
}

func (s deletedContentSearch) addInspections(d *replica.Disk) error {
	for _, store := range d.ListReplicas() {
		volume := store.ID().Volume
		s.inspections[volume] = append(s.inspections[volume], func(ctx context.Context) *protocol.DeletedContent { return s.inspectStore(ctx, store) })
	}
	s.service.shards.VisitInspections(d, func(volume uint32, inspect func(context.Context) *protocol.DeletedContent) {
		s.inspections[volume] = append(s.inspections[volume], inspect)
	})
	quarantined, err := d.Quarantine().ListCopies()
	for _, kept := range quarantined {
		s.inspections[kept.Volume] = append(s.inspections[kept.Volume], func(ctx context.Context) *protocol.DeletedContent {
			isDeleted, err := s.service.isDeletedFromOwnVolume(ctx, d, kept.Volume, kept.Key)
			if err == nil && !isDeleted {
				return nil
			}
			return &protocol.DeletedContent{Volume: kept.Volume, Obstacle: fmt.Sprintf("%s: %v", kept.Path, cmp.Or(err, errNotErased))}
		})
	}
	return err
}

var errNotErased = errors.New("it is not erased yet; the server's log has any cause")

func (s deletedContentSearch) inspectStore(ctx context.Context, store *storage.ReplicaStore) *protocol.DeletedContent {
	content := &protocol.DeletedContent{Volume: store.ID().Volume, Replica: store.ID().Replica}
	if r := s.service.manager.Get(content.Volume); r != nil && r.Store() == store {
		if err := s.applyDeletes(ctx, r); err != nil {
			content.Obstacle = err.Error()
		}
	} else if err := s.checkClosedStore(ctx, store); err != nil {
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

// checkClosedStore returns nil if store, which gets no compaction grants, has neither garbage nor a deleted file.
func (s deletedContentSearch) checkClosedStore(ctx context.Context, store *storage.ReplicaStore) error {
	states, err := s.service.session.GetFileStates(ctx, store.ID().Volume, store.ID().Replica)
	if err != nil {
		return err
	}
	deletedCopies, _, err := store.ListKeys()
	if !states.IsDropped() {
		deletedCopies = deletedCopies.Intersect(states.Deleted)
	}
	if deletedCopies.Count() > 0 || store.GetStats().GarbageBytes > 0 {
		return errNotErased
	}
	return err
}
