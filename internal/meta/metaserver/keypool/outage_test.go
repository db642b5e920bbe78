package keypool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestDegradedVolumesArePromotedIfTheyAddMoreDisks(t *testing.T) {
	const unavailableDisk = 99
	getLastRank := func(volumes ...[3]uint64) rank {
		var candidates []candidate
		for _, disks := range volumes {
			c := candidate{available: 0b111}
			c.Volume = &metadata.Volume{Replicas: []metadata.ReplicaPlacement{{Disk: disks[0]}, {Disk: disks[1]}, {Disk: disks[2]}}}
			if disks[2] == unavailableDisk {
				c.rank, c.available = rankDegraded, 0b011
			}
			candidates = append(candidates, c)
		}
		promoteDegradedCandidates(candidates)
		return candidates[len(candidates)-1].rank
	}
	healthy := [3]uint64{1, 2, 3}
	require.Equal(t, rankHealthy, getLastRank([3]uint64{1, 2, unavailableDisk}))
	require.Equal(t, rankDegraded, getLastRank(healthy, [3]uint64{4, 5, unavailableDisk}, [3]uint64{3, 6, unavailableDisk}))
	require.Equal(t, rankHealthy, getLastRank(healthy, [3]uint64{4, 5, unavailableDisk}, [3]uint64{6, 7, unavailableDisk}))
}
