package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestRecordedDeletesKeepRepliesSmall(t *testing.T) {
	const sourceCount = 100
	feed, cluster := newTestFeed(t)
	cluster.Reserve(2 + sourceCount)
	recordDeletes := func(source uint32, firstKey, endKey uint64) {
		for key := firstKey; key < endKey; key++ {
			cluster.Import(source, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, NeedleKey: key})
		}
		feed.Advance(cluster.Index())
	}
	for source := range uint32(sourceCount) {
		cursor := cluster.Index()
		recordDeletes(2+source, 1, metadata.MaxRecordedDeleteCount)
		volumes := feed.Read(1, cursor, nil).Volumes
		require.Equal(t, []int{1, metadata.MaxRecordedDeleteCount - 1}, []int{len(volumes), len(volumes[0].Import.DeletedKeys)})
	}
	cursor := cluster.Index()
	for source := range uint32(sourceCount) {
		recordDeletes(2+source, 0, 1)
	}
	require.True(t, feed.Read(1, cursor, nil).Reset_)
	volumes, _ := feed.ListServerVolumes(1, 0, 2*sourceCount)
	page := &protocol.ListVolumesResponse{Volumes: feed.EncodePage(volumes)}
	require.InDelta(t, maxVolumeBytes, page.SizeVT(), 64<<10)
}
