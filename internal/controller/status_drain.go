package controller

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// maxDrainSampleCount bounds the moves that a status request plans for one server.
const maxDrainSampleCount = 8

// describeDrain returns nil unless server or one of its disks is draining.
func (c *Controller) describeDrain(server *metadata.Server, departureCounts map[uint64]uint32) *protocol.DrainStatus {
	isDraining := func(disk metadata.Disk) bool { return server.Draining || disk.Draining }
	if !server.Draining && !slices.ContainsFunc(server.Disks, isDraining) {
		return nil
	}
	drain := new(protocol.DrainStatus)
	for _, disk := range server.Disks {
		if isDraining(disk) {
			drain.RemainingCount += uint32(disk.ReplicaCount)
			drain.MovingCount += departureCounts[disk.ID]
		}
	}
	if drain.RemainingCount > 0 && drain.MovingCount == 0 {
		drain.StuckReason = c.explainIdleDrain(server)
	}
	return drain
}

// explainIdleDrain returns why none of the first draining replicas of server can move, or "".
func (c *Controller) explainIdleDrain(server *metadata.Server) (reason string) {
	if c.state.Settings().RepairPaused {
		return "repair is paused"
	}
	planner, attemptCount := c.newUnlimitedPlanner(), 0
	for _, volume := range c.listServerVolumes(server.ID) {
		status, found := c.state.GetVolumeStatus(volume.ID)
		if !found {
			continue
		}
		for _, replica := range status.Replicas {
			if disk := server.FindDisk(replica.Disk); disk == nil || !server.Draining && !disk.Draining {
				continue
			}
			_, err := planner.PlanMove(status, replica, 0)
			if err == nil {
				return ""
			}
			reason = err.Error()
			attemptCount++
			if attemptCount == maxDrainSampleCount {
				return reason
			}
		}
	}
	return reason
}
