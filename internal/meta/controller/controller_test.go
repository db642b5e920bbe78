package controller

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestRacingControllersCreateEachVolumeOnce(t *testing.T) {
	s := newSimulation(t, 6)
	s.runFor(time.Second)
	require.EqualValues(t, 8, s.NextVolumeID()-1)
}

func TestPoolKeepsUpWithHundredsOfVolumesPerSecond(t *testing.T) {
	const volumesPerRound = 100
	s := newSimulation(t, 6)
	for round := range 12 {
		if filled := s.fillVolumes(volumesPerRound); round >= 6 {
			require.Len(t, filled, volumesPerRound, "round %d", round)
		}
		s.runFor(roundPeriod)
	}
}

func TestRestartsDoNotMultiplyTheWritableVolumes(t *testing.T) {
	s := newSimulation(t, 6)
	s.runFor(time.Second)
	expectedCount := len(s.WritableVolumes())
	for range 3 {
		command := new(metadata.RecordRestart)
		for _, volume := range s.WritableVolumes() {
			command.Volumes = append(command.Volumes, volume.ID)
		}
		s.Apply(command)
		s.runFor(time.Second)
		require.Len(t, s.WritableVolumes(), expectedCount)
	}
}

func TestVolumesThatFilledWhileANodeWasAwayAreNoDemand(t *testing.T) {
	s := newSimulation(t, 6)
	s.runFor(time.Second)
	away := s.controllers[0]
	s.controllers = s.controllers[1:]
	for range 20 {
		s.fillVolumes(2)
		s.runFor(3 * time.Second)
	}
	nextVolume := s.NextVolumeID()
	s.controllers = append(s.controllers, away)
	s.runFor(time.Second)
	require.Equal(t, nextVolume, s.NextVolumeID())
}

func TestFullVolumeEndsSealedWithoutHeldBitmaps(t *testing.T) {
	s := newSimulation(t, 3)
	volume := s.fillVolumes(1)[0]
	s.runFor(assignLifetime)
	require.Equal(t, metadata.Draining, s.Volume(volume).State)
	s.runFor(assignLifetime)
	status, _ := s.GetVolumeStatus(volume)
	require.Equal(t, metadata.Sealed, status.State)
	for _, replica := range status.Statuses {
		require.True(t, replica.Complete)
	}
	require.Zero(t, s.controllers[0].queue.getLength())
	require.Len(t, s.controllers[0].ages, len(s.WritableVolumes()))
}

func TestDeletesReclaimSpaceWithinSeconds(t *testing.T) {
	s := newSimulation(t, 6)
	volumes := s.addSealedVolumes(40)
	for _, volume := range volumes {
		s.Delete(volume, 0, 1, 2, 3, 4, 5, 6, 7)
	}
	s.Delete(volumes[0], 8, 9)
	s.runFor(2 * time.Second)
	require.Nil(t, s.Volume(volumes[0]))
	status := s.getStatus()
	require.EqualValues(t, 39*2, status.LiveFileCount)
	require.Equal(t, status.LiveFileCount*fileSize*replicaset.VoterCount, status.StoredBytes)
	require.Zero(t, status.CompactionCount)
}

func TestDeadServerIsReplacedAfterTheGracePeriod(t *testing.T) {
	s := newSimulation(t, 6)
	s.addSealedVolumes(20)
	replicaCount := s.countReplicas(1)
	s.unreachable[1] = true
	s.runFor(gracePeriod)
	require.Zero(t, s.countAddedReplicas())
	require.EqualValues(t, replicaCount, s.getStatus().DegradedVolumeCount)
	require.NoError(t, testutil.GatherAndCompare(s.registry, strings.NewReader(`
		# HELP smalti_cluster_unreachable_servers Volume servers without a recent heartbeat, outside maintenance.
		# TYPE smalti_cluster_unreachable_servers gauge
		smalti_cluster_unreachable_servers 1
	`), "smalti_cluster_unreachable_servers"))

	s.runFor(3 * assignLifetime)
	require.Zero(t, s.countReplicas(1))
	require.Zero(t, s.getStatus().DegradedVolumeCount)
}

func TestLongPartitionMovesNoData(t *testing.T) {
	s := newSimulation(t, 6)
	s.addSealedVolumes(10)
	for server := range uint32(6) {
		s.unreachable[server+1] = true
	}
	s.runFor(3 * gracePeriod)
	for server := range uint32(6) {
		delete(s.unreachable, server+1)
		s.runFor(time.Second)
	}
	require.Zero(t, s.countAddedReplicas())
}

