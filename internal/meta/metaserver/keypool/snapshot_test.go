package keypool

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

// An assign changes only the pool, so putting that back is a resume of the whole cluster.
func TestClusterThatResumesFromASnapshotIssuesNoKeyTwice(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(1, 30<<30)
		c.update(func() {})
		c.runUploads(100, time.Second)
		synctest.Wait()
		pool := c.pools[0]
		held := pool.sources[0].holding
		snapshot := slices.Clone(held.ranges)
		first := pool.Take(nil, 1, 1)
		synctest.Wait()
		held.ranges = snapshot
		second := pool.Take(nil, 1, 1)
		require.Equal(t, first[0].Volume, second[0].Volume)
		knownbug.ExpectFailure(t, "Metadata nodes that resume together from snapshots of their memory can issue an id again", `Should not be: 0x`, func(t require.TestingT) {
			require.NotEqual(t, first[0].FirstKey, second[0].FirstKey)
		})
	})
}
