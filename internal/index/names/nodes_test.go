package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestRestoresOfAPointThatIsAheadGetDistinctHistoryIDs(t *testing.T) {
	restorePoint := func(clusterVersion version.Cluster, offset time.Duration) *schema.State {
		g := newGateway(t)
		g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(clusterVersion)})
		g.advanceTime(400 * day)
		g.applyKind(&schema.RecordRestore{})
		g.advanceTime(offset - 400*day)
		return g.readState()
	}
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		first, second := restorePoint(version.Cluster5, offset), restorePoint(version.Cluster5, offset+time.Second)
		require.Greater(t, first.HistoryId, first.ParentHistoryId)
		require.Greater(t, second.HistoryId, first.HistoryId)
		require.Zero(t, restorePoint(version.Cluster4, offset).HistoryId)
	}
}
