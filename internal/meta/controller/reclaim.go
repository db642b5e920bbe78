package controller

import (
	"cmp"
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// silentDiskRoundCount is the number of rounds between two searches for silent disks, each of which visits every disk.
	silentDiskRoundCount     = 16
	maxSilentDiskChangeCount = 4096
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

// reclaimDisk is a disk that may have deleted files.
type reclaimDisk struct {
	server        uint32
	id            uint64
	address, path string
	isAbsent      bool
	report        *protocol.ReclaimReport
	erasedBefore  int64
	// silence is the zero value if the log has no such record.
	silence metadata.SilentDisk
}

// listReclaimDisks returns the disks of servers, and then the removed ones.
func (c *Controller) listReclaimDisks(servers []*protocol.ServerStatus) (disks []reclaimDisk) {
	isListed := map[uint64]bool{}
	for _, described := range servers {
		server, heartbeat := c.state.Server(described.Id), c.state.LastHeartbeat(described.Id)
		for _, disk := range described.Disks {
			silence := *cmp.Or(server.FindSilentDisk(disk.Id), new(metadata.SilentDisk))
			if disk.Missing && disk.IsEmpty() && (disk.Path == "" || silence.IsRemoved) {
				continue // It is kept only for its drain, or the next loop has it.
			}
			isListed[disk.Id] = true
			disks = append(disks, reclaimDisk{
				server: server.ID, id: disk.Id, address: server.Location.Address, path: disk.Path, silence: silence,
				isAbsent: !described.Reachable || disk.Missing || disk.Health == protocol.DiskHealth_DISK_HEALTH_FAILED,
				report:   findDiskStatus(heartbeat, disk.Id).GetReclaim(), erasedBefore: disk.ErasedBeforeUnixMilli,
			})
		}
	}
	for _, server := range c.state.ListServersWithSilentDisks() {
		for _, silence := range server.SilentDisks {
			if silence.IsRemoved && !isListed[silence.ID] {
				isListed[silence.ID] = true
				disks = append(disks, reclaimDisk{
					server: server.ID, id: silence.ID, address: server.Location.Address, silence: silence,
					report: findDiskStatus(c.state.LastHeartbeat(server.ID), silence.ID).GetReclaim(),
				})
			}
		}
	}
	return disks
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
	return summarizeReclaim(c.listReclaimDisks(servers), now, c.config.Policy.ReclaimDeadline)
}

// summarizeReclaim takes the age of an absent or removed disk from its last report, so that age grows until the disk returns or is wiped.
// It sets no ErasedBeforeUnixMilli meanwhile: the disk may have been replaced by an older copy.
func summarizeReclaim(disks []reclaimDisk, now time.Time, deadline time.Duration) *protocol.ReclaimStatus {
	status, oldestTime := &protocol.ReclaimStatus{DeadlineMilliseconds: deadline.Milliseconds()}, int64(0)
	for _, disk := range disks {
		obstacle := disk.report.GetObstacle()
		switch {
		case disk.silence.IsRemoved:
			status.RemovedDisks, obstacle = append(status.RemovedDisks, &protocol.RemovedDisk{Id: disk.id, Address: disk.address}), "it was removed, and its wipe is not confirmed"
		case disk.isAbsent:
			status.AbsentDiskCount++
			obstacle = "it is absent"
		case disk.report.GetStartTime() == 0:
			obstacle = "it has not been inspected"
		}
		if !disk.silence.IsRemoved {
			if disk.erasedBefore == 0 {
				status.UnknownDiskCount++
			}
			status.ClosedReplicaCount += disk.report.GetClosedReplicaCount()
		}
		startTime := cmp.Or(disk.report.GetStartTime(), disk.silence.StartUnixMilli)
		if startTime == 0 {
			continue
		}
		if now.UnixMilli()-startTime > deadline.Milliseconds() {
			status.OverdueDiskCount++
		}
		if oldestTime == 0 || startTime < oldestTime {
			oldestTime, status.OldestAgeMilliseconds = startTime, max(now.UnixMilli()-startTime, 0)
			status.OldestDisk, status.Obstacle = disk.address+" "+cmp.Or(disk.path, "disk "+formatDisk(disk.id)), obstacle
		}
	}
	if status.UnknownDiskCount == 0 && status.AbsentDiskCount == 0 && len(status.RemovedDisks) == 0 {
		status.ErasedBeforeUnixMilli = oldestTime
	}
	return status
}

// recordSilentDisks logs the time of each disk whose report may be lost or may never come, and removes the records of the others.
// A later round repeats whatever fails.
func (c *Controller) recordSilentDisks(ctx context.Context) {
	now := c.stripes.getTime()
	if c.roundCount%silentDiskRoundCount != 0 || c.state.ClusterVersion() < version.Cluster5 || now.IsZero() {
		return
	}
	var servers []*protocol.ServerStatus
	for _, server := range c.state.Servers() {
		servers = append(servers, c.describeServer(server))
	}
	command, isSilent := &metadata.ConfigureServer{Action: metadata.ConfigureServer_RECORD_SILENT_DISKS}, map[[2]uint64]bool{}
	for _, disk := range c.listReclaimDisks(servers) {
		// Only a report ends a record, since the nodes may disagree about a server's reachability.
		hasReport := disk.report.GetStartTime() != 0
		needsRecord := !hasReport || disk.silence.IsRemoved || disk.isAbsent
		isSilent[[2]uint64{uint64(disk.server), disk.id}] = needsRecord || disk.report.GetStartTime() == disk.silence.StartUnixMilli
		if needsRecord && disk.silence.StartUnixMilli == 0 && (!hasReport || c.config.IsReachabilityKnown(disk.server)) {
			command.SilentDisks = append(command.SilentDisks,
				&metadata.SilentDiskChange{Server: disk.server, Disk: disk.id, StartUnixMilli: cmp.Or(disk.report.GetStartTime(), now.UnixMilli())})
		}
	}
	for _, server := range c.state.ListServersWithSilentDisks() {
		for _, disk := range server.SilentDisks {
			if !disk.IsRemoved && !isSilent[[2]uint64{uint64(server.ID), disk.ID}] {
				command.SilentDisks = append(command.SilentDisks, &metadata.SilentDiskChange{Server: server.ID, Disk: disk.ID})
			}
		}
	}
	if len(command.SilentDisks) > 0 {
		command.SilentDisks = command.SilentDisks[:min(len(command.SilentDisks), maxSilentDiskChangeCount)]
		_ = c.configure(ctx, command)
	}
}

func (c *Controller) confirmWiped(ctx context.Context, request *protocol.ConfirmWipedRequest) (*protocol.Empty, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	isNamed := map[uint64]bool{}
	for _, id := range request.Disks {
		isNamed[id] = true
	}
	for _, server := range c.state.Servers() {
		for _, disk := range server.Disks {
			if isNamed[disk.ID] && server.HasMemberDisk(disk.ID) {
				return nil, rpc.Errorf(rpc.Conflict, "disk %s still belongs to server %s; drain it and take it out first", formatDisk(disk.ID), server.Location.Address)
			}
		}
	}
	command := &metadata.ConfigureServer{Action: metadata.ConfigureServer_CONFIRM_WIPED}
	for _, server := range c.state.ListServersWithSilentDisks() {
		for _, disk := range server.SilentDisks {
			if isNamed[disk.ID] {
				command.SilentDisks = append(command.SilentDisks, &metadata.SilentDiskChange{Server: server.ID, Disk: disk.ID})
			}
		}
	}
	if len(command.SilentDisks) == 0 {
		return new(protocol.Empty), nil
	}
	return c.configureWithoutResponse(ctx, command)
}