// Small disks are soon reserved in full, by writable volumes that stay empty.
func TestEmptyWritableVolumesDoNotBlockRepair(t *testing.T) {
	for serverCount := 4; serverCount <= 6; serverCount++ {
		s := newSimulation(t, 0)
		s.AddServers(serverCount, 16*filesPerVolume*fileSize)
		s.addSealedVolumes(8)
		s.unreachable[1] = true
		s.runFor(gracePeriod + 6*assignLifetime)
		require.Zero(t, s.countReplicas(1), "%d servers", serverCount)
		require.NotEmpty(t, s.WritableVolumes())

		nextVolume := s.NextVolumeID()
		s.runFor(assignLifetime)
		require.Equal(t, nextVolume, s.NextVolumeID(), "an idle cluster of %d servers creates volumes", serverCount)
	}
}

// Replaced servers stay registered until an operator removes them.
func TestReplacedServersDoNotLookLikeAPartition(t *testing.T) {
	s := newSimulation(t, 4)
	s.addSealedVolumes(4)
	for server := uint32(1); server <= 5; server++ {
		s.unreachable[server] = true
		s.runFor(gracePeriod + 4*assignLifetime)
		require.Zero(t, s.countReplicas(server), "server %d", server)
		s.AddServers(1, diskSize)
	}
}

func TestNewControllersResumeUnfinishedWork(t *testing.T) {
	s := newSimulation(t, 4)
	volume := s.fillVolumes(1)[0]
	s.runFor(time.Second)
	s.restartControllers()
	s.runFor(2 * assignLifetime)
	require.Equal(t, metadata.Sealed, s.Volume(volume).State)
}

func TestQueueKeepsTheEarliestDueTime(t *testing.T) {
	q, start := newQueue(), time.Unix(0, 0)
	q.add(1, 2, 1, 3)
	for _, delay := range []time.Duration{5, 2, 9} {
		q.addAt(7, start.Add(delay))
	}
	require.Equal(t, []uint32{1, 2}, q.take(start, 2))
	require.Equal(t, []uint32{3, 7}, q.take(start.Add(2), 2))
	require.Empty(t, q.take(start.Add(9), 2))
}

func TestOutOfSpaceIsReported(t *testing.T) {
	s := newSimulation(t, 3)
	require.False(t, s.controllers[0].IsOutOfSpace())
	s.fullServer = 1
	s.runFor(roundPeriod)
	require.True(t, s.controllers[0].IsOutOfSpace())
}

func TestOutageOfTheMetadataNodesIsNoPartOfTheGracePeriod(t *testing.T) {
	s := newSimulation(t, 6)
	s.addSealedVolumes(10)
	s.unreachable[1] = true
	s.runFor(time.Second)
	s.now = s.now.Add(2 * gracePeriod)
	s.runFor(time.Second)
	require.Zero(t, s.countAddedReplicas())
}

func TestServerThatIsShuttingDownIsNotDead(t *testing.T) {
	s := newSimulation(t, 6)
	s.addSealedVolumes(10)
	s.unreachable[1] = true
	for range 2 * gracePeriod / time.Second {
		s.Heartbeat(&protocol.HeartbeatRequest{Server: 1, Leaving: true})
		s.runFor(time.Second)
	}
	require.Zero(t, s.countAddedReplicas())
}

func TestServerThatCannotBeCalledIsReplaced(t *testing.T) {
	s := newSimulation(t, 6)
	s.addSealedVolumes(10)
	s.unreachable[1] = true
	for elapsed := time.Second; elapsed < 2*gracePeriod; elapsed += time.Second {
		s.Heartbeat(&protocol.HeartbeatRequest{Server: 1, Leaving: true, IsBlocked: true})
		if s.runFor(time.Second); elapsed < gracePeriod {
			require.Zero(t, s.countAddedReplicas())
		}
	}
	require.NotZero(t, s.countAddedReplicas())
}

// partitionedLog fails read rounds, but applies proposals, as a node does once its partition heals.
type partitionedLog struct{ Log }

func (partitionedLog) Read(context.Context) (*replog.ReadRound, error) {
	return nil, replog.ErrUnavailable
}

func TestNodeThatHasNotCaughtUpPlansNothing(t *testing.T) {
	s := newSimulation(t, 3)
	volume, controller := s.WritableVolumes()[0], s.controllers[0]
	s.ReportSize(volume.ID, volume.SizeLimitBytes, 0)
	controller.log = partitionedLog{s.Cluster}
	controller.catchUpAndRunRound(t.Context())
	require.Equal(t, metadata.Writable, s.Volume(volume.ID).State)
	controller.log = s.Cluster
	controller.catchUpAndRunRound(t.Context())
	require.Equal(t, metadata.Draining, s.Volume(volume.ID).State)
}
