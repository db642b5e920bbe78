// Package clock bounds the time by the clocks of a majority of the metadata nodes, so that a minority of wrong clocks expires nothing early.
package clock

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// stragglerTimeout is how long imprecise bounds wait for the remaining clocks.
const stragglerTimeout = timeouts.Ping

// Bounds is the result of a round of calls.
type Bounds = timebounds.Bounds

// computeBounds needs at least majorityCount readings, which it sorts. Any majorityCount of them include a right one.
func computeBounds(readings []time.Time, majorityCount int) Bounds {
	slices.SortFunc(readings, time.Time.Compare)
	return Bounds{Earliest: readings[len(readings)-majorityCount], Latest: readings[majorityCount-1]}
}

// Quorum reads the clocks of the metadata nodes. Concurrent callers share one round of calls.
type Quorum struct {
	peers       *rpc.Pool
	listMembers func() []string
	rounds      async.Coalescer[[]func(Bounds, error)]
}

// NewQuorum returns a Quorum, and serves the readings of readClock to the other nodes, and its bounds to the volume servers.
func NewQuorum(server *rpc.Server, peers *rpc.Pool, listMembers func() []string, readClock func() time.Time) *Quorum {
	protocol.ReadClock.HandleInline(server, func(_ *protocol.Empty, responder rpc.Responder[protocol.ClockReading]) {
		responder.Reply(&protocol.ClockReading{UnixNanoseconds: readClock().UnixNano()}, nil)
	})
	q := &Quorum{peers: peers, listMembers: listMembers}
	q.rounds.MaxInFlight = 2
	q.rounds.Process = func(callbacks *[]func(Bounds, error)) {
		bounds, err := q.runRound()
		for _, callback := range *callbacks {
			callback(bounds, err)
		}
	}
	protocol.ReadClockBounds.Handle(server, func(ctx context.Context, _ *protocol.Empty) (*protocol.ClockBounds, error) {
		bounds, err := q.ReadBounds(ctx)
		return &protocol.ClockBounds{EarliestUnixNanoseconds: bounds.Earliest.UnixNano(), LatestUnixNanoseconds: bounds.Latest.UnixNano()}, err
	})
	return q
}

// ReadBounds fails with Unavailable unless a majority answers.
func (q *Quorum) ReadBounds(ctx context.Context) (Bounds, error) {
	return async.Await(ctx, func(done func(Bounds, error)) {
		q.rounds.Join(func(callbacks *[]func(Bounds, error)) { *callbacks = append(*callbacks, done) })
	})
}

func (q *Quorum) runRound() (bounds Bounds, err error) {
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
	var readings []time.Time
	for range members {
		reading := <-results
		if reading == nil {
			continue
		}
		if readings = append(readings, time.Unix(0, reading.UnixNanoseconds)); len(readings) < majorityCount {
			continue
		}
		if bounds = computeBounds(readings, majorityCount); bounds.IsPrecise() {
			break
		}
		if len(readings) == majorityCount {
			time.AfterFunc(stragglerTimeout, cancel)
		}
	}
	if len(readings) < majorityCount {
		return bounds, rpc.Errorf(rpc.Unavailable, "only %d of %d metadata nodes reported their clocks", len(readings), len(members))
	}
	return bounds, nil
}
