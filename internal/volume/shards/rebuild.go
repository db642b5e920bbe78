package shards

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// retryDelay follows a failure of background work.
const retryDelay = 2 * time.Second

// maxRebuildRetryDelay bounds the backoff after failures, each of which may have read a part of many disks.
const maxRebuildRetryDelay = 30 * time.Second

// runRebuilds makes the disk's members complete: after the loss or corruption of a shard, and as the target of a move.
func (s *Service) runRebuilds(ctx context.Context, d *disk) {
	for delay := retryDelay; ; {
		var retry <-chan time.Time
		for _, id := range s.listMissingShards(d) {
			if err := s.rebuildShard(ctx, d, id); err != nil && ctx.Err() == nil && d.Err() == nil {
				s.metrics.rebuildFailures.Inc()
				s.config.Logger.Warn("rebuild a shard", "disk", d.Directory(), "shard", id.String(), "error", err)
				retry = time.After(delay)
			}
		}
		if delay = min(2*delay, maxRebuildRetryDelay); retry == nil {
			delay = retryDelay
		}
		select {
		case <-d.wakeRebuilds:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) listMissingShards(d *disk) []shard.ID {
	return sortIDs(slices.DeleteFunc(slices.Collect(maps.Keys(s.getAssignedShards(d))), func(id shard.ID) bool { return !s.isMissing(d, id) }))
}

func (s *Service) isMissing(d *disk, id shard.ID) bool {
	stored, _ := d.getShard(id)
	return s.getAssignedShards(d)[id].isMissing(stored)
}

// rebuildShard copies the blocks that any member with the shard's index still supplies, and decodes the others.
func (s *Service) rebuildShard(ctx context.Context, d *disk, id shard.ID) error {
	select {
	case s.rebuildSlots <- struct{}{}:
		defer func() { <-s.rebuildSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if stored, isStored := d.getShard(id); isStored && stored.origin == nil {
		s.inspectShard(d, id) // The first attempt may have lacked a descriptor or memory.
	}
	if !s.isMissing(d, id) {
		return nil
	}
	volumeID := s.getAssignedShards(d)[id].volume
	volumes, err := s.session.FindVolumes(ctx, []uint32{volumeID})
	if err != nil {
		return err
	}
	placement := volumes[volumeID].GetStripe()
	if !isMember(placement, d, id) {
		return fmt.Errorf("volume %d does not have the shard on this disk", volumeID)
	}
	encoded, erasedBefore, err := s.config.Stripes.FetchDatedDescriptor(ctx, placement)
	if err != nil {
		return err
	}
	descriptor, err := stripeclient.DecodeDescriptor(encoded)
	if err != nil {
		return err
	}
	batchRowCount, releaseMemory, err := s.config.Stripes.ReservePass(ctx, stripeclient.RebuildPass, descriptor.Code)
	if err != nil {
		return err
	}
	defer releaseMemory()
	w, err := s.beginWrite(ctx, d, id, s.newFileOrigin(volumeID, placement), 0, descriptor.BlockCount(), erasedBefore)
	if err != nil {
		return err
	}
	defer w.mutex.Unlock()
	defer d.endWrite(w)
	access := stripe.Access{Shards: s.config.Stripes.NewStripe(descriptor, placement).NewShards(stripeclient.ForRepair)}
	if err := descriptor.RebuildShard(ctx, access, id.Index, throttledWriter{ctx, w, d.repairRate}, batchRowCount); err != nil {
		return err
	}
	if err := s.commitWrite(d, w, encoded); err != nil {
		return err
	}
	s.metrics.rebuiltShards.Inc()
	s.metrics.writtenBytes.Add(float64(w.blockCount * shard.BlockSize))
	s.session.RequestHeartbeat()
	return nil
}

type throttledWriter struct {
	ctx      context.Context
	write    *pendingWrite
	throttle storage.Throttle
}

func (w throttledWriter) Write(blocks []byte) (int, error) {
	for part := range slices.Chunk(blocks, stripeclient.MaxCallBlockCount*shard.BlockSize) {
		if err := w.throttle(w.ctx, len(part)); err != nil {
			return 0, err
		}
		if _, err := w.write.writer.Write(part); err != nil {
			return 0, err
		}
	}
	return len(blocks), nil
}
