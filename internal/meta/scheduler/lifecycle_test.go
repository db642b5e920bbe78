package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestSealWaitsForAssignsAndUploads(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: volumeSize})
	require.Equal(t, []string{"DRAIN"}, f.settle(volume))
	require.Empty(t, f.step(volume, Ages{State: DefaultAssignLifetime}))

	expired := Ages{State: 2 * DefaultAssignLifetime}
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 2, Uploading: true})
	require.Empty(t, f.step(volume, expired))
	f.health[2], f.observations[2] = Unreachable, Observation{Silence: 2 * DefaultAssignLifetime}
	require.Empty(t, f.step(volume, expired), "the last report of a silent server holds")
	f.health[2] = Dead
	require.Equal(t, []string{"SEAL"}, f.step(volume, expired))
}

func TestVolumeIsNotDroppedWhileAReplicaMayHaveUncommittedFiles(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	require.Empty(t, f.step(volume, Ages{State: maxWritableAge}), "an unused volume stays")
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: 100, FileCount: 1})
	require.Equal(t, []string{"DRAIN"}, f.step(volume, Ages{State: maxWritableAge}))
	require.Equal(t, []string{"SEAL", "RESERVE"}, f.step(volume, Ages{State: time.Hour}))
	require.Empty(t, f.settle(volume), "a commit can arrive until the seal is final")
	f.Finalize()
	require.Empty(t, f.settle(volume), "two replicas have not reported")
	f.ReportSize(volume, 100, 0)
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: 100, MayHaveUncommitted: true})
	require.Empty(t, f.settle(volume))
	f.ReportSize(volume, 100, 0)
	require.Equal(t, []string{"DROP"}, f.settle(volume))
}

func TestVolumeIsNotDroppedIfARetiredReplicaMayHaveUncommittedFiles(t *testing.T) {
	for _, mayHaveUncommitted := range []bool{false, true} {
		f := newFixture(t, 4)
		f.Apply(&metadata.RaiseVersion{ClusterVersion: 2, CheckedIndex: f.Index()})
		volume := f.addSealedVolume(volumeSize, 1, 2, 3)
		f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: volumeSize, MayHaveUncommitted: mayHaveUncommitted})
		f.health[1] = Dead
		f.settle(volume)
		f.copyFiles(volume, 4)
		require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
		f.Delete(volume, 0, 1)
		f.settle(volume)
		require.Equal(t, mayHaveUncommitted, f.Volume(volume) != nil)
	}
}

func TestVolumeIsDroppedWithItsLastFile(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.Delete(volume, 0)
	require.Empty(t, f.settle(volume))
	f.Delete(volume, 1)
	f.Apply(&metadata.ConfigureCluster{CompactionPaused: new(true)})
	require.Empty(t, f.settle(volume))
	f.Apply(&metadata.ConfigureCluster{CompactionPaused: new(false)})
	require.Equal(t, []string{"DROP"}, f.settle(volume))
}

func (f *fixture) finishCompaction(volume uint32, sizeBytes, garbageBytes uint64) {
	current := f.Volume(volume)
	f.Report(&protocol.ReplicaStatus{
		Volume: volume, Replica: current.CompactingReplica, SizeBytes: sizeBytes, GarbageBytes: garbageBytes,
		FinishedCompactionGrant: current.CompactionGrant,
	})
}

func TestReplicasAreCompactedOneAtATime(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(1000, 1, 2, 3)
	f.ReportSize(volume, 1000, 249)
	require.Empty(t, f.settle(volume))
	f.ReportSize(volume, 1000, 250)
	for replica := range uint32(replicaset.VoterCount) {
		require.Equal(t, []string{"START_COMPACTION"}, f.settle(volume))
		require.Equal(t, replica+1, f.Volume(volume).CompactingReplica)
		f.finishCompaction(volume, 750, 0)
	}
	require.Equal(t, []string{"RESERVE", "FINISH_COMPACTION"}, f.settle(volume))
	require.EqualValues(t, 750, f.Server(1).Disks[0].ReservedBytes)
}

func TestWritableVolumeIsCompactedUnlessPaused(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	f.ReportSize(volume, 1000, 800)
	f.Apply(&metadata.ConfigureCluster{CompactionPaused: new(true)})
	require.Empty(t, f.settle(volume))
	f.Apply(&metadata.ConfigureCluster{CompactionPaused: new(false)})
	require.Equal(t, []string{"START_COMPACTION"}, f.settle(volume))
	require.Equal(t, metadata.Writable, f.Volume(volume).State)
}

func TestLittleGarbageWaitsForTheEndOfUploads(t *testing.T) {
	f := newFixture(t, 3)
	status := &protocol.ReplicaStatus{Volume: f.CreateVolume(volumeSize, 1, 2, 3), Replica: 1, SizeBytes: 8000, GarbageBytes: 4000, Uploading: true}
	f.Report(status)
	require.Empty(t, f.settle(status.Volume))
	volume, _ := f.GetVolumeStatus(status.Volume)
	require.Len(t, f.newPlanner().PlanCompaction(volume, 0), 1, "an operator's request does not wait")
	status.Uploading = false
	f.Report(status)
	require.Equal(t, []string{"START_COMPACTION"}, f.settle(status.Volume))
}

func TestDeadReplicaLosesItsCompactionGrant(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(1000, 1, 2, 3)
	f.ReportSize(volume, 1000, 500)
	f.settle(volume)
	f.health[1] = Unreachable
	require.Empty(t, f.settle(volume), "a pause does not abort the compaction")
	f.observations[1] = Observation{Silence: maxTransientSilence}
	require.Equal(t, []string{"START_COMPACTION"}, f.settle(volume))
	require.EqualValues(t, 2, f.Volume(volume).CompactingReplica)
}

