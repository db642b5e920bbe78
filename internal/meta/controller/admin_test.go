package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func requireError(t *testing.T, err error, code rpc.Code, cause string) {
	t.Helper()
	require.ErrorContains(t, err, cause)
	require.Equal(t, code, rpc.CodeOf(err))
}

func TestMoveSurvivesTheNodeThatAcceptedIt(t *testing.T) {
	s := newSimulation(t, 3)
	s.Save(1, 2)
	s.runFor(time.Second)
	s.AddServer("", "", diskSize)
	admin := s.controllers[4]
	request := &protocol.MoveReplicaRequest{Volume: 1, Source: " Server2:9400 ", Target: "4", DryRun: true}
	plan, err := admin.moveReplica(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []*protocol.Move{{Volume: 1, Source: "server2:9400", Target: "server4:9400", SizeBytes: 2 * fileSize}}, plan.Moves)
	require.Zero(t, s.countAddedReplicas())

	request.DryRun, request.Immediate = false, true
	for range 2 {
		_, err = admin.moveReplica(t.Context(), request)
		require.NoError(t, err, "the request is idempotent")
	}
	require.Equal(t, plan.Moves, s.getStatus().Moves)
	listing, err := admin.listVolumeDetails(t.Context(), &protocol.ListVolumeDetailsRequest{Server: "4"})
	require.NoError(t, err)
	require.EqualValues(t, 2, listing.Volumes[0].Replicas[3].MissingFileCount)

	s.controllers = s.controllers[:1]
	s.runFor(time.Second)
	require.ElementsMatch(t, []uint32{1, 3, 4}, s.ListServers(1))
}

func TestMoveNamesTheCauseOfARefusal(t *testing.T) {
	s := newSimulation(t, 3)
	s.AddServer("", "", diskSize)
	move := func(volume uint32, source, target string) error {
		_, err := s.controllers[0].moveReplica(t.Context(), &protocol.MoveReplicaRequest{Volume: volume, Source: source, Target: target})
		return err
	}
	requireError(t, move(99, "1", "4"), rpc.NotFound, "volume 99: volume does not exist")
	requireError(t, move(1, "", "4"), rpc.NotFound, `no volume server has the id or address ""`)
	requireError(t, move(1, "4", ""), rpc.NotFound, "server4:9400 has no replica of volume 1")
	requireError(t, move(1, "1", "2"), rpc.Conflict, "no reachable disk in another failure domain")
}

func TestDrainEmptiesAServer(t *testing.T) {
	s := newSimulation(t, 4)
	s.addSealedVolumes(12)
	admin, replicaCount := s.controllers[0], s.countReplicas(2)
	plan, err := admin.drainServer(t.Context(), &protocol.DrainServerRequest{Server: "2", DryRun: true})
	require.NoError(t, err)
	require.EqualValues(t, replicaCount, plan.MoveCount)
	require.False(t, s.Server(2).Draining)

	_, err = admin.drainServer(t.Context(), &protocol.DrainServerRequest{Server: "2"})
	require.NoError(t, err)
	s.runFor(3 * assignLifetime)
	require.Zero(t, s.countReplicas(2))
	require.EqualValues(t, 12*filesPerVolume, s.getStatus().LiveFileCount)

	plan, err = admin.drainServer(t.Context(), &protocol.DrainServerRequest{Server: "1", DryRun: true})
	require.NoError(t, err)
	require.EqualValues(t, s.countReplicas(1), plan.UnplaceableCount)
	require.Equal(t, plan.UnplaceableCount, plan.NoServerCount)

	_, err = admin.removeServer(t.Context(), &protocol.RemoveServerRequest{Server: "2"})
	requireError(t, err, rpc.Conflict, "still running")
	s.unreachable[2] = true
	_, err = admin.removeServer(t.Context(), &protocol.RemoveServerRequest{Server: "2"})
	require.NoError(t, err)
	require.Len(t, s.getStatus().Servers, 3)
}

