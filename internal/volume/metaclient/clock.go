package metaclient

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
)

// clockLeaseLifetime is how long this server extrapolates the cluster's time with its monotonic clock.
const clockLeaseLifetime = 2 * time.Second

// ReadClock returns the time according to a majority of the metadata nodes. It needs cluster version 4.
func (s *Session) ReadClock(ctx context.Context) (timebounds.Bounds, error) {
	bounds, age, err := s.clock.Get(ctx)
	return bounds.Add(age), err
}

func (s *Session) fetchClock() (timebounds.Bounds, error) {
	ctx, cancel := context.WithTimeout(s.ctx, RequestTimeout)
	defer cancel()
	response, err := protocol.ReadClockBounds.CallAny(ctx, s.metadata.group, new(protocol.Empty))
	return timebounds.Bounds{Earliest: time.Unix(0, response.GetEarliestUnixNanoseconds()), Latest: time.Unix(0, response.GetLatestUnixNanoseconds())}, err
}
