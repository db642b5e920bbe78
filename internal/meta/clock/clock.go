// Package clock bounds the time by the clocks of a majority of the metadata nodes, so that a minority of wrong clocks expires nothing early.
package clock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// stragglerTimeout is how long imprecise bounds wait for the remaining clocks.
	stragglerTimeout = timeouts.Ping
	// refreshInterval is the period of the rounds that no caller has requested.
	refreshInterval = time.Second
)

// Bounds is the result of a round of calls.
type Bounds = timebounds.Bounds

// Quorum reads the clocks of the metadata nodes. Concurrent callers share one round of calls.
type Quorum struct {
	// ListWitnesses, unless nil, returns the addresses of the volume servers. It must be set before Run.
	ListWitnesses func() []string
	witnessed     atomic.Pointer[witnessedTime]

	peers       *rpc.Pool
	listMembers func() []string
	rounds      async.Coalescer[[]func(round, error)]
	// lastRound is the last round with a majority, and lastPreciseRound the last one in which a majority agreed. Either may be nil.
	lastRound, lastPreciseRound atomic.Pointer[round]
}

// round is the result of the calls between startTime and endTime, which are monotonic.
type round struct {
	bounds             Bounds
	median             time.Time
	startTime, endTime time.Time
	// tokenTime is the result of selectTokenTime.
	tokenTime time.Time
}

// extrapolate returns the bounds at now, by the monotonic clock.
func (r *round) extrapolate(now time.Time) Bounds {
	return Bounds{Earliest: r.bounds.Earliest.Add(now.Sub(r.endTime)), Latest: r.bounds.Latest.Add(now.Sub(r.startTime))}
}

func encodeBounds(bounds Bounds) *protocol.ClockBounds {
	return &protocol.ClockBounds{EarliestUnixNanoseconds: bounds.Earliest.UnixNano(), LatestUnixNanoseconds: bounds.Latest.UnixNano()}
}

// narrowBounds excludes the times that both the median and an earlier precise round refute. So one wrong clock
// among those of a bare majority changes nothing. precise is advanced by the monotonic clock.
func (r *round) narrowBounds(precise *round) {
	continued := precise.extrapolate(r.startTime)
	r.bounds = encloseTimes(r.bounds.Clamp(continued.Earliest), r.bounds.Clamp(continued.Latest), r.median)
}

func encloseTimes(times ...time.Time) Bounds {
	return Bounds{Earliest: slices.MinFunc(times, time.Time.Compare), Latest: slices.MaxFunc(times, time.Time.Compare)}
}

// NewQuorum returns a Quorum, and serves the readings of readClock to the other nodes, and its bounds to the volume servers.
func NewQuorum(server *rpc.Server, peers *rpc.Pool, listMembers func() []string, readClock func() time.Time) *Quorum {
	q := &Quorum{peers: peers, listMembers: listMembers}
	protocol.ReadClock.HandleInline(server, func(_ *protocol.Empty, responder rpc.Responder[protocol.ClockReading]) {
		reading := &protocol.ClockReading{UnixNanoseconds: readClock().UnixNano()}
		if precise := q.lastPreciseRound.Load(); precise != nil {
			reading.AgreedTime = encodeBounds(precise.extrapolate(time.Now()))
		}
		responder.Reply(reading, nil)
	})
	q.rounds.MaxInFlight = 2
	q.rounds.Process = func(callbacks *[]func(round, error)) {
		result, err := q.runRound()
		for _, callback := range *callbacks {
			callback(result, err)
		}
	}
	protocol.ReadClockBounds.Handle(server, func(ctx context.Context, _ *protocol.Empty) (*protocol.ClockBounds, error) {
		result, err := q.joinRound(ctx)
		response := encodeBounds(result.bounds)
		if !result.tokenTime.IsZero() {
			response.TokenUnixNanoseconds = result.tokenTime.UnixNano()
		}
		return response, err
	})
	return q
}

// ReadBounds fails with Unavailable unless a majority answers.
func (q *Quorum) ReadBounds(ctx context.Context) (Bounds, error) {
	result, err := q.joinRound(ctx)
	return result.bounds, err
}

func (q *Quorum) joinRound(ctx context.Context) (round, error) {
	return async.Await(ctx, func(done func(round, error)) {
		q.rounds.Join(func(callbacks *[]func(round, error)) { *callbacks = append(*callbacks, done) })
	})
}

// Run repeats rounds until ctx ends, so that a later fault finds a precise one.
func (q *Quorum) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		result, err := q.joinRound(ctx)
		if result.needsWitnesses() && q.ListWitnesses != nil {
			q.readWitnesses(ctx)
		}
		if err != nil && q.lastRound.Load() == nil {
			async.Sleep(ctx, timeouts.Ping)
		} else {
			async.SleepUntilTick(ctx, refreshInterval)
		}
	}
	return nil
}

// EstimateTime returns the median of the last round, advanced by the monotonic clock, or the node's own time before
// the first round. It does no I/O, and is for times that allow for clock skew.
func (q *Quorum) EstimateTime() time.Time {
	if last := q.lastRound.Load(); last != nil {
		return last.median.Add(time.Since(last.endTime))
	}
	return time.Now()
}

func (q *Quorum) runRound() (round, error) {
	startTime := time.Now()
	readings, agreedTimes, majorityCount, err := q.readClocks()
	if err != nil {
		return round{}, err
	}
	result := &round{bounds: timebounds.Compute(readings, majorityCount), median: timebounds.FindMedian(readings), startTime: startTime, endTime: time.Now()}
	if len(agreedTimes) > 0 { // A node that has restarted continues the time of its peers.
		q.lastPreciseRound.CompareAndSwap(nil, &round{bounds: encloseTimes(agreedTimes...), startTime: startTime, endTime: result.endTime})
	}
	if result.bounds.IsPrecise() {
		q.lastPreciseRound.Store(result)
	} else {
		if precise := q.lastPreciseRound.Load(); precise != nil {
			result.narrowBounds(precise)
		}
		result.tokenTime = result.selectTokenTime(readings, q.witnessed.Load())
	}
	q.lastRound.Store(result)
	return *result, nil
}

// readClocks returns at least majorityCount readings. agreedTimes has both bounds of each protocol.ClockReading.AgreedTime.
func (q *Quorum) readClocks() (readings, agreedTimes []time.Time, majorityCount int, err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), timeouts.Request)
	defer cancel()
	members := q.listMembers()
	majorityCount, results := len(members)/2+1, make(chan *protocol.ClockReading, len(members))
	for _, address := range members {
		calls.Go(func() {
			reading, _ := protocol.ReadClock.Call(ctx, q.peers.Client(address), new(protocol.Empty)) // A failure is a missing reading.
			results <- reading
		})
	}
	for range members {
		reading := <-results
		if reading == nil {
			continue
		}
		if agreed := reading.AgreedTime; agreed != nil {
			agreedTimes = append(agreedTimes, time.Unix(0, agreed.EarliestUnixNanoseconds), time.Unix(0, agreed.LatestUnixNanoseconds))
		}
		if readings = append(readings, time.Unix(0, reading.UnixNanoseconds)); len(readings) < majorityCount {
			continue
		}
		if timebounds.Compute(readings, majorityCount).IsPrecise() {
			break
		}
		if len(readings) == majorityCount {
			time.AfterFunc(stragglerTimeout, cancel)
		}
	}
	if len(readings) < majorityCount {
		return nil, nil, 0, rpc.Errorf(rpc.Unavailable, "only %d of %d metadata nodes reported their clocks", len(readings), len(members))
	}
	return readings, agreedTimes, majorityCount, nil
}