func TestFailedCompactionIsRetriedLaterAndLast(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(1000, 1, 2, 3)
	f.ReportSize(volume, 1000, 500)
	f.settle(volume)
	f.finishCompaction(volume, 1000, 500)
	require.Empty(t, f.settle(volume))
	require.Equal(t, []string{"START_COMPACTION"}, f.step(volume, Ages{CompactionGrant: failedCompactionDelay}))
	require.EqualValues(t, 2, f.Volume(volume).CompactingReplica)
}

func TestFullDiskCompactsEarlierAndOneVolumeAtATime(t *testing.T) {
	f := newFixture(t, 3)
	first, second := f.addSealedVolume(1000, 1, 2, 3), f.addSealedVolume(1000, 1, 2, 3)
	for _, volume := range []uint32{first, second} {
		f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: 1000, GarbageBytes: 100})
		require.Empty(t, f.settle(volume))
	}
	f.reportFreeBytes(1, 0)
	require.Equal(t, []string{"START_COMPACTION"}, f.settle(first))
	require.Empty(t, f.settle(second))
	f.reportFreeBytes(1, 4000)
	require.Equal(t, []string{"START_COMPACTION"}, f.settle(second))
}

func TestFailedCompactionLeavesAFullDiskToOtherVolumes(t *testing.T) {
	f := newFixture(t, 3)
	failing, other := f.addSealedVolume(1000, 1, 2, 3), f.addSealedVolume(1000, 1, 2, 3)
	for _, volume := range []uint32{failing, other} {
		f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: 1000, GarbageBytes: 500})
	}
	f.reportFreeBytes(1, 0)
	require.Equal(t, []string{"START_COMPACTION"}, f.settle(failing))
	f.finishCompaction(failing, 1000, 500)
	f.reportFreeBytes(1, 0)
	require.Empty(t, f.settle(failing))
	require.Equal(t, []string{"START_COMPACTION"}, f.settle(other))
	require.Equal(t, []string{"FINISH_COMPACTION"}, f.step(failing, Ages{CompactionGrant: failedCompactionDelay}))
}

func (f *fixture) addDrainingVolume() uint32 {
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	f.ReportSize(volume, volumeSize, 0)
	require.Equal(f.t, []string{"DRAIN"}, f.settle(volume))
	return volume
}

func TestSealWaitsForTheReportOfASilentServer(t *testing.T) {
	f := newFixture(t, 3)
	volume, expired := f.addDrainingVolume(), Ages{State: time.Hour}
	f.observations[2] = Observation{IsHealthEstimated: true}
	require.Empty(t, f.step(volume, expired))
	f.health[2], f.observations[2] = Unreachable, Observation{Silence: 2 * time.Second}
	require.Empty(t, f.step(volume, expired))
	f.observations[2] = Observation{Silence: DefaultAssignLifetime}
	require.Equal(t, []string{"SEAL"}, f.step(volume, expired))
}

func TestSealWaitsForAnUploadWhoseLocalReplicaHasClosed(t *testing.T) {
	f := newFixture(t, 3)
	volume, expired := f.addDrainingVolume(), Ages{State: time.Hour}
	f.Heartbeat(&protocol.HeartbeatRequest{Server: 2, DetachedUploadVolumes: []uint32{volume}})
	require.Empty(t, f.step(volume, expired))
	f.Heartbeat(&protocol.HeartbeatRequest{Server: 2})
	require.Equal(t, []string{"SEAL"}, f.step(volume, expired))
}

func TestEstimatedHealthErasesNoReplica(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_DRAIN, Server: 1})
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.copyFiles(volume, 4)
	f.observations[4] = Observation{IsHealthEstimated: true}
	require.Empty(t, f.settle(volume))
	clear(f.observations)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.settle(volume))
}

func TestVolumeIsNotDroppedUnderAnUpload(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.Delete(volume, 0, 1)
	f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: volumeSize, Uploading: true})
	require.Empty(t, f.settle(volume))
	f.ReportSize(volume, volumeSize, 0)
	require.Equal(t, []string{"DROP"}, f.settle(volume))
}

func TestMoveWaitsForTheSourceToReportAfterTheSeal(t *testing.T) {
	for _, hasUncommitted := range []bool{false, true} {
		f := newFixture(t, 4)
		f.Apply(&metadata.RaiseVersion{ClusterVersion: 2, CheckedIndex: f.Index()})
		volume := f.addSealedVolume(volumeSize, 1, 2, 3)
		f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: volumeSize, MayHaveUncommitted: true})
		status, _ := f.GetVolumeStatus(volume)
		move, err := f.newPlanner().PlanMove(status, status.Replicas[0], 4)
		require.NoError(t, err)
		f.applyChanges([]*metadata.VolumeChange{move})
		f.copyFiles(volume, 4)
		require.Empty(t, f.settle(volume), "the report of the source may precede the seal")

		var ages Ages
		if hasUncommitted {
			ages.State = time.Minute
		} else {
			f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: 1, SizeBytes: volumeSize})
		}
		require.Equal(t, []string{"REMOVE_REPLICA"}, f.step(volume, ages))
		f.Delete(volume, 0, 1)
		f.settle(volume)
		require.Equal(t, hasUncommitted, f.Volume(volume) != nil)
	}
}
