package controller

import (
	"cmp"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// enqueueReclaimRequests runs for each applied heartbeat.
func (c *Controller) enqueueReclaimRequests(heartbeat *protocol.HeartbeatRequest) {
	for _, disk := range heartbeat.Disks {
		for _, request := range disk.Reclaim.GetRequests() {
			c.queue.add(request.Volume)
		}
	}
}

// GetReclaimDeadline returns 0 before cluster version 4.
func (c *Controller) GetReclaimDeadline() time.Duration {
	if c.state.CheckFinalized() != nil {
		return 0
	}
	return c.config.Policy.ReclaimDeadline
}

// describeReclaim returns nil before cluster version 4.
func (c *Controller) describeReclaim(servers []*protocol.ServerStatus) *protocol.ReclaimStatus {
	if c.state.CheckFinalized() != nil {
		return nil
	}
	now := c.stripes.getTime()
	if now.IsZero() {
		now = time.Now()
	}
	return summarizeReclaim(servers, now, c.config.Policy.ReclaimDeadline, func(server uint32, disk uint64) *protocol.ReclaimReport {
		return findDiskStatus(c.state.LastHeartbeat(server), disk).GetReclaim()
	})
}

// summarizeReclaim takes the age of an absent disk from its last report, so that age grows until the disk returns or is removed.
// It sets no ErasedBeforeUnixMilli meanwhile: after that report, the disk may have received a shard with files of earlier deletes.
func summarizeReclaim(
	servers []*protocol.ServerStatus, now time.Time, deadline time.Duration, getReport func(server uint32, disk uint64) *protocol.ReclaimReport,
) *protocol.ReclaimStatus {
	status, oldestTime := &protocol.ReclaimStatus{DeadlineMilliseconds: deadline.Milliseconds()}, int64(0)
	for _, server := range servers {
		for _, disk := range server.Disks {
			if disk.Missing && disk.IsEmpty() && disk.Path == "" {
				continue // An operator has taken it out of its server.
			}
			report := getReport(server.Id, disk.Id)
			obstacle := report.GetObstacle()
			if !server.Reachable || disk.Missing || disk.Health == protocol.DiskHealth_DISK_HEALTH_FAILED {
				status.AbsentDiskCount++
				obstacle = "it is absent"
			}
			if report.GetErasedBeforeUnixMilli() == 0 {
				status.UnknownDiskCount++
			}
			status.ClosedReplicaCount += report.GetClosedReplicaCount()
			startTime := cmp.Or(report.GetErasedBeforeUnixMilli(), report.GetTrackedSinceUnixMilli())
			if startTime == 0 {
				continue
			}
			if now.UnixMilli()-startTime > deadline.Milliseconds() {
				status.OverdueDiskCount++
			}
			if oldestTime == 0 || startTime < oldestTime {
				oldestTime, status.OldestAgeMilliseconds = startTime, max(now.UnixMilli()-startTime, 0)
				status.OldestDisk, status.Obstacle = server.Location.GetAddress()+" "+cmp.Or(disk.Path, "disk 0x"+formatDisk(disk.Id)), obstacle
			}
		}
	}
	if status.UnknownDiskCount == 0 && status.AbsentDiskCount == 0 {
		status.ErasedBeforeUnixMilli = oldestTime
	}
	return status
}

// logDiskRemoval warns, because the reclaim status stops covering the bytes of disk.
func (c *Controller) logDiskRemoval(server *metadata.Server, disk uint64) {
	c.logger.Warn("a disk was removed from its server, and may still hold deleted files; wipe or destroy it unless it is in service again",
		"server", server.Location.GetAddress(), "disk", formatDisk(disk))
}
