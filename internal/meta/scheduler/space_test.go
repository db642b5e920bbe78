package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestUploadsLeaveRoomForACopy(t *testing.T) {
	f := newFixture(t, 4)
	sealed := f.addSealedVolume(100*gibibyte, 1, 2, 3)
	writable := f.CreateVolume(volumeSize, 2, 3, 4)
	f.health[1] = Dead
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(sealed))
	f.reportFreeBytes(4, 200*gibibyte)
	require.Empty(t, f.settle(writable))
	f.reportFreeBytes(4, 101*gibibyte)
	require.Equal(t, []string{"DRAIN"}, f.settle(writable))
}

func TestMoveToADiskThatBecomesFullIsRedirected(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.health[1] = Dead
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.AddServer("", "", diskSize)
	f.reportFreeBytes(4, 0)
	f.settle(volume)
	require.Equal(t, []uint32{1, 2, 3, 5}, f.ListServers(volume))
}

func TestIncompleteReplicaMovesOffAFullDisk(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.reportFreeBytes(1, 0)
	require.Empty(t, f.settle(volume), "a complete replica needs no space")

	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 3, SizeBytes: volumeSize / 2, MissingCount: 1})
	status, _ := f.GetVolumeStatus(volume)
	require.Equal(t, VolumePlan{RevisitAfter: retryDelay}, f.newPlanner().PlanVolume(status, Ages{}), "it can catch up where it is")

	f.reportFreeBytes(3, 0)
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.copyFiles(volume, 4)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
	require.Equal(t, []uint32{1, 2, 4}, f.ListServers(volume))
}

func TestReplicaOnAFullDiskStaysUntilItIsCompared(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.reportFreeBytes(3, 0)
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 3, SizeBytes: volumeSize, MissingCount: protocol.UnknownMissingCount})
	status, _ := f.GetVolumeStatus(volume)
	require.Equal(t, VolumePlan{RevisitAfter: retryDelay}, f.newPlanner().PlanVolume(status, Ages{}))

	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 3, SizeBytes: volumeSize, MissingCount: 1})
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
}

func TestReplicaOnAFullDiskStaysIfNoOtherIsComplete(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	for replica := range uint32(3) {
		f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: replica + 1, SizeBytes: volumeSize, MissingCount: 1})
	}
	f.reportFreeBytes(3, 0)
	require.Empty(t, f.settle(volume))
}

func TestNewVolumesTakeTheSpaceOfVolumesWithoutAQuorum(t *testing.T) {
	f := newFixture(t, 3)
	for server := range uint32(3) {
		f.reportFreeBytes(server+1, diskSize)
	}
	f.createVolumes(100)
	f.AddServers(2, diskSize)
	require.Empty(t, f.createVolumes(0), "the first three servers are fully reserved")

	f.health[1], f.health[2] = Unreachable, Unreachable
	volumes := f.createVolumes(0)
	require.Len(t, volumes, minWritableCount)
	for _, volume := range volumes {
		require.ElementsMatch(t, []uint32{3, 4, 5}, f.ListServers(volume.ID))
	}
	require.Empty(t, f.createVolumes(0))

	clear(f.health)
	f.reportFreeBytes(3, gibibyte)
	require.Equal(t, []string{"DRAIN"}, f.settle(1), "the overcommitted disk does not overflow")
}
