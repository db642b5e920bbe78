package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestRecordedDeletesAreArchivedFromClusterVersion3(t *testing.T) {
	const deleteCount = 3*metadata.MaxRecordedDeleteCount + 10
	c := newCluster(t)
	c.Reserve(50)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: c.Index()}))
	// The keys descend, and each has two cookies.
	for range 2 {
		for index := range uint32(deleteCount) {
			c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, NeedleKey: uint64(deleteCount-index) / 2, Cookie: index})
		}
	}
	state, parts := c.GetImport(2)
	archives := c.GetDeleteArchives(2)
	require.Equal(t, []int{1, 3, 3, 7}, []int{len(parts), len(archives), int(state.ArchiveCount), len(state.DeletedKeys)})
	for index := range uint32(deleteCount) {
		key := uint64(deleteCount-index) / 2
		require.True(t, state.HasDeleted(key, index) || archives.HasDeleted(key, index))
		require.False(t, archives.HasDeleted(key, deleteCount))
	}
	c.OpenImport(2, volumeSize)
	c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: 1, MapVersion: 1})
	require.True(t, c.Volume(parts[0].ID+1).KeepsImportState())
}
