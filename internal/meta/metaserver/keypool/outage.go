package keypool

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// promoteDegradedCandidates ranks the volumes that lack one replica like those with three, if they add more disks than those
// have. In the outage of a rack or zone, the few volumes with three replicas would otherwise take every upload.
func promoteDegradedCandidates(candidates []candidate) {
	usedDisks := make(map[uint64]bool)
	countDisjointDisks := func(isIncluded func(rank) bool) int {
		previousCount := len(usedDisks)
		for index := range candidates {
			if c := &candidates[index]; isIncluded(c.rank) && !c.usesAnyDisk(usedDisks) {
				for replica := range c.listLoadedReplicas {
					usedDisks[replica.Disk] = true
				}
			}
		}
		return len(usedDisks) - previousCount
	}
	if !slices.ContainsFunc(candidates, func(c candidate) bool { return c.rank == rankDegraded }) ||
		countDisjointDisks(func(r rank) bool { return r < rankDegraded }) >= countDisjointDisks(func(r rank) bool { return r == rankDegraded }) {
		return
	}
	for index := range candidates {
		if c := &candidates[index]; c.rank == rankDegraded {
			c.rank = c.spaceRank
		}
	}
}

func (c *candidate) usesAnyDisk(disks map[uint64]bool) bool {
	for replica := range c.listLoadedReplicas {
		if disks[replica.Disk] {
			return true
		}
	}
	return false
}

// listLoadedReplicas yields the replicas that are expected to receive the uploads.
func (c *candidate) listLoadedReplicas(yield func(*metadata.ReplicaPlacement) bool) {
	for index := range c.Replicas {
		if (c.available&(1<<index) != 0 || c.available == 0) && !yield(&c.Replicas[index]) {
			return
		}
	}
}
