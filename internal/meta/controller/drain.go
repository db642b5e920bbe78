package controller

import (
	"errors"
	"iter"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// maxDrainSampleCount bounds the moves that a status request plans for one server.
const maxDrainSampleCount = 8

// departureCount counts the moves off a disk.
type departureCount struct{ total, stalled uint32 }

// describeDrain returns nil unless server or one of its disks is draining.
func (c *Controller) describeDrain(server *metadata.Server, departureCounts map[uint64]departureCount) *protocol.DrainStatus {
	isDraining := func(id uint64) bool {
		disk := server.FindDisk(id)
		return disk != nil && (server.Draining || disk.Draining)
	}
	if !server.Draining && !slices.ContainsFunc(server.Disks, func(disk metadata.Disk) bool { return disk.Draining }) {
		return nil
	}
	drain, stalledCount := new(protocol.DrainStatus), uint32(0)
	for _, disk := range server.Disks {
		if isDraining(disk.ID) {
			reported := findDiskStatus(c.state.LastHeartbeat(server.ID), disk.ID)
			drain.KeptBytes += reported.GetUncommittedBytes() + reported.GetUnknownBytes()
			drain.RemainingCount += uint32(disk.ReplicaCount + disk.ShardCount)
			drain.MovingCount += departureCounts[disk.ID].total
			stalledCount += departureCounts[disk.ID].stalled
		}
	}
	if drain.RemainingCount > 0 && drain.MovingCount == 0 {
		drain.StuckReason = c.explainIdleDrain(server, isDraining)
	} else if stalledCount > 0 && stalledCount == drain.MovingCount {
		drain.StuckReason = "its moves make no progress"
	}
	return drain
}

// explainIdleDrain returns why none of the first draining replicas of server can move, or "".
func (c *Controller) explainIdleDrain(server *metadata.Server, isDraining func(disk uint64) bool) (reason string) {
	if c.state.Settings().RepairPaused {
		return "repair is paused"
	}
	attemptCount := 0
	for _, err := range c.predictDepartures(c.newUnlimitedPlanner(), server.ID, isDraining) {
		if err == nil {
			return ""
		}
		reason = err.Error()
		if attemptCount++; attemptCount == maxDrainSampleCount {
			break
		}
	}
	return reason
}

// planDrain predicts the moves of a drain of disk or, if that is 0, of the whole server.
func (c *Controller) planDrain(server *metadata.Server, disk uint64) *protocol.Plan {
	plan, planner := new(protocol.Plan), c.newUnlimitedPlanner()
	planner.AssumeDraining(server.ID, disk)
	for move, err := range c.predictDepartures(planner, server.ID, func(other uint64) bool { return disk == 0 || other == disk }) {
		if err == nil {
			c.addDeparture(plan, server.ID, move)
			continue
		}
		plan.UnplaceableCount++
		if errors.Is(err, scheduler.ErrNoServer) {
			plan.NoServerCount++
		}
	}
	return plan
}

// departure is the move of a replica of volume, or of a member of group, off a disk.
type departure struct {
	volume, group, targetServer uint32
	sizeBytes                   uint64
}

// predictDepartures yields, for each replica and member on a draining disk of server, its running or possible
// move, or why it has none. The controllers choose the real targets later.
func (c *Controller) predictDepartures(planner *scheduler.Planner, server uint32, isDraining func(disk uint64) bool) iter.Seq2[departure, error] {
	return func(yield func(departure, error) bool) {
		for _, group := range c.state.ListServerGroups(server) {
			for _, member := range group.ListVoters() {
				if member.Server != server || !isDraining(member.Disk) {
					continue
				}
				// Without a target, the volumes of the group return to replicas.
				target, err := planner.PredictMemberMove(group, member.Index)
				if (target != 0 || err != nil) && !yield(departure{0, group.ID, target, group.ShardBytes}, err) {
					return
				}
			}
		}
		for _, volume := range c.listServerVolumes(server) {
			status, found := c.state.GetVolumeStatus(volume.ID)
			if !found {
				continue
			}
			for _, replica := range status.Replicas {
				if replica.Server == server && isDraining(replica.Disk) && replica.IsVoter() && !yield(predictDeparture(planner, status, replica)) {
					return
				}
			}
		}
	}
}

func predictDeparture(planner *scheduler.Planner, status metadata.VolumeStatus, source metadata.ReplicaPlacement) (departure, error) {
	if successor := status.FindSuccessor(source.ID); successor != nil {
		return departure{status.ID, 0, successor.Server, successor.ReservedBytes}, nil
	}
	move, err := planner.PlanMove(status, source, 0)
	if err != nil {
		if server, sizeBytes := planner.PredictDeferredMove(status, source); server != 0 {
			return departure{status.ID, 0, server, sizeBytes}, nil
		}
	}
	return departure{status.ID, 0, move.GetTarget().GetServer(), move.GetSizeBytes()}, err
}
