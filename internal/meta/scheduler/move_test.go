package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestDeadReplicaIsReplaced(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.health[1] = Unreachable
	require.Empty(t, f.settle(volume))
	f.health[1] = Dead
	f.Apply(&metadata.ConfigureCluster{RepairPaused: new(true)})
	require.Empty(t, f.settle(volume))
	f.Apply(&metadata.ConfigureCluster{RepairPaused: new(false)})
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))

	f.Hold(volume, 4, 0)
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 4})
	require.Empty(t, f.settle(volume), "the target lacks file 1")
	f.Delete(volume, 1)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, []uint32{2, 3, 4}, f.ListServers(volume))
}

func TestWipedServerOfThreeGetsItsVolumesBack(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.Restart(1, true)
	f.faultAge = failedDiskDelay
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.copyFiles(volume, 4)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, []uint32{2, 3, 1}, f.ListServers(volume))
	require.Len(t, f.Server(1).Disks, 1)
}

func TestReplacementIsRolledBackWhenTheDiskReturns(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	server := f.Restart(1, true)
	f.faultAge = failedDiskDelay
	f.settle(volume)
	f.Register(&protocol.RegisterRequest{Location: server.Location, ProcessId: []byte("remounted"), Disks: []*protocol.DiskStatus{
		{Disk: server.Disks[0].ID, CapacityBytes: diskSize}, {Disk: server.Disks[1].ID, CapacityBytes: diskSize},
	}})
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, []uint32{1, 2, 3}, f.ListServers(volume))
}

func TestRacingMovesToTheEmptiestDiskStartOnce(t *testing.T) {
	f := newFixture(t, 4)
	var commands []*metadata.ChangeVolumes
	for range 5 {
		status, _ := f.GetVolumeStatus(f.addSealedVolume(volumeSize, 1, 2, 3))
		planner := f.newPlanner()
		move, err := planner.PlanMove(status, status.Replicas[0], 0)
		require.NoError(t, err)
		commands = append(commands, planner.NewCommand([]*metadata.VolumeChange{move}))
	}
	for _, command := range commands {
		f.Apply(command)
	}
	require.Equal(t, 1, f.countReplicas(4))
}

// Both holders of a file are lost before the third replica has reported its copy.
func TestLastKnownHoldersAreNotRemoved(t *testing.T) {
	f := newFixture(t, 5)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	key := f.Save(volume, 1)[0]
	f.ReportSize(volume, volumeSize, 0)
	f.Seal(volume)
	f.health[1], f.health[2] = Dead, Dead
	require.Equal(t, []string{"ADD_REPLICA", "ADD_REPLICA"}, f.settle(volume))
	f.ReportSize(volume, volumeSize, 0)
	require.Empty(t, f.settle(volume))
	require.Equal(t, metadata.Saved, f.FileState(volume, key))

	f.Hold(volume, 4, key)
	require.Empty(t, f.settle(volume), "one intact replica is too few")
	f.Hold(volume, 3, key)
	f.Hold(volume, 5, key)
	require.Equal(t, []string{"REMOVE_REPLICA", "REMOVE_REPLICA"}, f.settle(volume))
}

// The target has every file that this node knows of, but a commit in a slot after the seal is still to be applied.
func TestSourceStaysUntilTheTargetHasACommitThatFollowsTheSeal(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	f.Hold(volume, 3, f.Save(volume, 2)...)
	f.ReportSize(volume, volumeSize, 0)
	lateKey, commit := f.Grant(volume, 1), new(metadata.CommitFiles)
	f.Change(volume, metadata.VolumeChange_SEAL, 0)
	target := f.StartMove(volume, 1, 4)
	f.copyFiles(volume, target)
	require.NotContains(t, f.settle(volume), "REMOVE_REPLICA")
	require.Equal(t, metadata.Sealing, f.Volume(volume).State)

	commit.Add(volume, lateKey, 1, 2)
	f.Apply(commit)
	f.Hold(volume, 3, lateKey)
	f.Finalize()
	require.NotContains(t, f.settle(volume), "REMOVE_REPLICA")
	f.Hold(volume, target, lateKey)
	require.Contains(t, f.settle(volume), "REMOVE_REPLICA")
	require.Equal(t, []uint32{2, 3, 4}, f.ListServers(volume))
}

func TestSourceStaysWhileTheTargetReportsMissingFiles(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	target := f.StartMove(volume, 1, 4)
	f.Hold(volume, target, 0, 1)
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: target, MissingCount: 1})
	require.NotContains(t, f.settle(volume), "REMOVE_REPLICA")
}

