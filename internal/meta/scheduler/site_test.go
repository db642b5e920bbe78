package scheduler

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	siteZoneCount = 3
	// The model of a copy: its target receives the default --repair-rate, and its sources read at half the rate of a hard disk.
	targetBytesPerSecond, sourceBytesPerSecond = 32 << 20, 90 << 20
	copyStep                                   = 2 * time.Minute
)

// site runs the planner on a cluster in three zones, and models uploads and copies.
type site struct {
	*fixture
	rackCount, disksPerServer int
	diskBytes, lastDisk       uint64
	hasUnequalSizes           bool
	// remainingBytes has the volumes with a running move.
	remainingBytes map[uint32]float64
	moveCount      int
	// maxReceivingDiskCount is the most disks that have received copies at once.
	maxReceivingDiskCount int
}

func newSite(t *testing.T, serverCount, rackCount, disksPerServer int, diskBytes uint64) *site {
	s := &site{fixture: newFixture(t, 0), rackCount: rackCount, disksPerServer: disksPerServer, diskBytes: diskBytes, remainingBytes: map[uint32]float64{}}
	for _, next := range []version.Cluster{version.Cluster3, version.Cluster4, version.Cluster5} {
		require.Nil(t, s.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(next), CheckedIndex: s.Index()}))
	}
	for index := range serverCount {
		s.addServer(index % rackCount)
	}
	return s
}

func (s *site) addServer(rack int) uint32 {
	name := fmt.Sprint("server", s.lastDisk)
	return s.registerServer(&metadata.Server{Location: &protocol.Location{Address: name, Zone: fmt.Sprint(rack % siteZoneCount)}, Rack: fmt.Sprint(rack), Host: name}, 0)
}

// registerServer registers a new process of server, with a new disk instead of lostDisk.
func (s *site) registerServer(server *metadata.Server, lostDisk uint64) uint32 {
	request := &protocol.RegisterRequest{
		Location: server.Location, Rack: server.Rack, Host: server.Host,
		ProcessId: fmt.Append(nil, s.Index()), ObservedIndex: s.Index(), MaxClusterVersion: uint32(version.MaxCluster),
	}
	for _, d := range server.Disks {
		if d.ID != lostDisk && !d.Missing {
			request.Disks = append(request.Disks, &protocol.DiskStatus{Disk: d.ID, CapacityBytes: d.CapacityBytes})
		}
	}
	for len(request.Disks) < s.disksPerServer {
		s.lastDisk++
		request.Disks = append(request.Disks, &protocol.DiskStatus{Disk: s.lastDisk, CapacityBytes: s.diskBytes})
	}
	return s.Register(request).ID
}

// fillVolumes fills and seals volumeCount volumes, the oldest writable ones first.
func (s *site) fillVolumes(volumeCount int) {
	for volumeCount > 0 {
		s.createVolumes(0)
		writable := s.WritableVolumes()
		require.NotEmpty(s.t, writable, "%d volumes remain", volumeCount)
		for _, volume := range writable[:min(volumeCount, 1+len(writable)/32)] {
			sizeBytes := volume.SizeLimitBytes
			if s.hasUnequalSizes {
				sizeBytes -= s.random.Uint64N(sizeBytes / 2)
			}
			s.sealVolume(volume.ID, sizeBytes)
			volumeCount--
		}
	}
	s.createVolumes(0)
}

func (s *site) sealVolume(id uint32, sizeBytes uint64) {
	s.Hold(id, 3, s.Save(id, 2)...)
	s.ReportSize(id, sizeBytes, 0)
	s.Seal(id)
	require.NoError(s.t, s.TryChange(id, &metadata.VolumeChange{Action: metadata.VolumeChange_RESERVE, SizeBytes: sizeBytes}))
	s.Apply(&metadata.ReportHeld{CompleteReplicas: []*metadata.ReplicaName{{Volume: id, Replica: 1}, {Volume: id, Replica: 2}, {Volume: id, Replica: 3}}})
}

// planVolumes applies one round of plans for the sealed ones of volumes that are not moving.
func (s *site) planVolumes(volumes []*metadata.Volume) {
	planner := s.newPlanner()
	var changes []*metadata.VolumeChange
	for _, volume := range volumes {
		if status, _ := s.GetVolumeStatus(volume.ID); status.State == metadata.Sealed && s.remainingBytes[volume.ID] == 0 {
			changes = append(changes, planner.PlanVolume(status, Ages{}).Changes...)
		}
	}
	s.applyChanges(changes)
	for _, change := range changes {
		require.Equal(s.t, metadata.VolumeChange_ADD_REPLICA, change.Action)
		s.remainingBytes[change.Volume] = float64(change.SizeBytes)
		s.moveCount++
	}
}

