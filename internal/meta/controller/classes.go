package controller

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// minCreationInterval bounds the planning for a class that can get no volume.
const minCreationInterval = 20 * time.Millisecond

// RequestVolumes has the volumes that assigns wait for created before the next round. It does not block.
func (c *Controller) RequestVolumes() { c.collections.volumesRequested.Notify() }

// LacksVolumeSpace reports whether the disks had no room for another volume in the last round.
func (c *Controller) LacksVolumeSpace() bool { return c.collections.lacksVolumeSpace.Load() }

func (c *Controller) listClassDemands() []scheduler.ClassDemand {
	if c.config.ListClassDemands == nil {
		return nil
	}
	return c.config.ListClassDemands()
}

func (c *Controller) createRequestedVolumes(ctx context.Context) {
	startTime := time.Now()
	// A plan from an old state fails its compare-and-swap.
	c.health.update(c.state, startTime)
	c.createVolumes(ctx, c.newPlanner().PlanClassCreations(nil, c.listClassDemands()))
	async.Sleep(ctx, minCreationInterval-time.Since(startTime))
}

// waitForRound creates requested volumes for delay. It returns false if ctx has ended.
func (c *Controller) waitForRound(ctx context.Context, delay time.Duration) bool {
	for timeout := time.After(delay); ; {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return true
		case <-c.collections.volumesRequested:
			c.createRequestedVolumes(ctx)
		}
	}
}
