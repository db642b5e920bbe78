package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

// restoreEarlierRebuild returns a state that a release with rebuildVersion has rebuilt without some import volumes.
func restoreEarlierRebuild(t *testing.T, rebuildVersion version.Cluster) *metadatatest.Cluster {
	c := metadatatest.New(t)
	records := dumpState(t, c.State)
	recovered := metadata.RecoveredCluster{
		Version: rebuildVersion, NextVolume: 10, UnknownVolumes: []*metadata.VolumeRange{{First: 2, Last: 9}},
		ImportSettings: &protocol.ImportSettings{FirstReserved: 1, EndReserved: 2},
	}
	require.NoError(t, recovered.WriteTo(records))
	records.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	return c
}

func TestFinalizeKeepsTheImportPhaseOfAnEarlierRebuild(t *testing.T) {
	for rebuildVersion, expected := range map[version.Cluster]importphase.Phase{version.Cluster2: importphase.Reserved, version.Cluster3: importphase.SuspendedReserved} {
		c := restoreEarlierRebuild(t, rebuildVersion)
		for _, next := range []version.Cluster{version.Cluster3, version.Cluster4} {
			require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(next), CheckedIndex: c.Index()}))
			dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
			require.Equal(t, expected, c.GetImportPhase())
		}
	}
}

func TestImportResumesOnlyAfterACompleteDeclaration(t *testing.T) {
	c := restoreEarlierRebuild(t, version.Cluster3)
	described, _ := c.DescribeImport(1)
	require.Equal(t, importphase.Blocked, importphase.Classify(1, described).Phase)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster4), CheckedIndex: c.Index()}))
	resume := &metadata.ConfigureImports{Request: &protocol.ConfigureImportsRequest{IsSuspended: new(false)}}
	for _, step := range []metadata.DeclareLoss_Step{metadata.DeclareLoss_BEGIN, metadata.DeclareLoss_FENCE, metadata.DeclareLoss_COMPLETE} {
		require.ErrorContains(t, c.Apply(resume).(error), "--declare-loss")
		require.Nil(t, c.Apply(&metadata.DeclareLoss{Step: step, Epoch: 1, CheckedIndex: c.Index()}))
	}
	require.Equal(t, importphase.SuspendedReserved, c.GetImportPhase())
	require.Nil(t, c.Apply(resume))
	require.Equal(t, importphase.Reserved, c.GetImportPhase())
}

func TestPositionKeepsADeclarationOfClusterVersion3(t *testing.T) {
	c := restoreEarlierRebuild(t, version.Cluster3)
	require.Nil(t, c.Apply(&metadata.ConfigureCluster{DeclaresLoss: true}))
	position := &history.Position{RecoveryCount: 3}
	c.DescribeLoss(position)
	require.EqualValues(t, 3, position.GetRequiredLossEpoch())
}

func TestRestoreTakesOnlyALaterMap(t *testing.T) {
	for name, test := range map[string]struct {
		part               uint32
		mapVersion         uint64
		switches, expected bool
	}{
		"later map":                   {60, 2, true, true},
		"later part":                  {61, 2, true, true},
		"same version":                {60, 1, true, false},
		"superseded after a recovery": {59, 2, true, false},
		"not switched":                {60, 2, false, false},
	} {
		c := newCluster(t)
		c.Reserve(50)
		c.OpenImport(2, 0)
		c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: protocol.PackFile(60, 1), MapVersion: 1, Switches: true})
		restored := protocol.PackFile(test.part, 2)
		c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_RESTORE, MapFile: restored, MapVersion: test.mapVersion, Switches: test.switches, ArchiveCount: 1})
		state, _ := c.GetImport(2)
		require.Equal(t, test.expected, state.MapFile == restored, name)
		require.Equal(t, test.expected, state.Session == 0, name)
		require.True(t, state.IsSwitched, name)
		require.EqualValues(t, 1, state.ArchiveCount, name)
	}
}
