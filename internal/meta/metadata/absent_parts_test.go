package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func TestFinalizeDoesNotChangeMayHaveAbsentParts(t *testing.T) {
	for rebuildVersion, expected := range map[version.Cluster]bool{version.Cluster2: false, version.Cluster3: true} {
		c := metadatatest.New(t)
		records := dumpState(t, c.State)
		recovered := metadata.RecoveredCluster{Version: rebuildVersion, NextVolume: 10, UnknownVolumes: []*metadata.VolumeRange{{First: 2, Last: 9}}}
		require.NoError(t, recovered.WriteTo(records))
		records.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
		require.Equal(t, expected, c.MayHaveAbsentParts(1))

		require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: c.Index()}))
		require.Equal(t, expected, c.MayHaveAbsentParts(1))
		dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
		require.Equal(t, expected, c.MayHaveAbsentParts(1))
		require.True(t, c.HasUnseenVolumes())
	}
}

// Another rebuild may precede the next part.
func TestPositionHasADeclaredLossWhileNoPartExists(t *testing.T) {
	c := metadatatest.New(t)
	records := dumpState(t, c.State)
	recovered := metadata.RecoveredCluster{
		Version: version.Cluster3, NextVolume: 10, UnknownVolumes: []*metadata.VolumeRange{{First: 2, Last: 9}},
		ImportSettings: &protocol.ImportSettings{FirstReserved: 1, EndReserved: 2},
	}
	require.NoError(t, recovered.WriteTo(records))
	records.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.Nil(t, c.Apply(&metadata.ConfigureCluster{DeclaresLoss: true}))
	position := &history.Position{RecoveryCount: 3}
	c.DescribeImports(position)
	require.EqualValues(t, 3, position.LossRecoveryCount)
}

func TestImportCountHasEachReservedVolumeOnce(t *testing.T) {
	c := newCluster(t)
	c.Reserve(50)
	part := c.OpenImport(2, 0)
	require.Zero(t, c.GetImportCount(), "cluster version 2")
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: c.Index()}))
	require.Greater(t, c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_ADD_PART, Part: part}), part)
	for key := range uint64(metadata.MaxRecordedDeleteCount + 1) {
		c.Import(3, &importRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, NeedleKey: key})
	}
	require.Len(t, c.GetDeleteArchives(3), 1)
	require.EqualValues(t, 2, c.GetImportCount())
	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.EqualValues(t, 2, c.GetImportCount())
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
