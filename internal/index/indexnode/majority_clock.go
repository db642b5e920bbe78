package indexnode

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A node reports the time of a majority of the clocks, and not its own. So a report that stays in the log is not
// ahead, and any majority of reports advances the log time. If the clocks that answer leave a range, the time
// continues within it by the monotonic clock.

const (
	// clockStragglerTimeout is how long imprecise bounds wait for the remaining clocks. Two rounds fit into refreshTimeout.
	clockStragglerTimeout = timeouts.Ping / 2
	// slewDivisor sets the rate at which a log time that is ahead approaches the clocks: by a tenth of the elapsed time.
	slewDivisor = 10
)

// timeSample is a wall time, and when it held by the monotonic clock.
type timeSample struct{ wallTime, sampleTime time.Time }

func (s *timeSample) extrapolate(now time.Time) time.Time {
	return s.wallTime.Add(now.Sub(s.sampleTime))
}

// majorityClock is the state of readMajorityTime and slewTime, whose calls must not overlap.
type majorityClock struct {
	// lastReading and lastReport are nil before the first one. A median of imprecise clocks is no reading.
	lastReading atomic.Pointer[timeSample]
	lastReport  *timeSample
	// nextWitnessTime is when chooseWitnessedTime may ask witnesses of an earlier release again, by the monotonic clock.
	nextWitnessTime time.Time
}

func (n *Node) serveClockReading(context.Context, *rpc.Bytes) (*indexrpc.ClockReading, error) {
	reading := &indexrpc.ClockReading{WallUnixNanoseconds: n.config.ReadWallClock().UnixNano()}
	if last := n.majorityClock.lastReading.Load(); last != nil {
		reading.ExtrapolatedUnixNanoseconds = last.extrapolate(time.Now()).UnixNano()
	}
	return reading, nil
}

// clockRound has the answers of one round of calls, each converted to the start of the round.
type clockRound struct {
	majorityCount int
	// A node has read its clock between the start and its answer, which gives a lower and an upper bound.
	minWallTimes, maxWallTimes []time.Time
	extrapolatedTimes          []time.Time
	// earlierReleaseCount counts the nodes that lack indexrpc.ReadClock.
	earlierReleaseCount int
}

func (c *clockRound) addReading(reading *indexrpc.ClockReading, latency time.Duration) {
	wallTime := time.Unix(0, reading.WallUnixNanoseconds)
	c.minWallTimes, c.maxWallTimes = append(c.minWallTimes, wallTime.Add(-latency)), append(c.maxWallTimes, wallTime)
	if reading.ExtrapolatedUnixNanoseconds != 0 {
		c.extrapolatedTimes = append(c.extrapolatedTimes, time.Unix(0, reading.ExtrapolatedUnixNanoseconds).Add(-latency))
	}
}

func (c *clockRound) hasMajority() bool { return len(c.minWallTimes) >= c.majorityCount }

func (c *clockRound) computeBounds() timebounds.Bounds {
	return timebounds.Bounds{
		Earliest: timebounds.Compute(c.minWallTimes, c.majorityCount).Earliest,
		Latest:   timebounds.Compute(c.maxWallTimes, c.majorityCount).Latest,
	}
}

// chooseTime returns the time at startTime, the start of the round. last is the node's previous result, or nil.
// With isEstimate, the time is only the median of clocks that disagree.
func (c *clockRound) chooseTime(last *timeSample, startTime time.Time) (wallTime time.Time, isEstimate bool, err error) {
	if !c.hasMajority() {
		return time.Time{}, false, rpc.Errorf(rpc.Unavailable, "only %d index nodes reported their clocks, expected %d", len(c.minWallTimes), c.majorityCount)
	}
	bounds := c.computeBounds()
	spread := bounds.Latest.Sub(bounds.Earliest)
	switch {
	case last != nil && !bounds.IsPrecise():
		return bounds.Clamp(last.extrapolate(startTime)), false, nil
	case len(c.extrapolatedTimes) > 0 && !bounds.IsPrecise():
		return bounds.Clamp(timebounds.FindMedian(c.extrapolatedTimes)), false, nil
	case spread > auth.MaxClockSkew:
		return time.Time{}, false, rpc.Errorf(rpc.Unavailable,
			"the clocks of the %d index nodes that answer differ by %v; correct them, or start another node", len(c.minWallTimes), spread.Round(time.Second))
	}
	return bounds.Clamp(timebounds.FindMedian(c.minWallTimes)), !bounds.IsPrecise(), nil
}

