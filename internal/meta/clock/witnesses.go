package clock

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

// If the bounds are imprecise, the clocks of the volume servers select the metadata node whose clock dates read tokens.
// They expire no file, since most of them may be wrong while most metadata nodes are right.

// witnessedTimeLifetime is how long the clocks of the witnesses are extrapolated.
const witnessedTimeLifetime = 5 * refreshInterval

// witnessedTime is the median of the witnesses' clocks at the monotonic readTime.
type witnessedTime struct{ median, readTime time.Time }

// needsWitnesses is false for bounds that are over auth.MaxClockSkew apart, which limits the error that wrong witnesses cause.
func (r *round) needsWitnesses() bool {
	return !r.bounds.IsPrecise() && r.bounds.Latest.Sub(r.bounds.Earliest) <= auth.MaxClockSkew
}

// selectTokenTime returns the reading that is nearest to witnessed, or the zero time. witnessed may be nil.
func (r *round) selectTokenTime(readings []time.Time, witnessed *witnessedTime) time.Time {
	if !r.needsWitnesses() || witnessed == nil || r.startTime.Sub(witnessed.readTime) > witnessedTimeLifetime {
		return time.Time{}
	}
	expected := witnessed.median.Add(r.startTime.Sub(witnessed.readTime))
	return r.bounds.Clamp(slices.MinFunc(readings, func(a, b time.Time) int {
		return cmp.Compare(a.Sub(expected).Abs(), b.Sub(expected).Abs())
	}))
}

// readWitnesses updates q.witnessed if a majority of the witnesses answers.
func (q *Quorum) readWitnesses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	addresses, startTime := q.ListWitnesses(), time.Now()
	readings := make([]time.Time, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			if reading, err := protocol.ReadClock.Call(ctx, q.peers.Client(address), new(protocol.Empty)); err == nil {
				readings[index] = time.Unix(0, reading.UnixNanoseconds)
			}
		})
	}
	calls.Wait()
	if readings = slices.DeleteFunc(readings, time.Time.IsZero); len(readings) > len(addresses)/2 {
		q.witnessed.Store(&witnessedTime{timebounds.FindMedian(readings), startTime})
	}
}

// ReadTokenBounds is ReadBounds for the issue and the expiry of read tokens.
func (q *Quorum) ReadTokenBounds(ctx context.Context) (Bounds, error) {
	result, err := q.joinRound(ctx)
	if result.tokenTime.IsZero() {
		return result.bounds, err
	}
	return Bounds{Earliest: result.tokenTime, Latest: result.tokenTime}, err
}
