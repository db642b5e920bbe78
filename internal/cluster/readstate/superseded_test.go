package readstate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This model compares defenses for a volume whose replicas all keep running without the log, while their successors
// delete its file. journal/bugs/superseded-servers-serve-deleted-files.md discusses the results.

const leaseTickCount, maxTickCount = 2, 5

// supersededSite is a state of the model. Times are in ticks since the last heartbeat of the old replicas.
type supersededSite struct {
	realTime int
	// monotonicTime and wallTime are the clocks of the old replicas.
	monotonicTime, wallTime int
	// takeoverTime is the realTime at which the successors registered, if isSuperseded.
	takeoverTime                       int
	isSuperseded, isDeleted            bool
	areShardsCutOff, areShardsInformed bool
}

type siteFaults struct{ cutsOffShards, stepsWallClock, suspendsHosts bool }

// readDefense says when the old replicas serve the file, and when the successors acknowledge its delete.
type readDefense struct{ canServe, canDelete func(supersededSite) bool }

func (s supersededSite) listSuccessors(defense readDefense, faults siteFaults) (successors []supersededSite) {
	addIf := func(isPossible bool, change func(*supersededSite)) {
		if next := s; isPossible {
			change(&next)
			successors = append(successors, next)
		}
	}
	hasTime := s.realTime < maxTickCount
	// A paused process takes no step while its clocks advance, so this tick covers it.
	addIf(hasTime, func(s *supersededSite) {
		s.realTime, s.monotonicTime, s.wallTime = s.realTime+1, s.monotonicTime+1, s.wallTime+1
	})
	addIf(hasTime && faults.suspendsHosts, func(s *supersededSite) { s.realTime, s.wallTime = s.realTime+1, s.wallTime+1 })
	addIf(faults.stepsWallClock, func(s *supersededSite) { s.wallTime = 0 })
	addIf(faults.cutsOffShards, func(s *supersededSite) { s.areShardsCutOff = true })
	addIf(!s.isSuperseded, func(s *supersededSite) { s.isSuperseded, s.takeoverTime = true, s.realTime })
	addIf(s.isSuperseded && !s.areShardsCutOff, func(s *supersededSite) { s.areShardsInformed = true })
	addIf(s.isSuperseded && defense.canDelete(s), func(s *supersededSite) { s.isDeleted = true })
	return successors
}

// canServeDeletedFile visits every state of the model.
func canServeDeletedFile(t *testing.T, defense readDefense, faults siteFaults) (isServed bool) {
	visited, hasDelete := map[supersededSite]bool{{}: true}, false
	for pending := []supersededSite{{}}; len(pending) > 0; pending = pending[1:] {
		hasDelete = hasDelete || pending[0].isDeleted
		isServed = isServed || pending[0].isDeleted && defense.canServe(pending[0])
		for _, next := range pending[0].listSuccessors(defense, faults) {
			if !visited[next] {
				visited[next], pending = true, append(pending, next)
			}
		}
	}
	require.True(t, hasDelete, "the defense permits no delete")
	return isServed
}

func TestEachDefenseOfOutageReadsFailsWithinTheFaultModel(t *testing.T) {
	hasLeaseEnded := func(s supersededSite) bool { return s.realTime-s.takeoverTime >= leaseTickCount }
	for name, test := range map[string]struct {
		defense           readDefense
		tolerated, broken siteFaults
	}{
		"a fence at the shards that the log reaches": {
			readDefense{
				canServe:  func(s supersededSite) bool { return !s.areShardsInformed },
				canDelete: func(s supersededSite) bool { return s.areShardsInformed || s.areShardsCutOff },
			},
			siteFaults{stepsWallClock: true, suspendsHosts: true}, siteFaults{cutsOffShards: true},
		},
		"a lease on the monotonic clock": {
			readDefense{func(s supersededSite) bool { return s.monotonicTime < leaseTickCount }, hasLeaseEnded},
			siteFaults{cutsOffShards: true, stepsWallClock: true}, siteFaults{suspendsHosts: true},
		},
		"a lease on the wall clock": {
			readDefense{func(s supersededSite) bool { return s.wallTime < leaseTickCount }, hasLeaseEnded},
			siteFaults{cutsOffShards: true, suspendsHosts: true}, siteFaults{stepsWallClock: true},
		},
		"a lease on both clocks": {
			readDefense{func(s supersededSite) bool { return max(s.monotonicTime, s.wallTime) < leaseTickCount }, hasLeaseEnded},
			siteFaults{cutsOffShards: true, suspendsHosts: true}, siteFaults{suspendsHosts: true, stepsWallClock: true},
		},
	} {
		require.False(t, canServeDeletedFile(t, test.defense, test.tolerated), name)
		require.True(t, canServeDeletedFile(t, test.defense, test.broken), name)
	}
}
