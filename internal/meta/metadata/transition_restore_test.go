package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const (
	restoreID     = 77
	firstVolumeID = 1 << 24
)

func newClusterForRestore(t *testing.T) *metadatatest.Cluster {
	c := metadatatest.New(t)
	c.AddServers(4, 1<<30)
	c.Reserve(firstVolumeID)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: c.Index()}))
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster4), CheckedIndex: c.Index()}))
	return c
}

func changeRestore(c *metadatatest.Cluster, request *protocol.ChangeRestoreRequest) error {
	if request.RestoreId == 0 {
		request.RestoreId = restoreID
	}
	err, _ := c.Apply(&metadata.ChangeRestore{Request: request, NewVolume: c.NewVolume(1<<20, 1, 2, 3)}).(error)
	return err
}

func newVolumeRequest(action protocol.ChangeRestoreRequest_Action, id uint32) *protocol.ChangeRestoreRequest {
	return &protocol.ChangeRestoreRequest{Action: action, Volume: &protocol.VolumeDescription{Id: id}, NextKey: fileid.KeyLimit - 1}
}

func TestRestoreDeniesNoVolumeUntilItFinishes(t *testing.T) {
	c := newClusterForRestore(t)
	requireLookupError := func(id uint32, expected error) {
		t.Helper()
		_, err := c.LookUpVolume(id)
		require.ErrorIs(t, err, expected)
	}
	finish := &protocol.ChangeRestoreRequest{
		Action: protocol.ChangeRestoreRequest_FINISH, NextVolume: 20, SkippedVolumes: []*protocol.VolumeIDRange{{First: 10, Last: 12}},
	}
	require.ErrorIs(t, changeRestore(c, newVolumeRequest(protocol.ChangeRestoreRequest_CREATE_VOLUME, 5)), metadata.ErrInvalid)
	for range 2 {
		require.NoError(t, changeRestore(c, &protocol.ChangeRestoreRequest{Action: protocol.ChangeRestoreRequest_BEGIN}))
		require.NoError(t, changeRestore(c, newVolumeRequest(protocol.ChangeRestoreRequest_CREATE_VOLUME, 5)))
	}
	require.ErrorContains(t, changeRestore(c, &protocol.ChangeRestoreRequest{Action: protocol.ChangeRestoreRequest_BEGIN, RestoreId: 78}), "another backup")
	require.ErrorIs(t, changeRestore(c, newVolumeRequest(protocol.ChangeRestoreRequest_CREATE_VOLUME, firstVolumeID)), metadata.ErrInvalid)
	require.EqualValues(t, firstVolumeID, c.NextVolumeID())
	require.True(t, c.Volume(5).MayLackFiles)
	require.ErrorIs(t, c.TryChange(5, &metadata.VolumeChange{Action: metadata.VolumeChange_SEAL}), metadata.ErrInvalid)
	require.ErrorIs(t, changeRestore(c, finish), metadata.ErrConflict)

	for step := metadata.DeclareLoss_BEGIN; step <= metadata.DeclareLoss_COMPLETE; step++ {
		require.Nil(t, c.Apply(&metadata.DeclareLoss{Step: step, Epoch: 1, CheckedIndex: c.Index()}))
	}
	requireLookupError(6, metadata.ErrUnseenVolume)

	require.NoError(t, changeRestore(c, newVolumeRequest(protocol.ChangeRestoreRequest_SEAL_VOLUME, 5)))
	c.Finalize()
	require.Equal(t, metadata.Sealed, c.Volume(5).State)
	require.False(t, c.Volume(5).MayLackFiles)
	require.ErrorIs(t, c.TryChange(5, &metadata.VolumeChange{Action: metadata.VolumeChange_DROP}), metadata.ErrInvalid)

	for range 2 {
		require.NoError(t, changeRestore(c, finish))
	}
	require.False(t, c.IsRestoring() || c.HasUnseenVolumes())
	requireLookupError(6, metadata.ErrVolumeDropped)
	requireLookupError(11, metadata.ErrUnknownVolume)
	requireLookupError(20, metadata.ErrUnknownVolume)
	require.Len(t, c.ListEvidence(&protocol.ListEvidenceRequest{FirstVolume: 19, EndVolume: 100}).Evidence, 1)
	require.Zero(t, c.ListEvidence(&protocol.ListEvidenceRequest{FirstVolume: 19, EndVolume: 100}).NextVolume, "a rebuild skips the unused ids at once")

	c.Change(5, metadata.VolumeChange_DROP, 0)
	require.NoError(t, changeRestore(c, newVolumeRequest(protocol.ChangeRestoreRequest_CREATE_VOLUME, 5)))
	requireLookupError(5, metadata.ErrVolumeDropped)

	require.Equal(t, importphase.Unreserved, c.GetImportPhase())
	require.Nil(t, c.Apply(&metadata.ConfigureImports{Request: &protocol.ConfigureImportsRequest{EndReserved: new(uint32(firstVolumeID + 100))}}))
	require.Equal(t, importphase.Reserved, c.GetImportPhase())
}

