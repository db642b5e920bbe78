package shards

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// findLoadedDisk fails unless the origins of the shards of opened are known, as far as they are readable.
func (s *Service) findLoadedDisk(opened *replica.Disk) (*disk, error) {
	d := s.findDisk(opened.ID())
	if d == nil || d.Disk != opened || !d.isLoaded.Load() {
		return nil, fmt.Errorf("the shards in %s are not listed yet", opened.Directory())
	}
	return d, nil
}

// WaitUntilListed returns once the shards of a disk are known, or ctx has ended.
func (s *Service) WaitUntilListed(ctx context.Context, opened *replica.Disk) {
	const pollInterval = 20 * time.Millisecond
	for _, err := s.findLoadedDisk(opened); err != nil && async.Sleep(ctx, pollInterval); {
		_, err = s.findLoadedDisk(opened)
	}
}

// AddRemainingContent adds the shards of a disk to content.
func (s *Service) AddRemainingContent(content *protocol.RemainingContent, opened *replica.Disk) {
	d, err := s.findLoadedDisk(opened)
	if err != nil {
		content.Pending = append(content.Pending, err.Error())
		return
	}
	for _, id := range d.listShards() {
		if stored, _ := d.getShard(id); stored.origin == nil || stored.isUnknown {
			content.Kept = append(content.Kept, fmt.Sprintf(`shard %s in %s is of no stripe that the metadata has had; remove it once "smalti status --check" passes`, id, d.Directory()))
		} else {
			content.Pending = append(content.Pending, fmt.Sprintf("shard %s of volume %d in %s is not erased; the server's log has any cause", id, stored.origin.volume, d.Directory()))
		}
	}
}

// VisitInspections calls visit with a function for each shard of a disk, which returns nil if the shard has no bytes of deleted files.
// The volume of a shard whose descriptor is unreadable is 0.
func (s *Service) VisitInspections(opened *replica.Disk, visit func(volume uint32, name string, inspect func(context.Context) *protocol.DeletedContent)) {
	visitObstacle := func(volume uint32, name, obstacle string) {
		visit(volume, name, func(context.Context) *protocol.DeletedContent {
			return &protocol.DeletedContent{Volume: volume, Obstacle: obstacle}
		})
	}
	d, err := s.findLoadedDisk(opened)
	if err != nil {
		visitObstacle(0, "shards", err.Error())
		return
	}
	for _, w := range d.listWrites() {
		visitObstacle(w.volume, w.id.String(), fmt.Sprintf("shard %s is being written", w.id))
	}
	for _, id := range d.listShards() {
		stored, _ := d.getShard(id)
		if stored.origin == nil {
			visitObstacle(0, id.String(), fmt.Sprintf("shard %s in %s is corrupt", id, d.Directory()))
			continue
		}
		visit(stored.origin.volume, id.String(), func(ctx context.Context) *protocol.DeletedContent {
			content, err := s.findDeletedFiles(ctx, d, id, stored)
			if _, exists := d.getShard(id); !exists {
				return nil // It was erased since the listing.
			} else if err != nil {
				return &protocol.DeletedContent{Volume: stored.origin.volume, Obstacle: err.Error()}
			}
			return content
		})
	}
}

// findDeletedFiles fails if the shard has deleted files, or may have some, and is not of the active stripe, which only a re-encoding replaces.
func (s *Service) findDeletedFiles(ctx context.Context, d *disk, id shard.ID, stored storedShard) (*protocol.DeletedContent, error) {
	found := stored.origin
	states, err := s.session.GetFileStates(ctx, found.volume, 0)
	if err != nil {
		return nil, err
	}
	errNotActive := fmt.Errorf("shard %s is pending, or is not erased yet; the server's log has any cause", id)
	if states.IsDropped() || !bytes.Equal(states.Volume.Secret, found.secret) {
		return nil, errNotActive
	}
	encoded, _, err := d.store.ReadDescriptor(id)
	if err != nil {
		return nil, err
	}
	descriptor, err := stripeclient.DecodeDescriptor(encoded)
	if err != nil {
		return nil, err
	}
	switch byteCount, dataCount := descriptor.SumRecordLengths(states.Deleted), int64(descriptor.Code.DataCount); {
	case byteCount == 0:
		return nil, nil
	case !isMember(states.Volume.Stripe, d, id):
		return nil, errNotActive
	default:
		// A pending stripe may have listed its files before their deletes.
		return &protocol.DeletedContent{
			Volume: found.volume, FirstSegment: found.stripeNumber, LastSegment: max(found.stripeNumber, states.Volume.PendingStripe.GetNumber()),
			SizeBytes: uint64(stored.sizeBytes), GarbageBytes: uint64((byteCount + dataCount - 1) / dataCount),
		}, nil
	}
}
