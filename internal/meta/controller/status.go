package controller

import (
	"context"
	"fmt"
	"math"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

const (
	maxStatusJobCount = 100
	volumePageSize    = 1000
)

// GetClusterStatus returns this node's view of the servers, volumes and jobs.
func (c *Controller) GetClusterStatus() *protocol.ClusterStatus {
	totals, sums, settings := c.state.Totals(), c.getVolumeTotals(), c.state.Settings()
	servers := c.state.Servers()
	freeBytes, _ := c.sumFreeBytes(servers, func(*metadata.Server) [2]string { return [2]string{} })
	_, zoneBytes := c.sumFreeBytes(servers, func(server *metadata.Server) [2]string { return [2]string{server.Location.Zone} })
	_, rackBytes := c.sumFreeBytes(servers, func(server *metadata.Server) [2]string { return [2]string{server.Location.Zone, server.Rack} })
	status := &protocol.ClusterStatus{
		LiveFileCount:       uint64(totals.LiveFileCount),
		WritableVolumeCount: uint64(totals.VolumeCounts[metadata.Writable]),
		DrainingVolumeCount: uint64(totals.VolumeCounts[metadata.Draining]),
		SealedVolumeCount:   uint64(totals.VolumeCounts[metadata.Sealing] + totals.VolumeCounts[metadata.Sealed]),
		Collections:         c.describeCollections(),
		StoredBytes:         sums.storedBytes, GarbageBytes: sums.garbageBytes, MissingCopyCount: sums.missingCopyCount,
		DegradedVolumeCount: sums.degradedVolumeCount, Redundancy: &sums.redundancy, UnavailableReplicaCount: sums.unavailableReplicaCount,
		CompactionPaused: settings.CompactionPaused, RepairPaused: settings.RepairPaused, Rebalancing: settings.Rebalancing,
		FailureDomain: scheduler.GetFailureDomain(c.state, servers), UnavailableCopyCount: sums.unavailableCopyCount, FreeBytes: freeBytes,
		AreImportsBlocked: c.state.AreImportsBlocked(), Encoding: c.describeEncoding(&sums.encoding, servers),
	}
	if err := c.state.GetMigrationPhase().CheckComplete(); err != nil {
		status.MigrationError = err.Error()
	}
	if err := c.creationError.Load(); err != nil {
		status.CreationError = (*err).Error()
	}
	departureCounts := map[uint64]departureCount{} // By disk.
	for _, volume := range c.state.BusyVolumes() {
		if busy, found := c.state.GetVolumeStatus(volume.ID); found {
			c.addJobs(status, busy, departureCounts)
		}
	}
	c.addMemberMoves(status, departureCounts)
	successors := c.health.findSuccessors(servers)
	for _, server := range servers {
		described := c.describeServer(server)
		described.ReplacedBy = successors[server.ID]
		described.UsableBytes, described.ZoneUsableBytes = rackBytes[server.ID], zoneBytes[server.ID]
		described.Drain = c.describeDrain(server, departureCounts)
		status.Servers = append(status.Servers, described)
		for _, disk := range c.state.LastHeartbeat(server.ID).GetDisks() {
			status.UncommittedBytes += disk.UncommittedBytes
		}
	}
	status.Reclaim = c.describeReclaim(status.Servers)
	return status
}

func (c *Controller) describeServer(server *metadata.Server) *protocol.ServerStatus {
	described := &protocol.ServerStatus{
		Id: server.ID, Location: server.Location, Rack: server.Rack, Host: server.Host, IsIsolated: c.isIsolated(server.ID),
		Reachable: c.health.isReachable(server.ID), Draining: server.Draining, MaintenanceEndUnix: server.MaintenanceEndUnix,
		CertificateExpiryUnix: c.state.LastHeartbeat(server.ID).GetCertificateExpiryUnix(), SilentPeers: c.listReportedSilentPeers(server.ID),
	}
	heartbeat := c.state.LastHeartbeat(server.ID)
	for _, disk := range c.state.ListDiskConditions(server) {
		reported, erasedBefore := findDiskStatus(heartbeat, disk.ID), int64(0)
		if heartbeat.GetRegistration() >= server.Registration { // Otherwise the report may be of another copy of the disk.
			erasedBefore = reported.GetReclaim().GetErasedBeforeUnixMilli()
		}
		freeBytes := scheduler.GetFreeBytes(c.state, server.ID, disk.Disk) // It can exceed the capacity, which is recorded less often.
		described.Disks = append(described.Disks, &protocol.DiskDetail{
			Id: disk.ID, CapacityBytes: max(disk.CapacityBytes, freeBytes), FreeBytes: freeBytes,
			ReservedBytes: disk.ReservedBytes, ReplicaCount: uint32(disk.ReplicaCount), Missing: disk.Missing, Draining: disk.Draining,
			Path: disk.Path, Health: disk.Health, Reason: disk.Reason, UnknownBytes: reported.GetUnknownBytes(), ShardCount: uint32(disk.ShardCount),
			ErasedBeforeUnixMilli: erasedBefore,
		})
	}
	return described
}

// findDiskStatus returns nil if heartbeat does not have the disk.
func findDiskStatus(heartbeat *protocol.HeartbeatRequest, disk uint64) *protocol.DiskStatus {
	for _, status := range heartbeat.GetDisks() {
		if status.Disk == disk {
			return status
		}
	}
	return nil
}

func (c *Controller) addJobs(status *protocol.ClusterStatus, volume metadata.VolumeStatus, departureCounts map[uint64]departureCount) {
	for index, replica := range volume.Replicas {
		if replica.IsLearner() {
			sourceDisk := volume.FindReplica(replica.Replaces).Disk
			count := departureCounts[sourceDisk]
			count.total++
			if c.stalls.isCopyStalled(volume.ID, replica.ID) {
				count.stalled++
				status.StalledMoveCount++
			}
			departureCounts[sourceDisk] = count
			status.MoveCount++
			if status.MoveCount <= maxStatusJobCount {
				status.Moves = append(status.Moves, &protocol.Move{
					Volume: volume.ID, Source: c.getAddress(volume.FindReplica(replica.Replaces).Server), Target: c.getAddress(replica.Server),
					SizeBytes: replica.ReservedBytes, CopiedBytes: min(volume.Statuses[index].SizeBytes, replica.ReservedBytes),
				})
			}
		}
		if replica.ID == volume.CompactingReplica {
			status.CompactionCount++
			if status.CompactionCount <= maxStatusJobCount {
				status.Compactions = append(status.Compactions, c.describeCompaction(volume, index))
			}
		}
	}
}

func (c *Controller) describeCompaction(volume metadata.VolumeStatus, replicaIndex int) *protocol.Compaction {
	report := volume.Statuses[replicaIndex]
	return &protocol.Compaction{
		Volume: volume.ID, Server: c.getAddress(volume.Replicas[replicaIndex].Server),
		SizeBytes: report.SizeBytes, GarbageBytes: report.GarbageBytes,
	}
}

func (c *Controller) listVolumeDetails(ctx context.Context, request *protocol.ListVolumeDetailsRequest) (*protocol.ListVolumeDetailsResponse, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	response := new(protocol.ListVolumeDetailsResponse)
	var volumes []*metadata.Volume
	switch {
	case request.Volume != 0:
		status, err := c.findVolume(request.Volume)
		if err != nil {
			return nil, err
		}
		volumes = append(volumes, status.Volume)
	case request.Server != "":
		server, err := c.findServer(request.Server)
		if err != nil {
			return nil, err
		}
		volumes, response.More = c.state.ListServerVolumes(server.ID, request.AfterVolume, volumePageSize)
	default:
		volumes = c.state.ListVolumes(request.AfterVolume, volumePageSize+1)
		volumes, response.More = volumes[:min(len(volumes), volumePageSize)], len(volumes) > volumePageSize
	}
	assessor := c.newReplicaAssessor()
	for _, volume := range volumes {
		if status, found := c.state.GetVolumeStatus(volume.ID); found {
			response.Volumes = append(response.Volumes, c.describeVolume(status, assessor))
		}
	}
	return response, nil
}

func (c *Controller) describeVolume(status metadata.VolumeStatus, assessor *replicaAssessor) *protocol.VolumeDetail {
	detail := &protocol.VolumeDetail{
		Id: status.ID, State: status.State, SizeLimitBytes: status.SizeLimitBytes, NextReplica: status.NextReplica,
		LiveFileCount: status.LiveCount, DeletedFileCount: status.CommittedCount - status.LiveCount,
	}
	for index, replica := range status.Replicas {
		report, condition := status.Statuses[index], assessor.assessReplica(status, index)
		detail.Replicas = append(detail.Replicas, &protocol.ReplicaDetail{
			Id: replica.ID, Server: replica.Server, Address: c.getAddress(replica.Server), Disk: replica.Disk,
			Available: condition.isAvailable, Unverified: !condition.isVerified, MissingFileCount: condition.countMissingFiles(),
			SizeBytes: report.SizeBytes, GarbageBytes: report.GarbageBytes,
			Replaces: replica.Replaces, IsIndex: replica.IsIndex, Compacting: replica.ID == status.CompactingReplica, Stalled: c.stalls.isCopyStalled(status.ID, replica.ID),
		})
	}
	c.describeStripe(detail, status, assessor)
	return detail
}

func (c *Controller) getAddress(server uint32) string {
	return c.state.Server(server).Location.Address
}

func (c *Controller) listServerVolumes(server uint32) []*metadata.Volume {
	volumes, _ := c.state.ListServerVolumes(server, 0, math.MaxInt)
	return volumes
}

func formatDisk(disk uint64) string { return fmt.Sprintf("%016x", disk) }
