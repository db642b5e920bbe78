package controller

import (
	"context"
	"math"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (c *Controller) compact(ctx context.Context, request *protocol.CompactRequest) (*protocol.CompactResponse, error) {
	if !(request.MinGarbageRatio >= 0 && request.MinGarbageRatio <= 1) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "garbage ratio %v is not between 0 and 1", request.MinGarbageRatio)
	}
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	if c.state.Settings().CompactionPaused && !request.DryRun {
		return nil, rpc.Errorf(rpc.Conflict, "compaction is paused; resume it first")
	}
	targets, err := c.listCompactionTargets(request)
	if err != nil {
		return nil, err
	}
	response, planner, assessor := new(protocol.CompactResponse), c.newPlanner(), c.newReplicaAssessor()
	var grants []*metadata.VolumeChange
	response.IsIdle = true
	for _, target := range targets {
		status, found := c.state.GetVolumeStatus(target.Volume)
		if !found {
			continue // It was dropped since the pass began.
		}
		previousCount := response.RemainingCount
		for index, report := range status.Statuses {
			if report.FinishedCompactionGrant > target.LastGrant || !assessor.isAvailable(status.Volume, status.Replicas[index]) ||
				!scheduler.HasGarbage(report.ReplicaReport, request.MinGarbageRatio) {
				continue
			}
			response.GarbageBytes += report.GarbageBytes
			response.RemainingCount++
			if response.RemainingCount <= maxPlanLength {
				response.Compactions = append(response.Compactions, c.describeCompaction(status, index))
			}
		}
		hasDueReplica := response.RemainingCount > previousCount
		isStripeDue := c.addStripeCompaction(response, status, target, request.MinGarbageRatio)
		isRetiring := isStripeDue && status.Stripe.IsRetiring
		if hasDueReplica || isStripeDue && status.PendingStripe != nil || isRetiring && len(status.Replicas) > replicaset.VoterCount {
			response.IsIdle = false
		}
		if isStripeDue && !isRetiring && !request.DryRun && c.state.Settings().EncodingPaused {
			return nil, rpc.Errorf(rpc.Conflict, "volume %d is encoded, and encoding is paused; resume it first", status.ID)
		}
		if response.RemainingCount == previousCount {
			c.addCompactionFailures(response, status, target.LastGrant)
			continue
		}
		response.Targets = append(response.Targets, target)
		if !request.DryRun && len(grants) < maxChangesPerCommand {
			changes := planner.PlanCompaction(status, request.MinGarbageRatio)
			if isStripeDue && !isRetiring && len(changes) == 0 {
				changes = appendEncodingRequest(nil, status.Volume)
			}
			grants = append(grants, changes...)
		}
	}
	// The caller's next request repeats the grants that fail.
	c.proposeChanges(ctx, planner.NewCommand(grants), false)
	return response, nil
}

func (c *Controller) addCompactionFailures(response *protocol.CompactResponse, status metadata.VolumeStatus, lastGrant uint64) {
	for index, report := range status.Statuses {
		if report.CompactionFailed && report.FinishedCompactionGrant > lastGrant && report.GarbageBytes > 0 {
			if response.FailedCount++; response.FirstFailure == nil {
				response.FirstFailure = c.describeCompaction(status, index)
			}
		}
	}
}

// listCompactionTargets starts a pass, unless request continues one.
func (c *Controller) listCompactionTargets(request *protocol.CompactRequest) ([]*protocol.CompactionTarget, error) {
	if len(request.Targets) > 0 {
		return request.Targets, nil
	}
	var volumes []*metadata.Volume
	if request.Volume == 0 {
		volumes = c.state.ListVolumes(0, math.MaxInt)
	} else if status, err := c.findVolume(request.Volume); err == nil {
		volumes = append(volumes, status.Volume)
	} else if request.Volume >= c.state.NextVolumeID() || c.state.ImportSettings().IsReserved(request.Volume) { // A dropped volume has no garbage left.
		return nil, err
	}
	targets := make([]*protocol.CompactionTarget, len(volumes))
	for index, volume := range volumes {
		targets[index] = &protocol.CompactionTarget{Volume: volume.ID, LastGrant: volume.CompactionGrant, NextStripe: volume.NextStripe}
	}
	return targets, nil
}
