package keypool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAvoidedVolumeIsUsedOnlyWithoutAnother(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(2, 1<<30)
		c.update(func() {})
		for range 10 {
			runs := c.pools[0].TakeUnexpired(nil, 1, 1, 0, 1)
			require.Len(c.t, runs, 1)
			require.EqualValues(c.t, 2, runs[0].Volume)
		}
		require.Len(c.t, c.pools[0].TakeUnexpired(nil, 1, 1, 0, 1, 2), 1)
	})
}
