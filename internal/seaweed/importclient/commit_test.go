package importclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

func TestTinyFilesGetCheckpoints(t *testing.T) {
	for _, test := range []struct {
		entryCount, unpublishedCount int
		isDue                        bool
	}{{30_000, 100, true}, {30_000, 0, false}, {200_000, 20_000, true}, {200_000, 100, false}} {
		s := &Session{entries: make([]needlemap.Entry, test.entryCount), unpublishedCount: test.unpublishedCount, unpublishedBytes: 800 * int64(test.unpublishedCount)}
		require.Equal(t, test.isDue, s.isCheckpointDue(), test)
	}
}
