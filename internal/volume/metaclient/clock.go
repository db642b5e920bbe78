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
	response, age, err := s.clock.Get(ctx)
	return decodeBounds(response).Add(age), err
}

// ReadTokenClock is ReadClock for the expiry of a read token.
func (s *Session) ReadTokenClock(ctx context.Context) (timebounds.Bounds, error) {
	response, age, err := s.clock.Get(ctx)
	bounds := decodeBounds(response)
	if nanoseconds := response.GetTokenUnixNanoseconds(); nanoseconds != 0 {
		bounds = timebounds.Bounds{Earliest: time.Unix(0, nanoseconds), Latest: time.Unix(0, nanoseconds)}
	}
	return bounds.Add(age), err
}

func decodeBounds(response *protocol.ClockBounds) timebounds.Bounds {
	return timebounds.Bounds{Earliest: time.Unix(0, response.GetEarliestUnixNanoseconds()), Latest: time.Unix(0, response.GetLatestUnixNanoseconds())}
}

func (s *Session) fetchClock() (*protocol.ClockBounds, error) {
	ctx, cancel := context.WithTimeout(s.ctx, RequestTimeout)
	defer cancel()
	return protocol.ReadClockBounds.CallAny(ctx, s.metadata.group, new(protocol.Empty))
}
