package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func (f *fixture) reportFiles(volume, replica, fileCount, missingCount uint32) {
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: replica, SizeBytes: volumeSize, FileCount: fileCount, MissingCount: missingCount})
}

// copySecondFile is copyFiles without file 0.
func (f *fixture) copySecondFile(volume, replica uint32) {
	f.Hold(volume, replica, 1)
	f.reportFiles(volume, replica, 1, 1)
}

func selectMoves(actions []string) []string {
	return slices.DeleteFunc(actions, func(action string) bool { return action == "RESERVE" })
}

func TestStallErasesNoSecondCopy(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	target := f.StartMove(volume, 1, 4)
	ages := Ages{Stalls: map[uint32]time.Duration{target: DefaultRepairGracePeriod}}
	f.health[2], f.health[3] = Dead, Dead
	f.copySecondFile(volume, target)
	require.Empty(t, selectMoves(f.step(volume, ages)))
	f.copyFiles(volume, target)
	f.health[4] = Unreachable
	require.Empty(t, selectMoves(f.step(volume, ages)))
}

func TestDeadTargetKeepsAFileThatIsCorruptElsewhere(t *testing.T) {
	f := newFixture(t, 5)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.copySecondFile(volume, f.StartMove(volume, 1, 4))
	f.health[1], f.health[4] = Dead, Dead
	f.reportFiles(volume, 2, 2, 1) // File 1 is corrupt.
	f.reportFiles(volume, 3, 2, 1)
	require.Equal(t, []string{"ADD_REPLICA"}, selectMoves(f.settle(volume)))
	f.Hold(volume, 5, 0)
	f.reportFiles(volume, 5, 1, 1)
	require.Empty(t, selectMoves(f.settle(volume)))
}

func TestDeadTargetKeepsUnreportedFiles(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	f.Save(volume, 2)
	f.copySecondFile(volume, 3)
	f.Seal(volume)
	f.reportFiles(volume, f.StartMove(volume, 1, 4), 1, 2)
	f.health[1], f.health[2], f.health[4] = Dead, Dead, Dead
	require.Empty(t, selectMoves(f.settle(volume)))
}

func TestDrainOfTargetsCopiesBeforeItErases(t *testing.T) {
	f := newFixture(t, 8)
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: f.Index()}))
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.reportFiles(volume, 1, 2, 1) // File 0 is corrupt.
	for _, source := range []uint32{2, 3} {
		f.health[source] = Dead
		f.copySecondFile(volume, f.StartMove(volume, source, source+2))
		require.Nil(t, f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: source + 2}))
	}
	require.Equal(t, []string{"ADD_REPLICA", "ADD_REPLICA"}, selectMoves(f.settle(volume)))
	require.Equal(t, 2, f.countReplicas(4)+f.countReplicas(5))
	for index, expected := range [][]string{{"REMOVE_REPLICA"}, {"REMOVE_REPLICA", "ADD_REPLICA"}} {
		f.copySecondFile(volume, uint32(6+index))
		require.Equal(t, expected, selectMoves(f.settle(volume)))
		require.Equal(t, 1-index, f.countReplicas(4)+f.countReplicas(5), "only the target whose successor has its file is erased")
	}
}

func TestDeadTargetWithUnreportedFilesDoesNotStopRepair(t *testing.T) {
	f := newFixture(t, 8)
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: f.Index()}))
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	for _, source := range []uint32{1, 2} {
		f.copySecondFile(volume, f.StartMove(volume, source, source+3)) // File 0 is lost.
	}
	f.reportFiles(volume, f.StartMove(volume, 3, 6), 1, 2)
	for _, server := range []uint32{1, 2, 3, 6} {
		f.health[server] = Dead
	}
	require.Equal(t, 2, f.newPlanner().CountAvailableReplicas(f.Volume(volume)))
	require.Equal(t, []string{"ADD_REPLICA"}, selectMoves(f.settle(volume)))
	require.Equal(t, 3, f.newPlanner().CountAvailableReplicas(f.Volume(volume)))

	// The next target also dies while it copies.
	f.reportFiles(volume, 7, 1, 2)
	f.health[f.Volume(volume).FindReplica(7).Server] = Dead
	require.Equal(t, []string{"ADD_REPLICA"}, selectMoves(f.settle(volume)))
	f.copySecondFile(volume, 8)
	require.Empty(t, selectMoves(f.settle(volume)))

	// Once the lost file is supplied, every move ends.
	for _, replica := range []uint32{4, 5, 8} {
		f.copyFiles(volume, replica)
	}
	f.settle(volume)
	require.Len(t, f.Volume(volume).Replicas, 3)
	for _, replica := range []uint32{4, 5, 8} {
		require.Zero(t, f.Volume(volume).FindReplica(replica).Replaces)
	}
}

func TestDeadTargetStaysWhileAConfirmationAwaitsIt(t *testing.T) {
	f := newFixture(t, 4)
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: f.Index()}))
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.StartMove(volume, 1, 4)
	f.Apply(new(metadata.RecordRestart))
	f.health[3], f.health[4] = Unreachable, Dead
	for _, replica := range []uint32{1, 2} {
		f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: replica, SizeBytes: volumeSize, FileCount: 2, RestartCount: 1})
	}
	require.Empty(t, selectMoves(f.settle(volume)))
	require.Nil(t, f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 4}))
	require.Empty(t, selectMoves(f.settle(volume)), "server 3 may have acknowledged deletes with the target")
	require.Nil(t, f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 3}))
	require.Empty(t, selectMoves(f.settle(volume)), "a drain excuses no replica from a confirmation")
	f.health[3] = Reachable
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 3, SizeBytes: volumeSize, FileCount: 2, RestartCount: 1})
	require.Equal(t, []string{"REMOVE_REPLICA"}, selectMoves(f.settle(volume)))
}
