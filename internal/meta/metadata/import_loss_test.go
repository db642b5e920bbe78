package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestWaiverOfAnImportVolumeDiscardsTheMapOnlyBeforeTheCutover(t *testing.T) {
	for _, isCutOver := range []bool{false, true} {
		c := newCluster(t)
		c.Reserve(50)
		id := c.OpenImport(2, 0)
		c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: protocol.PackFile(id, 1), MapVersion: 1, Switches: isCutOver})
		c.Change(id, metadata.VolumeChange_ACCEPT_LOSS, 0)
		state, _ := c.GetImport(2)
		require.Equal(t, isCutOver, state.MapFile != 0)
		require.Equal(t, isCutOver, state.Session != 0)
		require.Equal(t, !isCutOver, c.Volume(id).KeepsImportState())
	}
}

func TestDropOfTheLastLostImportVolumeSuspendsTheImport(t *testing.T) {
	c := newCluster(t)
	c.Reserve(50)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster4), CheckedIndex: c.Index()}))
	first := c.OpenImport(2, 0)
	last := c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_ADD_PART, Part: first})
	var disks []uint64
	for _, replica := range c.Volume(first).Replicas {
		disks = append(disks, replica.Disk)
	}
	for _, step := range []metadata.DeclareLoss_Step{metadata.DeclareLoss_BEGIN, metadata.DeclareLoss_FENCE, metadata.DeclareLoss_COMPLETE} {
		require.Nil(t, c.Apply(&metadata.DeclareLoss{Step: step, Epoch: 1, CheckedIndex: c.Index(), Disks: disks}))
	}
	for _, id := range []uint32{first, last} {
		c.Seal(id)
		c.Change(id, metadata.VolumeChange_DROP, 0)
		require.Equal(t, id == last, c.GetImportPhase().IsSuspended())
	}
}

func TestWaiverOfALostMapSuspendsTheImportUntilTheDeletesAreRepeated(t *testing.T) {
	c := newCluster(t)
	c.Reserve(50)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster4), CheckedIndex: c.Index()}))
	id := c.OpenImport(2, 0)
	c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: protocol.PackFile(id, 1), MapVersion: 1, Switches: true})
	require.NoError(t, c.TryChange(id, &metadata.VolumeChange{Action: metadata.VolumeChange_ACCEPT_LOSS, IsMapLost: true}))
	state, _ := c.GetImport(2)
	require.Zero(t, state.MapFile)
	require.True(t, state.IsSwitched, "only the resumption undoes the cutover")
	require.True(t, c.GetImportPhase().IsSuspended())
}
