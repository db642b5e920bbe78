package volumeserver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
)

func TestSlowServerKeepsAStatedTimeThatHasPassed(t *testing.T) {
	const serverUnix, clusterUnix = 1000, 1240
	readClock := func(context.Context) (timebounds.Bounds, error) {
		return timebounds.Bounds{Earliest: time.Unix(clusterUnix, 0), Latest: time.Unix(clusterUnix, 0)}, nil
	}
	for statedUnix, expected := range map[int64]int64{0: serverUnix, clusterUnix: clusterUnix, clusterUnix + 1: serverUnix} {
		attributes := blobapi.Attributes{ModifiedAt: serverUnix}
		require.NoError(t, keepStatedTime(t.Context(), &attributes, statedUnix, readClock))
		require.Equal(t, expected, attributes.ModifiedAt)
	}
}
