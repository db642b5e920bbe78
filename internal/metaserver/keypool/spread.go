package keypool

import (
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

// spreader chooses the active volumes by moving them to the front of candidates.
// Its order depends on replicated state alone, and a larger count only extends
// it, so all nodes prefer the same volumes.
type spreader struct {
	state       *metadata.State
	candidates  []candidate
	chosenCount int
	diskLoads   map[uint64]int
	hostLoads   map[string]int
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
func spreadCandidates(state *metadata.State, candidates []candidate, desiredCount int) (activeCount int, isSaturated bool) {
	s := spreader{state: state, candidates: candidates, diskLoads: make(map[uint64]int), hostLoads: make(map[string]int)}
	for hostLimit := 1; hostLimit <= maxSpreadHostLoad; hostLimit++ {
		s.choose(hostSpreadFactor*desiredCount, 1, hostLimit)
	}
	desiredCount = max(desiredCount, s.chosenCount)
	for _, hostLimit := range []int{maxSpreadHostLoad, 4, 6, 8, math.MaxInt} {
		s.choose(desiredCount+standbyCount, 1, hostLimit)
	}
	if s.chosenCount >= desiredCount {
		return desiredCount, false
	}
	activeCount, diskLoad := s.chosenCount, 1
	for diskLimit := 2; diskLimit <= maxDiskLoad; diskLimit++ {
		s.choose(desiredCount, diskLimit, math.MaxInt)
		// Each additional volume on a disk costs fsyncs, so it must gain over a tenth.
		if 10*s.chosenCount*diskLoad > 11*activeCount*diskLimit {
			activeCount, diskLoad = s.chosenCount, diskLimit
		}
	}
	return activeCount, true
}

// choose adds best-ranked candidates, up to count in all, within the limits of volumes per disk and host.
func (s *spreader) choose(count, diskLimit, hostLimit int) {
	isLoaded := func(replica metadata.Replica) bool {
		return s.diskLoads[replica.Disk] >= diskLimit || s.hostLoads[s.state.Server(replica.Server).Host] >= hostLimit
	}
	for position := s.chosenCount; position < len(s.candidates) && s.chosenCount < count; position++ {
		if s.candidates[position].rank != s.candidates[0].rank {
			return
		}
		if slices.ContainsFunc(s.candidates[position].Replicas, isLoaded) {
			continue
		}
		chosen := s.candidates[position]
		for _, replica := range chosen.Replicas {
			s.diskLoads[replica.Disk]++
			s.hostLoads[s.state.Server(replica.Server).Host]++
		}
		copy(s.candidates[s.chosenCount+1:position+1], s.candidates[s.chosenCount:position])
		s.candidates[s.chosenCount] = chosen
		s.chosenCount++
	}
}
