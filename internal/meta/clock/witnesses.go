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

// witnessedTime has the bounds that hold at the monotonic readTime if the clocks of most witnesses are right.
type witnessedTime struct {
	bounds   Bounds
	readTime time.Time
}

// needsWitnesses is false for bounds that are over auth.MaxClockSkew apart, which limits the error that wrong witnesses cause.
func (r *round) needsWitnesses() bool {
	return !r.bounds.IsPrecise() && r.bounds.Latest.Sub(r.bounds.Earliest) <= auth.MaxClockSkew
}

// selectTokenTime returns the reading that is nearest to both bounds of witnessed, or the zero time. witnessed may be nil.
func (r *round) selectTokenTime(readings []time.Time, witnessed *witnessedTime) time.Time {
	if !r.needsWitnesses() || witnessed == nil || r.startTime.Sub(witnessed.readTime) > witnessedTimeLifetime {
		return time.Time{}
	}
	findNearest := func(expected time.Time) time.Time {
		return r.bounds.Clamp(slices.MinFunc(readings, func(a, b time.Time) int {
			return cmp.Compare(a.Sub(expected).Abs(), b.Sub(expected).Abs())
		}))
	}
	expected := witnessed.bounds.Add(r.startTime.Sub(witnessed.readTime))
	if selected := encloseTimes(findNearest(expected.Earliest), findNearest(expected.Latest)); selected.IsPrecise() {
		return selected.Latest
	}
	return time.Time{}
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
	majorityCount := len(addresses)/2 + 1
	if readings = slices.DeleteFunc(readings, time.Time.IsZero); len(readings) >= majorityCount {
		q.witnessed.Store(&witnessedTime{timebounds.Compute(readings, majorityCount), startTime})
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
