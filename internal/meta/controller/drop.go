package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// dropCheckTimeout is also the period of the attempts.
	dropCheckTimeout = 2 * time.Second
	// maxDropCallCount bounds the calls in progress.
	maxDropCallCount = 768
)

type dropChecks struct {
	// mutex guards byVolume, its values and pruneTime.
	mutex     sync.Mutex
	byVolume  map[uint32]*dropCheck
	pruneTime time.Time
	callCount atomic.Int32
	calls     sync.WaitGroup
}

type dropCheck struct {
	epoch    uint64
	deadline time.Time
	synced   map[uint32]bool // By replica.
}

// recordReports takes the results that servers send by themselves, in case this node cannot call them.
func (d *dropChecks) recordReports(_ context.Context, request *protocol.VolumeReplicas) (*protocol.Empty, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range request.Replicas {
		if check := d.byVolume[name.Volume]; check != nil {
			check.synced[name.Replica] = true
		}
	}
	return new(protocol.Empty), nil
}

func (c *dropCheck) hasQuorum(volume *metadata.Volume) bool {
	return c.epoch == volume.Epoch && volume.ReplicaSet().HasDropQuorum(func(index int) bool { return c.synced[volume.Replicas[index].ID] })
}

// withholdUnsyncedDrop returns changes, or nil if they drop a volume whose tombstones are not known to be synced. It does not block.
func (c *Controller) withholdUnsyncedDrop(ctx context.Context, status metadata.VolumeStatus, changes []*metadata.VolumeChange, now time.Time) []*metadata.VolumeChange {
	isDrop := func(change *metadata.VolumeChange) bool { return change.Action == metadata.VolumeChange_DROP }
	if c.config.PersistAllTombstones == nil || status.CommittedCount == 0 || !slices.ContainsFunc(changes, isDrop) {
		return changes
	}
	c.drops.mutex.Lock()
	defer c.drops.mutex.Unlock()
	if now.After(c.drops.pruneTime) {
		c.drops.pruneTime = now
		maps.DeleteFunc(c.drops.byVolume, func(_ uint32, check *dropCheck) bool { return now.Sub(check.deadline) > time.Minute })
	}
	check := c.drops.byVolume[status.ID]
	if check != nil && check.hasQuorum(status.Volume) {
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
	check := c.drops.byVolume[volume.ID]
	if check == nil || check.epoch != volume.Epoch {
		check = &dropCheck{epoch: volume.Epoch, synced: map[uint32]bool{}}
		c.drops.byVolume[volume.ID] = check
	}
	check.deadline = now.Add(dropCheckTimeout)
	for _, replica := range volume.Replicas {
		if check.synced[replica.ID] || c.isDecommissioned(replica) {
			continue
		}
		address, request := c.getAddress(replica.Server), &protocol.GetFileStatesRequest{Volume: volume.ID, Replica: replica.ID}
		c.drops.callCount.Add(1)
		c.drops.calls.Go(func() {
			defer c.drops.callCount.Add(-1)
			ctx, cancel := context.WithTimeout(ctx, dropCheckTimeout)
			defer cancel()
			if c.config.PersistAllTombstones(ctx, address, request) == nil {
				c.drops.mutex.Lock()
				defer c.drops.mutex.Unlock()
				check.synced[replica.ID] = true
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
