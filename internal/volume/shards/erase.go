package shards

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

const (
	// unknownShardDelay is how often the metadata is asked about a shard that it has neither listed nor removed.
	unknownShardDelay = 30 * time.Second
	// An encoder's write is abandoned once it is idle for maxWriteIdleTime or, if its stripe is not listed, for maxUnlistedWriteIdleTime.
	maxWriteIdleTime         = 10 * time.Minute
	maxUnlistedWriteIdleTime = 10 * time.Second
)

// runErasure erases the shards that the metadata has removed from the disk, and the files of abandoned writes.
func (s *Service) runErasure(ctx context.Context, d *disk) {
	for removed := map[shard.ID]bool{}; ; {
		assigned := s.getAssignedShards(d)
		d.closeWrites(func(w *pendingWrite) bool {
			_, isAssigned := assigned[w.id]
			return time.Since(w.lastUse) > maxWriteIdleTime || !isAssigned && time.Since(w.lastUse) > maxUnlistedWriteIdleTime
		})
		var err error
		unlisted := s.listUnlistedShards(d)
		if removed, err = s.eraseShards(ctx, d, unlisted, removed); err != nil && ctx.Err() == nil && d.Err() == nil {
			s.config.Logger.Warn("erase removed shards", "disk", d.Directory(), "error", err)
		}
		var retry <-chan time.Time
		if len(removed) > 0 || err != nil || len(d.listWrites()) > 0 {
			retry = time.After(retryDelay)
		} else if len(unlisted) > 0 {
			retry = time.After(unknownShardDelay)
		}
		select {
		case <-d.wakeErasure:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}

// listUnlistedShards returns the shards with a known origin that the last listing does not put on d.
// The origins of the others are confirmed for the current log.
func (s *Service) listUnlistedShards(d *disk) map[shard.ID]*origin {
	current, unlisted := s.membership.Load(), map[shard.ID]*origin{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, stored := range d.shards {
		if _, isAssigned := current.shardsByDisk[d.ID()][id]; stored.origin != nil && !isAssigned {
			unlisted[id] = stored.origin
		} else if stored.origin != nil && stored.origin.recoveryCount != current.recoveryCount {
			confirmed := *stored.origin
			confirmed.recoveryCount, stored.origin = current.recoveryCount, &confirmed
			d.shards[id] = stored
		}
	}
	return unlisted
}

// eraseShards returns those of unlisted that are removed and not erased yet. wasRemoved is its previous result.
func (s *Service) eraseShards(ctx context.Context, d *disk, unlisted map[shard.ID]*origin, wasRemoved map[shard.ID]bool) (removed map[shard.ID]bool, err error) {
	var volumeIDs []uint32
	for _, found := range unlisted {
		volumeIDs = append(volumeIDs, found.volume)
	}
	slices.Sort(volumeIDs)
	volumes, err := s.session.FindVolumes(ctx, slices.Compact(volumeIDs))
	if err != nil {
		return wasRemoved, err
	}
	removed = map[shard.ID]bool{}
	for _, id := range sortIDs(slices.Collect(maps.Keys(unlisted))) {
		volume := volumes[unlisted[id].volume]
		evidence := s.describeRemoval(d, id, unlisted[id], volume)
		isRemoved := evidence.IsDropped || evidence.Shard.IsRemoved
		d.updateShard(id, func(stored *storedShard) {
			stored.isUnknown = !isRemoved && !isMember(volume.GetStripe(), d, id) && !isMember(volume.GetPendingStripe(), d, id)
		})
		if !isRemoved {
			continue
		}
		if !wasRemoved[id] {
			d.extendLease(id) // An index replica may open a file before it learns of the removal.
		}
		isErased, erasureErr := s.eraseShard(ctx, d, id, volume, evidence)
		if err = errors.Join(err, erasureErr); !isErased {
			removed[id] = true
		}
	}
	return removed, err
}

// describeRemoval returns the evidence that follows from volume, which is nil if the metadata lacks it.
func (s *Service) describeRemoval(d *disk, id shard.ID, found *origin, volume *protocol.Volume) retention.Evidence {
	// Without a secret, only the log that had the stripe identifies the volume: a rebuild may have issued its id again.
	isOwnLog := found.recoveryCount == s.config.Witness.GetRecoveryCount()
	isOwnVolume := volume != nil && !volume.IsDropped() && (bytes.Equal(volume.Secret, found.secret) || found.secret == nil && isOwnLog)
	hasMoved := stripeclient.GetID(volume.GetStripe()) == id.Stripe && !isMember(volume.GetStripe(), d, id)
	return retention.Evidence{
		// Every rebuild has read the descriptor, or has fenced the disk. It gives the id of a stripe with live files to no other volume.
		IsDropped: volume.IsDropped() && (isOwnLog || found.secret != nil),
		Shard: &retention.Shard{
			IsRemoved: isOwnVolume && (volume.HasRemovedStripe(found.stripeNumber) || hasMoved),
		},
	}
}

// eraseShard completes evidence, and erases the shard unless a reader has a lease.
func (s *Service) eraseShard(ctx context.Context, d *disk, id shard.ID, volume *protocol.Volume, evidence retention.Evidence) (isErased bool, err error) {
	if !d.beginErasure(id) {
		return false, nil
	}
	defer func() {
		if d.updateShard(id, func(stored *storedShard) { stored.isErasing = false }) {
			d.wakeRebuilds.Notify()
		}
	}()
	if !evidence.IsDropped {
		evidence.Shard.Encoding, err = s.manager.CheckEncoding(ctx, volume)
	}
	if !retention.CanErase(evidence) {
		return false, fmt.Errorf("shard %s: %w", id, errors.Join(retention.ErrRefused, err))
	}
	if stored, _ := d.getShard(id); time.Now().Before(stored.leaseEnd) {
		return false, nil
	}
	if err := d.store.RemoveShard(id); err != nil {
		return false, err
	}
	if stored, _ := d.getShard(id); stored.isMarked {
		_ = d.store.RemoveMarker(id) // The next start removes a marker without a shard.
	}
	d.updateShard(id, func(stored *storedShard) { stored.sizeBytes = 0 })
	d.mutex.Lock()
	delete(d.shards, id)
	d.mutex.Unlock()
	d.wakeRebuilds.Notify()
	s.metrics.erasedShards.Inc()
	s.config.Logger.Info("erased a shard", "disk", d.Directory(), "volume", volume.Id, "shard", id.String(), "active_stripe", stripeclient.GetID(volume.Stripe).String())
	return true, nil
}

// beginErasure sets isErasing, unless the shard has a lease or a write.
func (d *disk) beginErasure(id shard.ID) (hasBegun bool) {
	d.updateShard(id, func(stored *storedShard) {
		stored.isErasing = d.writes[id] == nil && !time.Now().Before(stored.leaseEnd)
		hasBegun = stored.isErasing
	})
	return hasBegun
}
