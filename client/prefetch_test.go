package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// prefetchSimulation answers each fetch at once, with ids of volumes 0 and 1 in turn.
type prefetchSimulation struct {
	prefetcher
	now          time.Time
	fetchedCount int
}

// upload takes count ids, interval apart, and returns those that were ready.
func (s *prefetchSimulation) upload(count int, interval time.Duration) (ids []fileid.ID) {
	for range count {
		s.now = s.now.Add(interval)
		next, fetchCount := s.take(s.now)
		if next.destination != nil {
			ids = append(ids, next.id)
		}
		for range fetchCount {
			s.fetchedCount++
			id := fileid.ID{Volume: uint32(s.fetchedCount % 2), BaseKey: uint32(s.fetchedCount)}
			s.add([]target{{id: id, destination: &destination{assignedAt: s.now}}})
		}
	}
	return ids
}

func TestSteadyUploadsFindDistinctPrefetchedIDs(t *testing.T) {
	simulation := prefetchSimulation{now: time.Now()}
	simulation.upload(200, time.Millisecond)
	ids := simulation.upload(1000, time.Millisecond)
	require.Len(t, ids, 1000)
	for index := 1; index < len(ids); index++ {
		require.Equal(t, ids[index-1].BaseKey+1, ids[index].BaseKey)
	}
	require.LessOrEqual(t, len(simulation.ready), 100, "two periods of ids")
}

func TestRareUploadsAndShortBurstsPrefetchNothing(t *testing.T) {
	simulation := prefetchSimulation{now: time.Now()}
	simulation.upload(100, 20*time.Millisecond)
	for range 10 {
		simulation.upload(1, time.Second)
		simulation.upload(1000, 10*time.Microsecond)
	}
	require.Zero(t, simulation.fetchedCount)
}

func TestPrefetchedIDsExpire(t *testing.T) {
	simulation := prefetchSimulation{now: time.Now()}
	simulation.upload(200, time.Millisecond)
	require.NotEmpty(t, simulation.ready)
	require.Empty(t, simulation.upload(1, maxPrefetchedAge))
}

func TestPrefetchedIDsOfAFailedVolumeAreDiscarded(t *testing.T) {
	simulation := prefetchSimulation{now: time.Now()}
	simulation.upload(200, time.Millisecond)
	simulation.discardVolume(0)
	ids := simulation.upload(20, time.Millisecond)
	require.Len(t, ids, 20)
	for _, id := range ids {
		require.EqualValues(t, 1, id.Volume)
	}
}
