package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// Every delete in a dropped volume gets 202, so a drop needs what a delete does: two replicas that have synced the tombstones.
const (
	dropQuorum = metadata.ReplicaCount - 1
	// dropCheckTimeout is also the period of the attempts.
	dropCheckTimeout = 2 * time.Second
	// maxDropCallCount bounds the calls in progress.
	maxDropCallCount = 768
)

// dropChecks belongs to Run's goroutine, except for its atomic values.
type dropChecks struct {
	byVolume  map[uint32]*dropCheck
	pruneTime time.Time
	callCount atomic.Int32
	calls     sync.WaitGroup
}

type dropCheck struct {
	epoch       uint64
	deadline    time.Time
	syncedCount atomic.Int32
}

// withholdUnsyncedDrop returns changes, or nil if they drop a volume whose tombstones are not known to be synced. It does not block.
func (c *Controller) withholdUnsyncedDrop(ctx context.Context, status metadata.VolumeStatus, changes []*metadata.VolumeChange, now time.Time) []*metadata.VolumeChange {
	isDrop := func(change *metadata.VolumeChange) bool { return change.Action == metadata.VolumeChange_DROP }
	if c.config.PersistAllTombstones == nil || status.CommittedCount == 0 || !slices.ContainsFunc(changes, isDrop) {
		return changes
	}
	if now.After(c.drops.pruneTime) {
		c.drops.pruneTime = now
		maps.DeleteFunc(c.drops.byVolume, func(_ uint32, check *dropCheck) bool { return now.Sub(check.deadline) > time.Minute })
	}
	check := c.drops.byVolume[status.ID]
	if check != nil && check.epoch == status.Epoch && check.syncedCount.Load() >= dropQuorum {
		return changes
	}
	if (check == nil || now.After(check.deadline)) && c.drops.callCount.Load() < maxDropCallCount {
		c.startDropCheck(ctx, status.Volume, now)
	}
	c.queue.addAt(status.ID, now)
	return nil
}

func (c *Controller) startDropCheck(ctx context.Context, volume *metadata.Volume, now time.Time) {
	if c.drops.byVolume == nil {
		c.drops.byVolume = map[uint32]*dropCheck{}
	}
	check := &dropCheck{epoch: volume.Epoch, deadline: now.Add(dropCheckTimeout)}
	c.drops.byVolume[volume.ID] = check
	for _, replica := range volume.Replicas {
		if c.isDecommissioned(replica) {
			check.syncedCount.Add(1)
			continue
		}
		address, request := c.getAddress(replica.Server), &protocol.GetFileStatesRequest{Volume: volume.ID, Replica: replica.ID}
		c.drops.callCount.Add(1)
		c.drops.calls.Go(func() {
			defer c.drops.callCount.Add(-1)
			ctx, cancel := context.WithTimeout(ctx, dropCheckTimeout)
			defer cancel()
			if c.config.PersistAllTombstones(ctx, address, request) == nil {
				check.syncedCount.Add(1)
			}
		})
	}
}

// isDecommissioned reports whether the disk of replica is missing, or is being drained from an unreachable server.
func (c *Controller) isDecommissioned(replica metadata.ReplicaPlacement) bool {
	if server := c.state.Server(replica.Server); server != nil {
		for _, disk := range c.state.ListDiskConditions(server) {
			if disk.ID == replica.Disk {
				return disk.Missing || disk.Draining && !c.health.isReachable(server.ID)
			}
		}
	}
	return true
}
