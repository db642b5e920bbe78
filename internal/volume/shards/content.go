package shards

import (
	"bytes"
	"context"
	"fmt"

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
func (s *Service) VisitInspections(opened *replica.Disk, visit func(volume uint32, inspect func(context.Context) error)) {
	d, err := s.findLoadedDisk(opened)
	if err != nil {
		visit(0, func(context.Context) error { return err })
		return
	}
	for _, w := range d.listWrites() {
		visit(w.volume, func(context.Context) error { return fmt.Errorf("shard %s is being written", w.id) })
	}
	for _, id := range d.listShards() {
		if stored, _ := d.getShard(id); stored.origin == nil {
			visit(0, func(context.Context) error { return fmt.Errorf("shard %s in %s is corrupt", id, d.Directory()) })
		} else {
			visit(stored.origin.volume, func(ctx context.Context) error { return s.findDeletedFiles(ctx, d, id, stored.origin) })
		}
	}
}

func (s *Service) findDeletedFiles(ctx context.Context, d *disk, id shard.ID, found *origin) error {
	states, err := s.session.GetFileStates(ctx, found.volume, 0)
	if err != nil {
		return err
	}
	if states.IsDropped() || !bytes.Equal(states.Volume.Secret, found.secret) {
		return fmt.Errorf("shard %s is not erased yet; the server's log has any cause", id)
	}
	encoded, _, err := d.store.ReadDescriptor(id)
	if err != nil {
		return err
	}
	descriptor, err := stripeclient.DecodeDescriptor(encoded)
	if err != nil {
		return err
	}
	if byteCount := descriptor.SumRecordLengths(states.Deleted); byteCount > 0 {
		return fmt.Errorf("stripe %s has %d bytes of deleted files until the volume is encoded again, and its shards are erased", id.Stripe, byteCount)
	}
	return nil
}
