package capture

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestDropAtClusterVersion4IsUnexplainedAfterALoss(t *testing.T) {
	isUnexplained := func(previousVersion uint32, lossEpoch uint64) bool {
		b := &backup{
			previous: &repository.Manifest{Cluster: &protocol.ClusterDescription{ClusterVersion: previousVersion}},
			start:    &protocol.ClusterDescription{Position: &history.Position{LossEpoch: lossEpoch}},
		}
		return b.newRun().HasUnexplainedDrops
	}
	require.True(t, isUnexplained(4, 1))
	require.False(t, isUnexplained(4, 0))
	require.False(t, isUnexplained(5, 1))
}

func TestDropDeletesAllButTheMissingFiles(t *testing.T) {
	opened, err := repository.OpenOrCreate(t.Context(), targettest.NewMemory(nil), [repository.KeySize]byte{}, 1)
	require.NoError(t, err)
	writer := opened.NewSegmentWriter()
	writer.Start(1, 1)
	for key := range uint32(2) {
		require.NoError(t, writer.AddFile(t.Context(), image.Header{Key: key}, strings.NewReader("")))
	}
	segment, err := writer.Finish(t.Context())
	require.NoError(t, err)
	v := &volumeCopy{
		rangeCopy: &rangeCopy{backup: new(backup), run: new(repository.Run)}, export: new(protocol.VolumeExport),
		record: &repository.Volume{Description: new(protocol.VolumeDescription), Segments: []*repository.StoredSegment{segment}},
	}
	_, missingCount := v.recordDeletes(bitmap.New([]uint32{1}))
	v.previous, v.export.IsDropped = &repository.VolumeSummary{MissingCount: missingCount}, true
	_, missingCount = v.recordDeletes(nil)
	require.EqualValues(t, 1, missingCount)
	require.True(t, v.record.Tombstones.Contains(1))
}
