package controller

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// clockReadInterval is the time for which a reading of the clocks is extrapolated.
const clockReadInterval = time.Minute

// stripeTracker has what the planning of stripes needs beside the state.
type stripeTracker struct {
	mutex sync.Mutex
	// reading was the time by the clocks of a majority at readTime, or is zero.
	reading, readTime time.Time
	isReading         bool
	progress          map[uint32]shardProgress // By server, while it lacks shards.
}

type shardProgress struct {
	missingCount int
	// stall is the observed time since missingCount last fell.
	stall      time.Duration
	sampleTime time.Time
}

// getTime returns the zero time until the clocks have been read.
func (t *stripeTracker) getTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reading.IsZero() {
		return time.Time{}
	}
	return t.reading.Add(time.Since(t.readTime))
}

func (t *stripeTracker) getStall(server uint32) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress[server].stall
}

// updateStalls measures the progress of whole servers, since each rebuilds its shards in turn.
func (t *stripeTracker) updateStalls(state *metadata.State, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := make(map[uint32]shardProgress)
	for _, server := range state.Servers() {
		current := shardProgress{sampleTime: now}
		for _, member := range state.LastHeartbeat(server.ID).GetShardReport().GetIncompleteMembers() {
			current.missingCount += int(member.MissingCount)
		}
		if previous, found := t.progress[server.ID]; found && current.missingCount >= previous.missingCount {
			current.stall = previous.stall + min(now.Sub(previous.sampleTime), maxObservedGap)
		}
		if current.missingCount > 0 {
			progress[server.ID] = current
		}
	}
	t.progress = progress
}

// startClockRead renews the reading of the clocks if it is due. It does not block.
func (c *Controller) startClockRead(ctx context.Context, now time.Time) {
	t := &c.stripes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.config.ReadClock == nil || t.isReading || now.Sub(t.readTime) < clockReadInterval {
		return
	}
	t.isReading = true
	c.drops.calls.Go(func() {
		bounds, err := c.config.ReadClock(ctx)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.isReading = false; err == nil {
			t.reading, t.readTime = bounds.Earliest, time.Now()
		}
	})
}

// planGroups returns nil in most rounds, since it visits every member of every group.
func (c *Controller) planGroups(ctx context.Context, planner *scheduler.Planner, now time.Time) *metadata.ChangeGroups {
	if planner.UsesStripes() || c.state.CheckFinalized() == nil { // The status needs the time for the reclaim deadline.
		c.startClockRead(ctx, now)
	}
	c.stripes.updateStalls(c.state, now)
	if c.roundCount%rebalanceRoundCount != 0 {
		return nil
	}
	return planner.PlanGroups()
}

// changeGroups proposes command, which may be nil, and returns the number of moves that it has started. A later round repeats whatever fails.
func (c *Controller) changeGroups(ctx context.Context, command *metadata.ChangeGroups) (startedCount uint64) {
	if command == nil {
		return 0
	}
	command.Changes = command.Changes[:min(len(command.Changes), maxChangesPerCommand)]
	proposal := metadata.NewProposal(command)
	proposal.Background = true
	result, err := c.log.Propose(ctx, proposal)
	if err != nil {
		return 0
	}
	for index, err := range result.Value.([]error) {
		change := command.Changes[index]
		c.metrics.countChanges(change.Action.String(), err, 1)
		if errors.Is(err, metadata.ErrInvalid) {
			c.logger.Warn("group change was rejected", "group", change.Group, "action", change.Action, "error", err)
		} else if err == nil && change.Action == metadata.GroupChange_ADD_LEARNER {
			startedCount++
		} else if err == nil && change.Action == metadata.GroupChange_PROMOTE_LEARNER {
			c.logger.Info("moved the shards of a member", "group", change.Group, "shard", change.Index)
		}
	}
	return startedCount
}

// enqueueShardVolumes enqueues the volumes that have a shard on a disk of server.
func (c *Controller) enqueueShardVolumes(server uint32, disk uint64) {
	for _, group := range c.state.ListServerGroups(server) {
		if group.HasDisk(disk) {
			for _, volume := range c.state.ListGroupVolumes(group.ID) {
				c.queue.add(volume.ID)
			}
		}
	}
}

// drawStripeIDs gives each stripe that changes begin its id.
func drawStripeIDs(changes []*metadata.VolumeChange) {
	for _, change := range changes {
		if change.Action == metadata.VolumeChange_BEGIN_STRIPE {
			change.Stripe.Id = make([]byte, protocol.StripeIDSize)
			cryptorand.Read(change.Stripe.Id)
		}
	}
}

// logStripeChange logs an applied change, unless it is a routine step.
func (c *Controller) logStripeChange(change *metadata.VolumeChange) {
	switch change.Action {
	case metadata.VolumeChange_RETIRE_STRIPE:
		c.logger.Warn("an encoded volume returns to full replicas: it is popular, or its stripe lacks hosts or shards", "volume", change.Volume)
	case metadata.VolumeChange_REMOVE_STRIPE:
		c.logger.Info("removed a stripe that is retired, or whose encoding has failed", "volume", change.Volume)
	}
}
