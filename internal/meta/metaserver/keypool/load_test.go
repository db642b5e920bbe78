package keypool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// runCoordinators assigns idCount ids a millisecond for a second, and returns their number by coordinator.
// A coordinator commits as many files each millisecond as getCapacity returns.
func (c *testCluster) runCoordinators(idCount int, getCapacity func(address string) int) map[string]int {
	idCounts, queues := make(map[string]int), make(map[string][]Run)
	for range 1000 {
		for index := range idCount {
			for _, run := range c.pools[index%testNodeCount].Take(nil, 1, 1) {
				address := run.Locations[0].Address
				queues[address] = append(queues[address], run)
				idCounts[address]++
			}
		}
		commit := new(metadata.CommitFiles)
		for address, runs := range queues {
			runCount := min(len(runs), getCapacity(address))
			for _, run := range runs[:runCount] {
				commit.Add(run.Volume, run.FirstKey, 1, 2)
			}
			queues[address] = runs[runCount:]
		}
		c.Apply(commit)
		time.Sleep(time.Millisecond)
	}
	return idCounts
}

func TestEveryHostCoordinatesAnEqualShare(t *testing.T) {
	runWithHosts(t, testServerCount, func(c *testCluster) {
		c.createVolumes(8, 30<<30)
		c.update(func() {})
		idCounts := c.runCoordinators(24, func(string) int { return 100 })
		require.Len(t, idCounts, testServerCount)
		require.Len(t, c.pools[0].ListCoordinators(), testServerCount)
		for _, idCount := range idCounts {
			require.InEpsilon(t, 2000, idCount, 0.1)
		}
	})
}

func TestReplicasOnOneHostTakeTurnsAsTheCoordinator(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(4, 30<<30)
		c.update(func() {})
		c.runCoordinators(7, func(string) int { return 100 })
		idCounts := c.runCoordinators(7, func(string) int { return 100 })
		require.Len(t, c.pools[0].ListCoordinators(), minActiveCount, "a volume has one coordinator at a time")
		require.Len(t, idCounts, minActiveCount*replicaset.VoterCount)
		for _, idCount := range idCounts {
			require.Less(t, idCount, 2200, "a fixed coordinator gets 3500")
		}
	})
}

func TestLightLoadReachesEveryServerOfASmallCluster(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(8, 30<<30)
		c.update(func() {})
		require.Len(t, c.pools[0].ListCoordinators(), testServerCount)
	})
}

func TestSlowCoordinatorGetsWhatItCanServe(t *testing.T) {
	for capacity, limit := range map[int]int{0: 400, 1: 1200} {
		runWithHosts(t, testServerCount, func(c *testCluster) {
			c.createVolumes(8, 30<<30)
			c.update(func() {})
			slowAddress := c.Server(1).Location.Address
			idCounts := c.runCoordinators(24, func(address string) int {
				if address == slowAddress {
					return capacity
				}
				return 100
			})
			require.Less(t, idCounts[slowAddress], limit, "an equal share is 2000")
		})
	}
}

func TestSlowDiskGetsNoAssigns(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(4, 30<<30)
		c.update(func() {})
		c.update(func() { c.slowDisk = 2 })
		fileCounts, missCount := c.runUploads(1000, time.Second)
		require.Zero(t, missCount)
		require.NotContains(t, fileCounts, uint32(1))
	})
}

func TestPhotosUseMoreVolumesThanSmallFilesOfTheSameBandwidth(t *testing.T) {
	small, photos := demand{commitsPerSecond: 64_000, fileSize: 32 << 10}, demand{commitsPerSecond: 1000, fileSize: 2 << 20}
	require.Equal(t, 32, small.getActiveCount())
	require.Equal(t, 125, photos.getActiveCount())
}