// What a replica reported before a restart may have been rolled back with its disk.
func TestSourceStaysUntilARestartedTargetHasReported(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	target := f.StartMove(volume, 1, 4)
	f.copyFiles(volume, target)
	f.Restart(4, false)
	require.NotContains(t, f.settle(volume), "REMOVE_REPLICA")
	f.copyFiles(volume, target)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
}

func TestMoveToADeadTargetIsRolledBack(t *testing.T) {
	f := newFixture(t, 5)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.StartMove(volume, 1, 4)
	f.health[1], f.health[4] = Dead, Dead
	require.Equal(t, []string{"RESERVE", "REMOVE_REPLICA", "ADD_REPLICA"}, f.settle(volume))
	require.Equal(t, []uint32{1, 2, 3, 5}, f.ListServers(volume))
}

func TestDeadTargetWithTheOnlyCopyIsKept(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	key := f.Save(volume, 1)[0]
	f.Hold(volume, f.StartMove(volume, 1, 4), key)
	f.health[1], f.health[2], f.health[4] = Dead, Dead, Dead
	require.Empty(t, f.settle(volume))
}

func TestReplacementStaysInItsRack(t *testing.T) {
	f := newFixture(t, 0)
	for index := range 9 {
		f.AddServer(fmt.Sprint(index%3), "", diskSize)
	}
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.health[1], f.health[4], f.health[7] = Dead, Dead, Unreachable
	require.Empty(t, f.settle(volume))
	f.health[7] = Reachable
	f.settle(volume)
	require.Equal(t, []uint32{1, 2, 3, 7}, f.ListServers(volume))
}

// newDeadRackFixture has two servers in each of three racks, and a volume on the
// servers 1 to 3. The rack of the servers 1 and 4 is dead.
func newDeadRackFixture(t *testing.T) (f *fixture, volume uint32) {
	f = newFixture(t, 0)
	for index := range 6 {
		f.AddServer(fmt.Sprint(index%3), "", diskSize)
	}
	volume = f.addSealedVolume(volumeSize, 1, 2, 3)
	f.health[1], f.health[4] = Dead, Dead
	return f, volume
}

func TestDeadRackOfThreeIsRepairedAndUsedAgainOnReturn(t *testing.T) {
	f, volume := newDeadRackFixture(t)
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.copyFiles(volume, 4)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, 3, f.newPlanner().CountAvailableReplicas(f.Volume(volume)))
	for _, created := range f.createVolumes(0) {
		require.Equal(t, 3, f.newPlanner().CountAvailableReplicas(created))
		require.Equal(t, 2, f.countRacks(created))
	}

	f.health[1], f.health[4] = Unreachable, Unreachable
	require.Empty(t, f.settle(volume), "a node whose grace period has restarted undoes nothing")
	clear(f.health)
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.copyFiles(volume, 5)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, 3, f.countRacks(f.Volume(volume)))
}

func TestRepairOfADeadRackIsRolledBackWhenItReturns(t *testing.T) {
	f, volume := newDeadRackFixture(t)
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.health[1], f.health[4] = Unreachable, Unreachable
	require.Empty(t, f.settle(volume))
	clear(f.health)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, []uint32{1, 2, 3}, f.ListServers(volume))
}

func TestRepairOfADeadRackLeavesSpaceForUploads(t *testing.T) {
	f, volume := newDeadRackFixture(t)
	f.addSealedVolume(diskSize*maxFallbackUtilization, 4, 5, 6)
	require.Empty(t, f.settle(volume))
	require.Len(t, f.createVolumes(0), minWritableCount)
}