func TestRestoreExcludesImports(t *testing.T) {
	c := newClusterForRestore(t)
	settings := &protocol.ImportSettings{FirstReserved: 1, EndReserved: 100, IsFinished: true}
	require.NoError(t, changeRestore(c, &protocol.ChangeRestoreRequest{Action: protocol.ChangeRestoreRequest_BEGIN, ImportSettings: settings}))
	require.Equal(t, importphase.Reserved, c.GetImportPhase(), "a finished import denies the volumes that are still to come")
	require.ErrorContains(t, c.TryImport(&protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_OPEN, Source: 3, Session: 1}).Err, "smalti restore")
	require.ErrorIs(t, c.Apply(&metadata.ConfigureImports{Request: &protocol.ConfigureImportsRequest{IsFinished: new(true)}}).(error), metadata.ErrInvalid)
	require.ErrorIs(t, changeRestore(c, newVolumeRequest(protocol.ChangeRestoreRequest_CREATE_VOLUME, 3)), metadata.ErrInvalid)
	require.NoError(t, changeRestore(c, &protocol.ChangeRestoreRequest{Action: protocol.ChangeRestoreRequest_FINISH, ImportSettings: settings, NextVolume: 200}))
	require.Equal(t, importphase.Finished, c.GetImportPhase())

	c = newClusterForRestore(t)
	require.NoError(t, c.TryImport(&protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_OPEN, Source: 3, Session: 1}).Err)
	require.ErrorContains(t, changeRestore(c, &protocol.ChangeRestoreRequest{Action: protocol.ChangeRestoreRequest_BEGIN}), "an import")
}

func TestNoVolumeExceedsTheCeiling(t *testing.T) {
	c := newClusterForRestore(t)
	require.NotNil(t, c.Apply(&metadata.RecordBackup{Record: &protocol.BackupRecord{VolumeCeiling: 5}}))
	for _, ceiling := range []uint32{firstVolumeID, 5} {
		require.Nil(t, c.Apply(&metadata.RecordBackup{Record: &protocol.BackupRecord{VolumeCeiling: ceiling}}))
	}
	require.EqualValues(t, firstVolumeID, c.CreateVolume(1, 1, 2, 3))
	create := &metadata.CreateVolumes{ExpectedNextVolume: firstVolumeID + 1, Volumes: []*metadata.NewVolume{c.NewVolume(1, 1, 2, 3)}}
	require.ErrorContains(t, c.Apply(create).(metadata.CreateResult).Err, "ceiling")

	restored := metadata.New(metadatatest.Window)
	dumpState(t, c.State).restore(t, restored).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.EqualValues(t, firstVolumeID, restored.GetBackupRecord().GetVolumeCeiling())
}

func TestVolumeDigestChangesWithEachCommitAndDelete(t *testing.T) {
	c := newCluster(t)
	seen := map[uint64]bool{}
	for _, change := range []func(){func() {}, func() { c.Save(1, 3) }, func() { c.Delete(1, 0) }, func() { c.Save(1, 2000) }, func() { c.Delete(1, 1500) }} {
		change()
		digest := c.ComputeVolumeDigest(c.Volume(1))
		require.False(t, seen[digest])
		seen[digest] = true
	}
	c.Seal(1)
	require.True(t, seen[c.ComputeVolumeDigest(c.Volume(1))])
}
