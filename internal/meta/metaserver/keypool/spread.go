package keypool

import (
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// spreader chooses the active volumes by moving them to the front of candidates.
// Its order depends on replicated state alone, and a larger count only extends
// it, so all nodes prefer the same volumes.
type spreader struct {
	state *metadata.State
	// The best-ranked candidates move from remaining to chosen.
	chosen, remaining []*candidate
	diskLoads         map[uint64]int
	hostLoads         map[string]int
}

const (
	// maxDiskLoad is the number of active volumes on a disk that an even load may take.
	maxDiskLoad = 3
	// Servers on one host share its cores, so more active volumes there only make
	// batches smaller. Idle hosts add cores: while no host gets more than
	// maxSpreadHostLoad replicas, hostSpreadFactor times as many volumes are active.
	maxSpreadHostLoad = 3
	hostSpreadFactor  = 4
)

// spreadCandidates activates desiredCount or more volumes on distinct disks and on
// as many hosts as possible. If there are too few, the cluster is saturated, and it
// activates the set that leaves the least load on the busiest disk.
func spreadCandidates(state *metadata.State, candidates []candidate, desiredCount int) (activeCount int) {
	s := spreader{state: state, diskLoads: make(map[uint64]int), hostLoads: make(map[string]int)}
	original := slices.Clone(candidates)
	for index := 0; index < len(original) && original[index].rank == original[0].rank; index++ {
		s.remaining = append(s.remaining, &original[index])
	}
	activeCount = s.chooseActive(desiredCount)
	for index, c := range append(s.chosen, s.remaining...) {
		candidates[index] = *c
	}
	return activeCount
}

func (s *spreader) chooseActive(desiredCount int) (activeCount int) {
	for hostLimit := 1; hostLimit <= maxSpreadHostLoad; hostLimit++ {
		s.choose(hostSpreadFactor*desiredCount, 1, hostLimit)
	}
	desiredCount = max(desiredCount, len(s.chosen))
	for _, hostLimit := range []int{maxSpreadHostLoad, 4, 6, 8, math.MaxInt} {
		s.choose(desiredCount+standbyCount, 1, hostLimit)
	}
	if len(s.chosen) >= desiredCount {
		return desiredCount
	}
	activeCount, diskLoad := len(s.chosen), 1
	for diskLimit := 2; diskLimit <= maxDiskLoad; diskLimit++ {
		s.choose(desiredCount, diskLimit, math.MaxInt)
		// Each additional volume on a disk costs fsyncs, so it must gain over a tenth.
		if 10*len(s.chosen)*diskLoad > 11*activeCount*diskLimit {
			activeCount, diskLoad = len(s.chosen), diskLimit
		}
	}
	return activeCount
}

// choose adds best-ranked candidates, up to count in all, within the limits of volumes per disk and host.
func (s *spreader) choose(count, diskLimit, hostLimit int) {
	isLoaded := func(c *candidate) bool {
		for replica := range c.listLoadedReplicas {
			if s.diskLoads[replica.Disk] >= diskLimit || s.hostLoads[s.state.Server(replica.Server).Host] >= hostLimit {
				return true
			}
		}
		return false
	}
	s.remaining = slices.DeleteFunc(s.remaining, func(c *candidate) bool {
		if len(s.chosen) >= count || isLoaded(c) {
			return false
		}
		for replica := range c.listLoadedReplicas {
			s.diskLoads[replica.Disk]++
			s.hostLoads[s.state.Server(replica.Server).Host]++
		}
		s.chosen = append(s.chosen, c)
		return true
	})
}