func TestVolumeIsSpreadOverRacksThatAreAdded(t *testing.T) {
	f := newFixture(t, 0)
	for range 3 {
		f.AddServer("a", "", diskSize)
	}
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.AddServer("b", "", diskSize)
	f.AddServer("c", "", diskSize)
	require.Equal(t, []string{"ADD_REPLICA", "ADD_REPLICA"}, f.settle(volume))
	f.copyFiles(volume, 4)
	f.copyFiles(volume, 5)
	require.Equal(t, []string{"REMOVE_REPLICA", "REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, 3, f.countRacks(f.Volume(volume)))
}

func TestCopiesPerDiskAreLimitedBySize(t *testing.T) {
	for sizeBytes, expectedCount := range map[uint64]int{gibibyte: largeCopiesPerDisk, 1 << 20: smallJobsPerDisk} {
		f := newFixture(t, 4)
		for range 100 {
			f.addSealedVolume(sizeBytes, 1, 2, 3)
		}
		f.health[1] = Dead
		for volume := range uint32(100) {
			f.step(volume+1, Ages{})
		}
		require.Equal(t, expectedCount, f.countReplicas(4))
	}
}

func TestRebalanceEvensOutUtilization(t *testing.T) {
	f := newFixture(t, 3)
	for range 60 {
		f.addSealedVolume(10*gibibyte, 1, 2, 3)
	}
	f.AddServers(2, diskSize)
	f.AddServer("", "", diskSize/2)
	dryRun := f.newPlanner()
	dryRun.IgnoreJobLimits()
	predicted, _ := dryRun.PlanRebalance()
	f.Apply(&metadata.ConfigureCluster{Rebalancing: new(true)})

	moveCount := 0
	for {
		moves, balanced := f.newPlanner().PlanRebalance()
		if balanced {
			break
		}
		require.NotEmpty(t, moves)
		require.LessOrEqual(t, len(moves), 3*largeCopiesPerDisk)
		f.applyChanges(moves)
		for _, move := range moves {
			f.copyFiles(move.Volume, f.Volume(move.Volume).NextReplica-1)
			f.settle(move.Volume)
		}
		moveCount += len(moves)
	}
	for _, server := range f.Servers() {
		require.InDelta(t, 1800.0/5500, float64(server.Disks[0].ReservedBytes)/float64(server.Disks[0].CapacityBytes), 0.04)
	}
	require.Equal(t, f.countReplicas(4)+f.countReplicas(5)+f.countReplicas(6), moveCount, "no replica moves twice")
	require.InEpsilon(t, moveCount, len(predicted), 0.3)
}

func TestRebalanceCountsTheMovesThatEndWhileThePlannerReadsTheState(t *testing.T) {
	testRebalanceWhileMovesEnd(t, 5)
	testRebalanceWhileMovesEnd(t, 1, 1, 1, 4) // No attempt reads a consistent state.
}

func testRebalanceWhileMovesEnd(t *testing.T, endedCounts ...int) {
	f := newFixture(t, 3)
	for range 16 {
		f.addSealedVolume(10*gibibyte, 1, 2, 3)
	}
	f.AddServers(3, diskSize)
	planner := f.newPlanner()
	planner.IgnoreJobLimits()
	moves, _ := planner.PlanRebalance()
	f.applyChanges(moves)
	// Another node ends moves off server 1 each time that the planner has read the disks' usage.
	moves = slices.DeleteFunc(moves, func(move *metadata.VolumeChange) bool {
		return f.Volume(move.Volume).FindReplica(move.Replica).Server != 1
	})
	getHealth := func(server uint32) Health {
		if server == 1 && len(endedCounts) > 0 {
			for _, move := range moves[:endedCounts[0]] {
				f.copyFiles(move.Volume, f.Volume(move.Volume).FindSuccessor(move.Replica).ID)
				f.settle(move.Volume)
			}
			moves, endedCounts = moves[endedCounts[0]:], endedCounts[1:]
		}
		return Reachable
	}
	planner = NewPlanner(f.config, f.State, f.copysets, getHealth, func(uint64) time.Duration { return 0 }, f.random)
	planner.IgnoreJobLimits()
	require.Empty(t, endedCounts)
	moves, balanced := planner.PlanRebalance()
	require.Empty(t, moves)
	require.False(t, balanced)
}

func TestPlanMoveDistinguishesNoServerFromNoSpace(t *testing.T) {
	f := newFixture(t, 0)
	for _, rack := range []string{"a", "b", "c", "b"} {
		f.AddServer(rack, "", diskSize)
	}
	status, _ := f.GetVolumeStatus(f.addSealedVolume(volumeSize, 1, 2, 3))
	server := f.Server(1)
	f.Register(&protocol.RegisterRequest{Location: server.Location, Rack: server.Rack, ProcessId: []byte("two disks"), Disks: []*protocol.DiskStatus{
		{Disk: server.Disks[0].ID, CapacityBytes: diskSize}, {Disk: 100, CapacityBytes: diskSize},
	}})
	planMove := func() error {
		planner := f.newPlanner()
		planner.AssumeDraining(1, server.Disks[0].ID)
		_, err := planner.PlanMove(status, status.Replicas[0], 0)
		return err
	}
	require.ErrorIs(t, planMove(), ErrNoServer)
	f.AddServer("a", "", volumeSize/2)
	require.ErrorIs(t, planMove(), ErrNoTarget)
	f.AddServer("a", "", diskSize)
	require.NoError(t, planMove())
}
