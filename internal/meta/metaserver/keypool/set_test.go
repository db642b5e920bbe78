package keypool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rack1 has the servers 2 and 8, which hold the volumes 1 and 3.
func TestRackPoolAssignsVolumesThatTheRackCoordinates(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(4, 30<<30)
		_, err := c.sets[0].GetPool(Selector{Rack: "rack9"})
		require.ErrorIs(t, err, ErrUnknownRack)
		for index, set := range c.sets {
			c.pools[index], err = set.GetPool(Selector{Rack: "rack1"})
			require.NoError(t, err)
		}
		c.update(func() {})
		fileCounts, missCount := c.runUploads(40_000, 2*time.Second)
		require.Zero(t, missCount)
		require.Equal(t, 80_000, fileCounts[1]+fileCounts[3])
		for _, run := range c.pools[0].Take(nil, 1000, 1) {
			require.Contains(t, []string{"server2:9400", "server8:9400"}, run.Locations[0].Address)
			require.Len(t, run.Locations, 3)
		}
	})
}

func TestIdleRackPoolIsRemoved(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(4, 30<<30)
		set := c.sets[0]
		useRack := func(rack string) {
			pool, err := set.GetPool(Selector{Rack: rack})
			require.NoError(t, err)
			c.update(func() {})
			require.Len(t, pool.Take(nil, 1, 1), 1)
		}
		useRack("rack0")
		for range 4 {
			useRack("rack1")
			time.Sleep(poolIdleTimeout / 2)
		}
		require.Equal(t, []string{"rack1"}, set.ListRacks())
		useRack("rack0")
	})
}
