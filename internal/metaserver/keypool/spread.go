package keypool

import (
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

// hostLimits are the passes of spreadCandidates: the number of chosen volumes
// that a host may have in each.
var hostLimits = []int{1, 2, 3, 4, 6, 8, math.MaxInt}

// spreadCandidates moves to the front up to count healthy candidates that share
// no disk and as few hosts as possible. The order depends on replicated state
// alone, and a larger count only extends it, so all nodes prefer the same volumes.
func spreadCandidates(state *metadata.State, candidates []candidate, count int) {
	usedDisks, hostLoads := make(map[uint64]bool), make(map[string]int)
	chosenCount := 0
	for _, hostLimit := range hostLimits {
		isTaken := func(replica metadata.Replica) bool {
			return usedDisks[replica.Disk] || hostLoads[state.Server(replica.Server).Host] >= hostLimit
		}
		for position := chosenCount; position < len(candidates) && chosenCount < count; position++ {
			if candidates[position].rank != rankHealthy || slices.ContainsFunc(candidates[position].Replicas, isTaken) {
				continue
			}
			chosen := candidates[position]
			for _, replica := range chosen.Replicas {
				usedDisks[replica.Disk] = true
				hostLoads[state.Server(replica.Server).Host]++
			}
			copy(candidates[chosenCount+1:position+1], candidates[chosenCount:position])
			candidates[chosenCount] = chosen
			chosenCount++
		}
	}
}

// countCopysets returns the number of volumes that give each disk of the best-ranked candidates one replica.
func countCopysets(candidates []candidate) int {
	disks := make(map[uint64]bool)
	for index := 0; index < len(candidates) && candidates[index].rank == candidates[0].rank; index++ {
		for _, replica := range candidates[index].Replicas {
			disks[replica.Disk] = true
		}
	}
	return (len(disks) + metadata.ReplicaCount - 1) / metadata.ReplicaCount
}