func TestRebalanceFillsNewServersAndEnds(t *testing.T) {
	s := newSimulation(t, 3)
	volumes := s.addSealedVolumes(40)
	s.AddServers(3, diskSize)
	plan, err := s.controllers[0].rebalance(t.Context(), new(protocol.RebalanceRequest))
	require.NoError(t, err)
	require.InDelta(t, 60, plan.MoveCount, 6)
	require.True(t, s.getStatus().Rebalancing)
	s.runFor(10 * time.Second)
	require.False(t, s.getStatus().Rebalancing)
	require.InDelta(t, plan.MoveCount, s.countAddedReplicas(), 10)
	for server := uint32(1); server <= 6; server++ {
		held := slices.DeleteFunc(slices.Clone(volumes), func(volume uint32) bool { return !slices.Contains(s.ListServers(volume), server) })
		require.InDelta(t, 20, len(held), 3, fmt.Sprint("server ", server))
	}
}

func TestCompactGoesBelowTheThreshold(t *testing.T) {
	s := newSimulation(t, 3)
	s.Delete(s.addSealedVolumes(1)[0], 0)
	s.runFor(time.Second)
	admin := s.controllers[0]
	for _, expectedCount := range []uint32{3, 2, 1, 0} {
		response, err := admin.compact(t.Context(), new(protocol.CompactRequest))
		require.NoError(t, err)
		require.Equal(t, expectedCount, response.RemainingCount)
		s.runFor(roundPeriod)
	}
	_, err := admin.compact(t.Context(), &protocol.CompactRequest{MinGarbageRatio: 2})
	requireError(t, err, rpc.InvalidArgument, "not between 0 and 1")
}

func TestCompactPassEndsWhileFilesAreDeleted(t *testing.T) {
	s := newSimulation(t, 3)
	volume := s.addSealedVolumes(1)[0]
	s.Delete(volume, 0)
	s.runFor(time.Second)
	request := new(protocol.CompactRequest)
	for range replicaset.VoterCount {
		response, err := s.controllers[0].compact(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, response.Targets, 1)
		request.Targets = response.Targets
		s.runFor(roundPeriod)
	}
	s.Delete(volume, 1)
	s.runFor(roundPeriod)
	require.NotZero(t, s.getStatus().GarbageBytes)
	response, err := s.controllers[0].compact(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, response.Targets)
	require.Zero(t, response.RemainingCount)
}

func TestDrainThatWouldStopUploadsIsRefused(t *testing.T) {
	s := newSimulation(t, 3)
	_, err := s.controllers[0].drainServer(t.Context(), &protocol.DrainServerRequest{Server: "2"})
	requireError(t, err, rpc.Conflict, "has no target and was not started")
	require.False(t, s.Server(2).Draining)
}

func TestPauseHoldsCompactionUntilResumed(t *testing.T) {
	s := newSimulation(t, 3)
	volume, admin := s.addSealedVolumes(1)[0], s.controllers[0]
	_, err := admin.pause(t.Context(), &protocol.PauseRequest{Compaction: new(true)})
	require.NoError(t, err)
	s.Delete(volume, 0, 1, 2, 3, 4)
	s.runFor(2 * time.Second)
	require.EqualValues(t, 15*fileSize, s.getStatus().GarbageBytes)
	_, err = admin.compact(t.Context(), new(protocol.CompactRequest))
	requireError(t, err, rpc.Conflict, "paused")

	_, err = admin.pause(t.Context(), &protocol.PauseRequest{Compaction: new(false)})
	require.NoError(t, err)
	s.runFor(2 * time.Second)
	require.Zero(t, s.getStatus().GarbageBytes)
}

func TestSealIsImmediateOnRequest(t *testing.T) {
	s := newSimulation(t, 3)
	for _, expected := range []protocol.VolumeState{metadata.Draining, metadata.Sealed} {
		_, err := s.controllers[0].sealVolume(t.Context(), &protocol.SealVolumeRequest{Volume: 1, Immediate: expected == metadata.Sealed})
		require.NoError(t, err)
		require.Equal(t, expected, s.Volume(1).State)
	}
}

func TestMovePinsItsReplicaAfterTheFinalize(t *testing.T) {
	for _, isFinalized := range []bool{false, true} {
		s := newSimulation(t, 3)
		s.Save(1, 2)
		s.runFor(time.Second)
		s.AddServer("", "", diskSize)
		if isFinalized {
			s.RaiseVersion()
		}
		_, err := s.controllers[4].moveReplica(t.Context(), &protocol.MoveReplicaRequest{Volume: 1, Source: "2", Target: "4"})
		require.NoError(t, err)
		status, _ := s.GetVolumeStatus(1)
		require.Equal(t, isFinalized, status.Replicas[3].IsPinned)
	}
}
