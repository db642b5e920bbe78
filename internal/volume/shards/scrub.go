package shards

import (
	"context"
	"math/rand/v2"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
)

// scrubBlockCount bounds one read of the device, and so how long it delays a sync.
const scrubBlockCount = 64

// runScrubs verifies every block of the disk's shards repeatedly. A corrupt one has its shard rebuilt.
func (s *Service) runScrubs(ctx context.Context, d *disk) {
	maintenance.RepeatScrubs(ctx, d.Disk.Disk, func() {
		if err := s.manager.ScrubManifests(ctx, d.Disk); err != nil && ctx.Err() == nil && d.Err() == nil {
			s.config.Logger.Warn("scrub the manifests", "disk", d.Directory(), "error", err)
		}
		// In random order, no shard is left out on a server that restarts more often than it finishes a pass.
		ids := d.listShards()
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		for _, id := range ids {
			s.recordReadError(d, id, s.scrubShard(ctx, d, id))
		}
	})
}

func (s *Service) scrubShard(ctx context.Context, d *disk, id shard.ID) error {
	if stored, _ := d.getShard(id); stored.origin == nil {
		s.inspectShard(d, id) // The first attempt may have lacked a descriptor or memory.
		d.wakeErasure.Notify()
	}
	stored, _ := d.getShard(id)
	if !stored.isIntact(nil) {
		return nil
	}
	buffer := bufferpool.Get(scrubBlockCount * shard.BlockSize)
	defer buffer.Release()
	for index := int64(0); index < stored.origin.blockCount; index += scrubBlockCount {
		count := min(scrubBlockCount, stored.origin.blockCount-index)
		blocks := buffer.Bytes[:count*shard.BlockSize]
		if err := d.scrubRate(ctx, len(blocks)); err != nil {
			return err
		}
		if err := d.store.PrefetchBlocks(id, index, count, true); err != nil {
			return err
		}
		if err := d.readBlocks(id, index, blocks); err != nil {
			return err
		}
		s.metrics.scrubbedBytes.Add(float64(len(blocks)))
	}
	_, err := d.readOrigin(id)
	return err
}
