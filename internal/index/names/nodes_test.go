package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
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

func TestRootHistoryOutlastsRestores(t *testing.T) {
	for _, clusterVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		g := newGateway(t)
		g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(clusterVersion)})
		rootID := g.readState().HistoryId
		require.NotZero(t, rootID)
		for restoreCount := range 4 {
			state := g.readState()
			if clusterVersion == version.Cluster4 {
				require.Zero(t, state.RootHistoryId, "release 0.4.0 computes another digest")
			}
			if clusterVersion == version.Cluster4 && restoreCount >= 2 {
				require.Zero(t, names.GetRootHistoryID(state))
			} else {
				require.Equal(t, rootID, names.GetRootHistoryID(state))
			}
			g.applyKind(&schema.RecordRestore{})
			g.advanceTime(time.Second)
		}
	}
}