// chooseWitnessedTime returns the reading of round that is nearest to the clocks of the witnesses.
// It fails with ErrClocksUnsupported if those cannot report their clocks, and with another error if none answers.
func (n *Node) chooseWitnessedTime(ctx context.Context, round *clockRound, startTime time.Time) (wallTime time.Time, _ error) {
	if n.config.HaveClocksReached == nil || startTime.Before(n.majorityClock.nextWitnessTime) {
		return time.Time{}, ErrClocksUnsupported
	}
	bounds := round.computeBounds()
	wallTime = bounds.Earliest
	for _, reading := range slices.SortedFunc(slices.Values(round.minWallTimes), time.Time.Compare) {
		next := timebounds.Bounds{Earliest: wallTime, Latest: bounds.Clamp(reading)}
		if next.IsPrecise() {
			continue
		}
		midpoint := timeSample{wallTime.Add(next.Latest.Sub(wallTime) / 2), startTime}
		isReached, err := n.config.HaveClocksReached(ctx, midpoint.extrapolate(time.Now()))
		if errors.Is(err, ErrClocksUnsupported) {
			n.majorityClock.nextWitnessTime = startTime.Add(witnessInterval)
		}
		if !isReached || err != nil {
			return wallTime, err
		}
		wallTime = next.Latest
	}
	return wallTime, nil
}

// readMajorityTime fails unless a majority of the nodes answers, and their clocks, an earlier reading or the witnesses decide the time.
func (n *Node) readMajorityTime(ctx context.Context) (time.Time, error) {
	startTime := time.Now()
	round := n.runClockRound(ctx, startTime)
	if !round.hasMajority() && round.earlierReleaseCount > 0 { // During an upgrade, the node reports its own clock, as such a peer does.
		return n.config.ReadWallClock().Round(0), nil
	}
	wallTime, isEstimate, err := round.chooseTime(n.majorityClock.lastReading.Load(), startTime)
	if err != nil {
		return time.Time{}, err
	}
	sample := &timeSample{wallTime, startTime}
	if !isEstimate {
		n.majorityClock.lastReading.Store(sample)
	} else if witnessed, err := n.chooseWitnessedTime(ctx, round, startTime); err == nil {
		sample.wallTime = witnessed
		n.majorityClock.lastReading.Store(sample)
	} else if !errors.Is(err, ErrClocksUnsupported) { // The log time never decreases, so no estimate enters it.
		return time.Time{}, rpc.Errorf(rpc.Unavailable, "the clocks of the index nodes that answer disagree, which needs a volume server's clock: %v", err)
	}
	return sample.extrapolate(time.Now()), nil
}

func (n *Node) runClockRound(ctx context.Context, startTime time.Time) *clockRound {
	type answer struct {
		reading *indexrpc.ClockReading
		err     error
	}
	addresses := n.listAddresses()
	round, answers := &clockRound{majorityCount: len(addresses)/2 + 1}, make(chan answer, len(addresses))
	for index, address := range addresses {
		if index == n.config.NodeIndex {
			reading, err := n.serveClockReading(ctx, nil)
			answers <- answer{reading, err}
			continue
		}
		indexrpc.ReadClock.Start(n.config.Peers.Client(address), new(rpc.Bytes), func(reading *indexrpc.ClockReading, err error) {
			answers <- answer{reading, err}
		})
	}
	timer := time.NewTimer(timeouts.Request)
	defer timer.Stop()
	for range addresses {
		select {
		case result := <-answers:
			if result.err == nil {
				round.addReading(result.reading, time.Since(startTime))
			} else if rpc.CodeOf(result.err) == rpc.Unimplemented {
				round.earlierReleaseCount++
			} else {
				continue
			}
		case <-timer.C:
			return round
		case <-ctx.Done():
			return round
		}
		if round.hasMajority() && round.computeBounds().IsPrecise() {
			break
		}
		if len(round.minWallTimes)+round.earlierReleaseCount == round.majorityCount {
			timer.Reset(clockStragglerTimeout)
		}
	}
	return round
}

// slewTime returns the time to report if the clocks show clockTime at now. After a backward correction, it continues
// from the log time at a lower rate, so that later writes still get later times.
func (c *majorityClock) slewTime(clockTime time.Time, state *schema.State, now time.Time) time.Time {
	slewed := time.UnixMilli(state.TimeMs)
	if last := c.lastReport; last != nil {
		continued := last.extrapolate(now).Add(-now.Sub(last.sampleTime) / slewDivisor)
		// A report that is far ahead of the log time was that of a minority.
		if lead := continued.Sub(slewed); lead > 0 && lead <= auth.MaxClockSkew {
			slewed = continued
		}
	}
	// Without an expiry clock, a log time that continues ahead of the clocks expires objects early.
	if lead := slewed.Sub(clockTime); lead < 0 || lead > auth.MaxClockSkew && state.ExpiryClock == nil {
		slewed = clockTime
	}
	c.lastReport = &timeSample{slewed, now}
	return slewed
}
