package capture

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestIndexTimesOfAFastClockAreLoweredUnlessTheClocksWentBack(t *testing.T) {
	const futureMs = 9000
	for nowMs, expectedMs := range map[int64]int64{2000: 2001, 500: futureMs} {
		previous := newIndexBackup(1, 9)
		previous.Points[0].SupersededTimeMs = futureMs
		previous.Points = append(previous.Points, newIndexBackup(1, 10).Points...)
		previous.Files = []*repository.IndexFile{{Name: "first", AddedTimeMs: 100, SupersededTimeMs: futureMs}, {Name: "second", AddedTimeMs: futureMs}}
		b := &backup{previous: &repository.Manifest{StartTimeMs: 1000, Index: previous}, start: &protocol.ClusterDescription{LatestTimeMs: nowMs}}
		manifest := new(repository.Manifest)
		require.NoError(t, (&indexCopy{backup: b, saved: newIndexBackup(1, 11), savedTimeMs: nowMs}).addToManifest(t.Context(), manifest, new(refusal)))
		require.Equal(t, expectedMs, manifest.Index.Points[0].SupersededTimeMs)
		require.Equal(t, expectedMs, manifest.Index.Files[0].SupersededTimeMs)
		require.Equal(t, expectedMs+1, manifest.Index.Points[1].SupersededTimeMs)
	}
}
