package read

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// sourceLatencyLifetime is the time after which a source that was passed over is tried again.
	sourceLatencyLifetime = 30 * time.Second
	// sourceLatencyMargin is about a seek. A change of source inside a file reads a part of it on two disks.
	sourceLatencyMargin = 10 * time.Millisecond
)

// sourceLatencies has the recent latency of each server as the source of repairs.
type sourceLatencies struct {
	mutex     sync.Mutex
	byAddress map[string]sourceLatency
}

type sourceLatency struct {
	average    time.Duration
	recordedAt time.Time
}

// getLocked returns 0 for a source without a recent call, so that it is tried.
func (s *sourceLatencies) getLocked(source *rpc.Client) time.Duration {
	if latency := s.byAddress[source.Address()]; time.Since(latency.recordedAt) < sourceLatencyLifetime {
		return latency.average
	}
	return 0
}

// recordCall adds a call that went to source first, and began at startTime.
func (s *sourceLatencies) recordCall(source *rpc.Client, startTime time.Time) {
	latency := time.Since(startTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byAddress == nil {
		s.byAddress = map[string]sourceLatency{}
	}
	s.byAddress[source.Address()] = sourceLatency{(7*cmp.Or(s.getLocked(source), latency) + latency) / 8, time.Now()}
}

// promoteFastest swaps the first of sources, which must not be empty, with the fastest if that takes under half of its time.
func (s *sourceLatencies) promoteFastest(sources []*rpc.Client) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fastest := slices.MinFunc(sources, func(left, right *rpc.Client) int { return cmp.Compare(s.getLocked(left), s.getLocked(right)) })
	if s.getLocked(sources[0]) > 2*s.getLocked(fastest)+sourceLatencyMargin {
		index := slices.Index(sources, fastest)
		sources[0], sources[index] = fastest, sources[0]
	}
}
