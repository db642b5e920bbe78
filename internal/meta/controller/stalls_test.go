package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

func TestStalledMovesAreReportedAndRedirected(t *testing.T) {
	s := newSimulation(t, 4)
	s.addSealedVolumes(6)
	s.isolatedServer = s.AddServer("", "", diskSize)
	require.Nil(t, s.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 1}))
	s.runFor(stallReportDelay + 3*assignLifetime)
	require.Positive(t, s.getStatus().StalledMoveCount)
	require.NotEmpty(t, s.getStatus().Servers[0].Drain.StuckReason)
	s.runFor(time.Minute)
	require.Zero(t, s.countReplicas(1))
	require.Empty(t, s.controllers[0].stalls.copies)
}

func TestServerOfOneStartWithoutTheDiskIsRemoved(t *testing.T) {
	s := newSimulation(t, 4)
	s.addSealedVolumes(4)
	s.raiseVersion()
	original := s.Server(1)
	register := func(disk uint64) uint32 {
		return s.Register(&protocol.RegisterRequest{
			Location: original.Location, ProcessId: []byte{byte(disk)}, ObservedIndex: s.Index(), MaxClusterVersion: uint32(version.MaxCluster),
			Disks: []*protocol.DiskStatus{{Disk: disk, CapacityBytes: diskSize}},
		}).ID
	}
	empty := register(99)
	require.Equal(t, original.ID, register(original.Disks[0].ID))
	s.unreachable[empty] = true
	require.Equal(t, original.ID, s.getStatus().Servers[4].ReplacedBy)
	s.runFor(2 * replacedServerSilence)
	require.Len(t, s.Servers(), 4)
}

func TestStatusCountsTheCopiesOfADeadServer(t *testing.T) {
	s := newSimulation(t, 3)
	s.addSealedVolumes(5)
	require.Zero(t, s.getStatus().UnavailableCopyCount)
	s.unreachable[1] = true
	require.EqualValues(t, 5*filesPerVolume, s.getStatus().UnavailableCopyCount)
}

func TestFreeSpaceOmitsDrainedServersAndCountsAFileSystemOnce(t *testing.T) {
	s := newSimulation(t, 0)
	for _, device := range []uint64{1, 1, 2, 3} {
		server := s.Server(s.AddServer("", "host", diskSize))
		s.Heartbeat(&protocol.HeartbeatRequest{Server: server.ID, Disks: []*protocol.DiskStatus{
			{Disk: server.Disks[0].ID, FreeBytes: 100, FileSystemDevice: device, FileSystemFreeBytes: 130},
		}})
	}
	require.Nil(t, s.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 4}))
	require.EqualValues(t, 130+100, s.getStatus().FreeBytes)
}

func TestUnavailableTargetSuspendsItsStallTime(t *testing.T) {
	tracker, now := newStallTracker(), time.Unix(0, 0)
	runRounds := func(roundCount int, pending scheduler.PendingCopy) time.Duration {
		for range roundCount {
			now = now.Add(time.Second)
			tracker.startRound(now)
			tracker.recordCopies(1, []scheduler.PendingCopy{pending})
		}
		return tracker.getStalls(1)[pending.Replica]
	}
	for cycle := range 3 {
		require.Equal(t, time.Duration(cycle*21+20)*time.Second, runRounds(21, scheduler.PendingCopy{HasSource: true}))
		runRounds(100, scheduler.PendingCopy{})
	}
	require.Zero(t, runRounds(1, scheduler.PendingCopy{HasSource: true, Progress: 1}), "after progress")
	runRounds(20, scheduler.PendingCopy{HasSource: true, Progress: 1})
	runRounds(1, scheduler.PendingCopy{Progress: 1})
	require.Equal(t, 21*time.Second, runRounds(1, scheduler.PendingCopy{HasSource: true, Progress: 1}), "after a period without a source")
	runRounds(1, scheduler.PendingCopy{Progress: 1})
	runRounds(100, scheduler.PendingCopy{Progress: 2})
	require.Zero(t, runRounds(1, scheduler.PendingCopy{HasSource: true, Progress: 2}), "after progress without a complete source")
}

func TestCopyThatKeepsStartingOverStalls(t *testing.T) {
	tracker, now := newStallTracker(), time.Unix(0, 0)
	attemptCopy := func(endProgress uint64) time.Duration {
		for progress := range endProgress {
			now = now.Add(time.Second)
			tracker.startRound(now)
			tracker.recordCopies(1, []scheduler.PendingCopy{{HasSource: true, Progress: progress}})
		}
		return tracker.getStalls(1)[0]
	}
	for range 3 {
		require.Zero(t, attemptCopy(40))
	}
	attemptCopy(40)
	require.Equal(t, 80*time.Second, attemptCopy(40))
	require.Zero(t, attemptCopy(41))
}

func TestTombstonesDoNotHideAStalledMove(t *testing.T) {
	s := newSimulation(t, 4)
	s.addSealedVolumes(6)
	s.isolatedServer = s.AddServer("", "", diskSize)
	require.Nil(t, s.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 1}))
	runWithDeletes := func(duration time.Duration) {
		const interval = 20 * time.Second
		for range duration/interval + 1 {
			s.tombstoneBytes += 5000
			s.runFor(interval)
		}
	}
	runWithDeletes(stallReportDelay + 3*assignLifetime)
	require.Positive(t, s.getStatus().StalledMoveCount)
	runWithDeletes(time.Minute)
	require.Zero(t, s.countReplicas(1))
}
