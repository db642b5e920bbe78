package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestMergedListAboveTheLimitIsArchived(t *testing.T) {
	const deleteCount = 2*metadata.MaxRecordedDeleteCount + 1
	c := newCluster(t)
	c.Reserve(50)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: c.Index()}))
	states := map[uint32]*protocol.ImportState{
		c.OpenImport(2, 0): {Source: 2, Revision: 9, DeletedKeys: make([]uint64, deleteCount), DeletedCookies: make([]uint32, deleteCount)},
	}
	records := dumpState(t, c.State)
	for key, value := range records {
		var err error
		records[key], err = metadata.ReplaceImportState(key, value, states)
		require.NoError(t, err)
	}
	records.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))

	c.Import(2, &importRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, NeedleKey: 1})
	state, _ := c.GetImport(2)
	require.Equal(t, []uint64{1}, state.DeletedKeys)
	require.EqualValues(t, 1, state.ArchiveCount)
	require.Len(t, c.GetDeleteArchives(2)[0].DeletedKeys, deleteCount)
}