// advanceCopies runs the moves for duration, and completes those that have copied everything.
func (s *site) advanceCopies(duration time.Duration) {
	volumes, readCounts, writeCounts := s.BusyVolumes(), map[uint64]float64{}, map[uint64]float64{}
	for _, volume := range volumes {
		writeCounts[volume.Replicas[3].Disk]++
		for _, replica := range volume.Replicas[:3] {
			readCounts[replica.Disk]++
		}
	}
	s.maxReceivingDiskCount = max(s.maxReceivingDiskCount, len(writeCounts))
	for _, volume := range volumes {
		target, sourceRate := volume.Replicas[3], 0.0
		for _, replica := range volume.Replicas[:3] {
			if s.health[replica.Server] == Reachable && s.Server(replica.Server).HasDisk(replica.Disk) {
				sourceRate = max(sourceRate, sourceBytesPerSecond/readCounts[replica.Disk])
			}
		}
		if s.remainingBytes[volume.ID] -= min(sourceRate, targetBytesPerSecond/writeCounts[target.Disk]) * duration.Seconds(); s.remainingBytes[volume.ID] <= 0 {
			delete(s.remainingBytes, volume.ID)
			s.copyFiles(volume.ID, target.ID)
			s.Apply(&metadata.ReportHeld{CompleteReplicas: []*metadata.ReplicaName{{Volume: volume.ID, Replica: target.ID}}})
			s.Change(volume.ID, metadata.VolumeChange_REMOVE_REPLICA, target.Replaces)
		}
	}
	s.Finalize()
}

// repairReplicas runs the repair of the sealed replicas on a disk of server, or with disk 0 on all, and returns its duration.
func (s *site) repairReplicas(server uint32, disk uint64) (duration time.Duration) {
	for ; ; duration += copyStep {
		volumes, _ := s.ListServerVolumes(server, 0, math.MaxInt)
		volumes = slices.DeleteFunc(volumes, func(volume *metadata.Volume) bool {
			return volume.State != metadata.Sealed ||
				disk != 0 && !slices.ContainsFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool { return replica.Disk == disk })
		})
		if len(volumes) == 0 {
			return duration
		}
		s.planVolumes(volumes)
		require.NotEmpty(s.t, s.remainingBytes, "%d volumes are not repaired", len(volumes))
		s.advanceCopies(copyStep)
	}
}

// sealServerVolumes seals the writable volumes of server, as the first step of their repair would.
func (s *site) sealServerVolumes(server uint32) {
	for _, volume := range s.WritableVolumes() {
		if slices.Contains(s.ListServers(volume.ID), server) {
			s.sealVolume(volume.ID, volume.SizeLimitBytes/2)
		}
	}
}

func (s *site) drawServer() *metadata.Server {
	servers := slices.DeleteFunc(slices.Clone(s.Servers()), func(server *metadata.Server) bool { return s.health[server.ID] != Reachable })
	return servers[s.random.IntN(len(servers))]
}

// replaceDisk replaces a random disk by an empty one, and returns the duration of the repair.
func (s *site) replaceDisk() time.Duration {
	server := s.drawServer()
	disks := slices.DeleteFunc(slices.Clone(server.Disks), func(d metadata.Disk) bool { return d.Missing })
	lostDisk := disks[s.random.IntN(len(disks))].ID
	s.sealServerVolumes(server.ID)
	s.faultAge = time.Hour
	s.registerServer(server, lostDisk)
	s.reportReplicas(server.ID)
	return s.repairReplicas(server.ID, lostDisk)
}

// reportReplicas repeats the reports of a server that has registered again.
func (s *site) reportReplicas(server uint32) {
	volumes, _ := s.ListServerVolumes(server, 0, math.MaxInt)
	for _, volume := range volumes {
		for _, replica := range volume.Replicas {
			if volume.State == metadata.Sealed && s.Server(server).HasDisk(replica.Disk) {
				s.Report(&protocol.ReplicaStatus{Volume: volume.ID, Replica: replica.ID, SizeBytes: replica.ReservedBytes})
			}
		}
	}
}

// replaceServer replaces a random server by an empty one, and returns the duration of the repair.
func (s *site) replaceServer() time.Duration {
	server := s.drawServer()
	s.sealServerVolumes(server.ID)
	s.health[server.ID] = Dead
	duration := s.repairReplicas(server.ID, 0)
	var rack int
	_, err := fmt.Sscan(server.Rack, &rack)
	require.NoError(s.t, err)
	s.addServer(rack)
	return duration
}

// runMoves sweeps over the volumes, like a controller, until none moves. It returns the number of moves.
func (s *site) runMoves() int {
	firstCount := s.moveCount
	for passCount, previousCount := 0, -1; s.moveCount != previousCount; passCount++ {
		previousCount = s.moveCount
		for volumes := range slices.Chunk(s.ListVolumes(0, math.MaxInt), 4096) {
			s.planVolumes(volumes)
			s.advanceCopies(24 * time.Hour)
		}
		require.Less(s.t, passCount, 2000, "the moves do not end")
	}
	return s.moveCount - firstCount
}

func (s *site) countCopysets() int {
	copysets := map[copyset]bool{}
	for _, volume := range s.ListVolumes(0, math.MaxInt) {
		copysets[copyset(slices.Sorted(slices.Values(s.ListServers(volume.ID))))] = true
	}
	return len(copysets)
}

// getUtilizationRange returns the extremes of the reachable disks.
func (s *site) getUtilizationRange() (lowest, highest float64) {
	lowest = 1
	for _, d := range s.newPlanner().disks {
		if d.isAvailable() {
			lowest, highest = min(lowest, d.getUtilization()), max(highest, d.getUtilization())
		}
	}
	return lowest, highest
}

func (s *site) countZones(volume uint32) int {
	zones := map[string]bool{}
	for _, server := range s.ListServers(volume) {
		zones[s.Server(server).Location.Zone] = true
	}
	return len(zones)
}

// setZoneHealth changes all servers of zone.
func (s *site) setZoneHealth(zone string, health Health, observation Observation) {
	for _, server := range s.Servers() {
		if server.Location.Zone == zone {
			s.health[server.ID], s.observations[server.ID] = health, observation
		}
	}
}
