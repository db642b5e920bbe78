package capture

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestFollowerOfRelease040CannotKeepTheErasuresOfAnEarlierRun(t *testing.T) {
	for name, test := range map[string]struct {
		erasureTimeMs, oldestDeletionMs int64
		isRefused                       bool
	}{
		"kept":             {oldestDeletionMs: 100},
		"erased in time":   {erasureTimeMs: 100},
		"erased too early": {isRefused: true},
		"partly erased":    {oldestDeletionMs: 200, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			objects, err := repository.OpenOrCreate(t.Context(), targettest.NewMemory(nil), [repository.KeySize]byte{}, 1)
			require.NoError(t, err)
			previous := &repository.Manifest{Volumes: []*repository.VolumeSummary{{Volume: 1, OldestDeletionMs: 100}, {Volume: 7, OldestDeletionMs: 100}}}
			b, run := &backup{repository: objects, previous: previous, generation: 2}, &repository.Run{Id: 1, ErasureTimeMs: test.erasureTimeMs}
			require.NoError(t, objects.WriteRangeResult(t.Context(), b.generation, run.Id, &repository.RangeResult{
				Range:   &protocol.VolumeIDRange{First: 2, Last: math.MaxUint32},
				Volumes: []*repository.VolumeSummary{{Volume: 7, OldestDeletionMs: test.oldestDeletionMs}},
			}))
			_, err = b.collectRanges(t.Context(), run, &repository.RangeResult{Range: &protocol.VolumeIDRange{First: 1, Last: 1}, Volumes: previous.Volumes[:1]})
			if test.isRefused {
				require.ErrorContains(t, err, "volume 7 that this backup must keep")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
