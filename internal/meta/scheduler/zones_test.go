package scheduler

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

var awaited = Observation{IsReturnExpected: true}

// newSmallSite returns 60 servers in 12 racks, with room for about 4,000 volumes.
func newSmallSite(t *testing.T, volumeCount int) *site {
	t.Parallel()
	s := newSite(t, 60, 12, 2, 3*diskSize)
	s.fillVolumes(volumeCount)
	return s
}

func (s *site) requireThreeZones() {
	for _, volume := range s.ListVolumes(0, math.MaxInt) {
		if volume.State == metadata.Sealed {
			require.Equal(s.t, siteZoneCount, s.countZones(volume.ID))
		}
	}
}

func TestLostZoneIsNotCopiedAndGetsItsShareAfterItsReturn(t *testing.T) {
	s := newSmallSite(t, 1000)
	s.requireThreeZones()
	copysetCount := s.countCopysets()
	require.InEpsilon(t, 60*copysetsPerServer/3, copysetCount, 0.15)

	s.setZoneHealth("0", Dead, awaited)
	require.Zero(t, s.runMoves())
	require.Empty(t, s.newPlanner().ListEvacuatedDisks())
	created := s.createVolumes(0)
	require.GreaterOrEqual(t, len(created), 80*7/8/3)
	for _, volume := range created {
		require.Equal(t, 2, s.countZones(volume.ID))
		require.Equal(t, 3, s.countRacks(volume))
		s.sealVolume(volume.ID, volumeSize)
	}
	s.setZoneHealth("0", Reachable, Observation{})
	require.Equal(t, len(created), s.runMoves())
	s.requireThreeZones()
	require.InDelta(t, copysetCount, s.countCopysets(), 5)
}

func TestLostZoneIsCopiedAfterItsDelayOrADrain(t *testing.T) {
	s := newSmallSite(t, 100)
	s.setZoneHealth("0", Dead, awaited)
	planner := s.newPlanner()
	planner.AssumeDraining(1, 0)
	require.Len(t, planner.ListEvacuatedDisks(), 2)
	s.setZoneHealth("0", Dead, Observation{})
	require.Equal(t, 100, s.runMoves())
}

func TestVolumeWithoutASpareCopyIsRepairedInAZoneOutage(t *testing.T) {
	s := newSite(t, 12, 12, 1, diskSize)
	s.Apply(&metadata.ConfigureCluster{RepairPaused: new(true)})
	twoInZone, withDeadServer := s.addSealedVolume(volumeSize, 1, 4, 3), s.addSealedVolume(volumeSize, 1, 2, 3)
	s.setZoneHealth("0", Dead, awaited)
	s.health[2] = Dead
	s.Apply(&metadata.ConfigureCluster{RepairPaused: new(false)})
	require.Equal(t, 2, s.runMoves())
	for _, volume := range []uint32{twoInZone, withDeadServer} {
		require.Equal(t, 2, s.newPlanner().CountAvailableReplicas(s.Volume(volume)))
	}
}

func TestLabellingMovesReplicasAtABoundedRate(t *testing.T) {
	s := newSite(t, 60, 12, 2, 3*diskSize)
	setZones := func(getZone func(server uint32) string) {
		for _, server := range s.Servers() {
			labeled := *server
			labeled.Location = &protocol.Location{Address: server.Location.Address, Zone: getZone(server.ID)}
			s.reportReplicas(s.registerServer(&labeled, 0))
		}
	}
	setZones(func(uint32) string { return "" })
	s.fillVolumes(300)
	setZones(func(server uint32) string { return fmt.Sprint((server - 1) % siteZoneCount) })
	expectedCount := 0
	for _, volume := range s.ListVolumes(0, 300) {
		expectedCount += siteZoneCount - s.countZones(volume.ID)
	}
	require.Equal(t, expectedCount, s.runMoves())
	require.Equal(t, minBackgroundDiskCount, s.maxReceivingDiskCount)
	s.requireThreeZones()
}

func TestZoneIsIgnoredBeforeTheFinalize(t *testing.T) {
	f := newFixture(t, 0)
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: 3, CheckedIndex: f.Index()}))
	request := &protocol.RegisterRequest{
		Location: &protocol.Location{Address: "server", Zone: "a"}, ProcessId: []byte{1}, MaxClusterVersion: 4, Disks: []*protocol.DiskStatus{{Disk: 1}},
	}
	require.Empty(t, f.Register(request).Location.Zone)
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: 4, CheckedIndex: f.Index()}))
	request.Server, request.ObservedIndex = 1, f.Index()
	require.Equal(t, "a", f.Register(request).Location.Zone)
}

func TestNewRacksFillWithoutAnOperator(t *testing.T) {
	s := newSmallSite(t, 2800)
	require.Less(t, s.runMoves(), 2800/100)
	for index := range 15 {
		s.addServer(12 + index%siteZoneCount)
	}
	s.health[1] = Unreachable
	require.Zero(t, s.runMoves(), "an outage suspends the rebalancing")
	s.health[1] = Reachable
	moveCount, replicaCount := s.runMoves(), 0
	for _, server := range s.Servers()[60:] {
		replicaCount += server.CountReplicas()
	}
	lowest, highest := s.getUtilizationRange()
	t.Logf("%d moves for %d replicas, %d copysets, disks %.2f to %.2f full", moveCount, replicaCount, s.countCopysets(), lowest, highest)
	require.GreaterOrEqual(t, lowest, 0.7*60/75-maxUtilizationGap)
	require.InEpsilon(t, replicaCount, moveCount, 0.2)
	require.LessOrEqual(t, s.maxReceivingDiskCount, 150/backgroundDiskDivisor)
	s.requireThreeZones()
}

func TestCopysetsOfARepairAreEmptiedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 30, 6, 12, 3*diskSize)
	s.fillVolumes(6000)
	copysetCount := s.countCopysets()
	s.replaceDisk()
	require.Greater(t, s.countCopysets(), copysetCount)
	require.LessOrEqual(t, s.countCopysets(), copysetCount+copysetsPerServer)
	s.runMoves()
	require.Equal(t, copysetCount, s.countCopysets())

	rebuilt := new(CopysetIndex)
	rebuilt.rebuild(s.State)
	require.Equal(t, rebuilt.entries, s.copysets.entries)
}

func TestRepairOfARackLeavesSpaceForUploads(t *testing.T) {
	s := newSite(t, 12, 12, 1, 3*diskSize)
	for _, server := range s.Servers() {
		labeled := *server
		labeled.Location, labeled.Rack = &protocol.Location{Address: server.Location.Address}, fmt.Sprint(server.ID%4)
		s.registerServer(&labeled, 0)
	}
	s.fillVolumes(4 * 72)
	s.health[4], s.health[8], s.health[12] = Dead, Dead, Dead
	require.Positive(t, s.runMoves())
	for _, d := range s.newPlanner().disks {
		require.LessOrEqual(t, d.getSettledUtilization(), 0.8)
	}
}

func TestDiskIsRepairedInANearlyFullCluster(t *testing.T) {
	require.Positive(t, newSmallSite(t, 3600).replaceDisk())
}

func TestFullRackDoesNotStopUploads(t *testing.T) {
	f := newRackFixture(t, "a", "a", "a", "b", "c")
	f.reportFreeBytes(5, 0)
	require.NoError(t, f.newPlanner().CheckCreation())
	f.reportFreeBytes(4, 0)
	require.True(t, f.newPlanner().IsOutOfSpace(), "no volume lies in one of three racks")
	f.reportFreeBytes(4, diskSize)
	volumes := f.createVolumes(0)
	require.Len(t, volumes, minWritableCount)
	require.Equal(t, 2, f.countRacks(volumes[0]))
	require.Empty(t, f.settle(volumes[0].ID))
}

func TestWritableVolumesCoverTheDisksInARackOutage(t *testing.T) {
	for _, smallRackServerCount := range []int{0, 1} {
		f := newRackFixture(t, append(slices.Repeat([]string{"a", "b", "c"}, 48), slices.Repeat([]string{"d"}, smallRackServerCount)...)...)
		for server := uint32(1); server <= 144; server += 3 {
			f.health[server] = Unreachable
		}
		f.createVolumes(0)
		usedCount := 0
		for _, server := range f.Servers() {
			if f.health[server.ID] == Reachable {
				require.LessOrEqual(t, f.countReplicas(server.ID), 1)
				usedCount += f.countReplicas(server.ID)
			}
		}
		require.GreaterOrEqual(t, usedCount, 96*7/8)
		require.Empty(t, f.createVolumes(0))
	}
}

func TestExcludedServerGetsNoReplicaAndKeepsItsOwn(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.observations[1] = Observation{IsExcludedFromUploads: true}
	require.Len(t, f.createVolumes(0), minWritableCount)
	require.Empty(t, f.settle(volume))
	require.Equal(t, 1, f.countReplicas(1))
}

func TestNewVolumesUseExcludedServersOnlyIfTheyMust(t *testing.T) {
	excluded := Observation{IsExcludedFromUploads: true}
	f := newFixture(t, 4)
	f.observations[1] = excluded
	require.NotEmpty(t, f.createVolumes(0))
	require.Zero(t, f.countReplicas(1))

	f = newFixture(t, 3)
	f.observations[1], f.observations[2] = excluded, excluded
	require.NotEmpty(t, f.createVolumes(0))

	f = newFixture(t, 3)
	f.observations[1], f.health[2] = excluded, Unreachable
	require.NotEmpty(t, f.createVolumes(0))
}

func TestBackgroundMoveDoesNotUndoTheMoveOfAnOperator(t *testing.T) {
	t.Parallel()
	s := newSite(t, 30, 6, 12, 3*diskSize)
	s.fillVolumes(6000)
	volumeID, copysetCount := s.ListVolumes(0, 1)[0].ID, s.countCopysets()
	moveToNewCopyset := func(isPinned bool) {
		status, _ := s.GetVolumeStatus(volumeID)
		for server := uint32(1); s.countCopysets() == copysetCount; server++ {
			require.Less(t, server, uint32(30), "no move adds a copyset")
			if move, err := s.newPlanner().PlanMove(status, status.Replicas[0], server); err == nil {
				move.IsPinned = isPinned
				s.applyChanges([]*metadata.VolumeChange{move})
				s.advanceCopies(24 * time.Hour)
				status, _ = s.GetVolumeStatus(volumeID)
			}
		}
	}
	moveToNewCopyset(false)
	require.Positive(t, s.runMoves())
	require.Equal(t, copysetCount, s.countCopysets())
	moveToNewCopyset(true)
	require.Zero(t, s.runMoves())
}
