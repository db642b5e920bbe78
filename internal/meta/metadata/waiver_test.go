package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

// moveFirstReplica returns a cluster whose volume 1 has replaced its replica 1.
func moveFirstReplica(t *testing.T, clusterVersion version.Cluster) *metadatatest.Cluster {
	c := metadatatest.New(t)
	c.AddServers(4, 100*volumeSize)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(clusterVersion), CheckedIndex: c.Index()}))
	volume := c.CreateVolume(volumeSize, 1, 2, 3)
	c.Seal(volume)
	c.StartMove(volume, 1, 4)
	c.Change(volume, metadata.VolumeChange_REMOVE_REPLICA, 1)
	return c
}

func TestRemovedVoterIsClearedOnlyFromClusterVersion4(t *testing.T) {
	require.Equal(t, []uint32{1}, moveFirstReplica(t, version.Cluster3).Volume(1).ListUnclearedVoters())
	require.Empty(t, moveFirstReplica(t, version.Cluster4).Volume(1).ListUnclearedVoters())
}

func TestRestartClearsVotersThatWereRemovedWithoutUncommittedCopies(t *testing.T) {
	c := moveFirstReplica(t, version.Cluster3)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster4), CheckedIndex: c.Index()}))
	c.Apply(&metadata.RecordRestart{Volumes: []uint32{1}})
	require.True(t, c.Volume(1).KeepsUncommitted)
	require.Empty(t, c.Volume(1).ListUnclearedVoters())
}

func TestWaiverExcusesOnlyItsReplicasAndOutlastsASnapshot(t *testing.T) {
	c := moveFirstReplica(t, version.Cluster4)
	isFirst := func(index int) bool { return index == 0 }
	for _, replica := range []uint32{3, 4} {
		require.False(t, c.Volume(1).HasConfirmationQuorum(isFirst))
		require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_ACCEPT_LOSS, WaivedReplicas: []uint32{replica}}))
	}
	require.True(t, c.Volume(1).HasConfirmationQuorum(isFirst))
	require.False(t, c.Volume(1).HasConfirmationQuorum(func(int) bool { return false }))

	snapshot, restored := make(records), metadata.New(metadatatest.Window)
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	snapshot.restore(t, restored).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.Equal(t, c.Volume(1), restored.Volume(1))
}

func TestRetainedKeysDenyOnlyOtherKeysAndOutlastASnapshot(t *testing.T) {
	c := moveFirstReplica(t, version.Cluster3)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster4), CheckedIndex: c.Index()}))
	require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_CLEAR_VOTER, Replica: 1, RetainedKeys: []uint32{3, 1}}))
	status, _ := c.GetVolumeStatus(1)
	require.Equal(t, readstate.CopyUnknown, status.ListReportedEvidence()[0].Copy)
	for key, expected := range []readstate.Copy{readstate.CopyAbsent, readstate.CopyUnknown, readstate.CopyAbsent, readstate.CopyUnknown} {
		require.Equal(t, expected, status.ListReportedKeyEvidence(uint32(key))[0].Copy)
	}

	snapshot, restored := make(records), metadata.New(metadatatest.Window)
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	snapshot.restore(t, restored).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.Equal(t, c.Volume(1), restored.Volume(1))

	c.Change(1, metadata.VolumeChange_CLEAR_VOTER, 1)
	require.Empty(t, c.Volume(1).ListUnclearedVoters())
	require.Nil(t, c.Volume(1).RetainedKeys)
	require.Len(t, status.RetainedKeys, 1, "a published volume is immutable")
}
