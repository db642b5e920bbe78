package indexnode

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxClockStep is the largest step of the wall clock that needs no witness.
	maxClockStep = time.Minute
	// witnessInterval is how long a wall clock stays refuted before the witnesses are asked again.
	witnessInterval = 5 * time.Second
)

// ErrClocksUnsupported is the result of Config.HaveClocksReached if the hosts run a release that does not report its clock.
var ErrClocksUnsupported = errors.New("at least half of the volume servers that answer run a release that does not report its clock")

// clockReading has both clocks of a node. monotonic has an arbitrary origin.
type clockReading struct {
	wall      time.Time
	monotonic time.Duration
}

// clockGuard keeps a step of the wall clock out of the log time, which never decreases.
// It is not safe for concurrent use.
type clockGuard struct {
	// trusted is the last reading that was reported as it is, or zero.
	trusted clockReading
	// refutedUntil is a monotonic time.
	refutedUntil time.Duration
}

// chooseTime returns the time to report. hasReached tells whether the clocks of other hosts have reached a time.
func (g *clockGuard) chooseTime(
	ctx context.Context, now clockReading, logTime time.Time, hasReached func(context.Context, time.Time) (bool, error),
) (time.Time, error) {
	expected, canExtrapolate := logTime, !g.trusted.wall.IsZero()
	if canExtrapolate {
		expected = g.trusted.wall.Add(now.monotonic - g.trusted.monotonic)
	}
	step := now.wall.Sub(expected)
	isTrusted := step.Abs() <= maxClockStep
	if !isTrusted && now.monotonic >= g.refutedUntil {
		// The clock may have been corrected, or the host stopped or suspended. The witnesses are then not on the side that it came from.
		tolerance := auth.MaxClockSkew
		if canExtrapolate { // Of the two times, the one that is nearer to the witnesses is reported.
			tolerance = min(tolerance, step.Abs()/2)
		}
		boundary := now.wall.Add(tolerance)
		if step > 0 {
			boundary = now.wall.Add(-tolerance)
		}
		isReached, err := hasReached(ctx, boundary)
		isUnsupported := errors.Is(err, ErrClocksUnsupported) // It must not stop the index during an upgrade.
		if err != nil && !isUnsupported {
			return time.Time{}, rpc.Errorf(rpc.Unavailable, "the clocks of the index nodes have moved by %v, which needs a volume server's confirmation: %v", step, err)
		}
		if isTrusted = isUnsupported || isReached == (step > 0); !isTrusted {
			g.refutedUntil = now.monotonic + witnessInterval
		}
	}
	switch {
	case isTrusted:
		g.trusted = now
		return now.wall, nil
	case !canExtrapolate:
		return time.Time{}, rpc.Errorf(rpc.Unavailable, "the clocks of the index nodes differ by over %v from those of the volume servers", auth.MaxClockSkew)
	default:
		return expected, nil
	}
}

// createReport returns the node's next report of its clock. The calls must not overlap.
func (r *replica) createReport(ctx context.Context) (*schema.Command, error) {
	state, err := r.readState()
	if err != nil {
		return nil, err
	}
	n := r.node
	clockTime, now, err := n.readGuardedTime(ctx, state)
	if err != nil {
		n.clockProblem.Store(&err)
		return nil, err
	}
	n.clockProblem.Store(nil)
	reportTime := clockTime
	if !names.AwaitsHistoryID(state) { // The id must not follow from the restored log time.
		reportTime = n.majorityClock.slewTime(clockTime, state, now)
	}
	command := names.NewNodeReport(n.config.NodeIndex, len(n.config.Addresses), reportTime)
	if state.ClusterVersion >= uint32(version.Cluster5) {
		report := command.GetReportNode()
		report.ContinuousClockMs = n.continuousClock.readTime(clockTime, state, now).UnixMilli()
		report.StepMs = clockTime.UnixMilli() - report.ContinuousClockMs
	}
	return command, nil
}

// readGuardedTime returns the wall time of a majority, as clockGuard permits it, and when it held by the monotonic clock.
func (n *Node) readGuardedTime(ctx context.Context, state *schema.State) (clockTime, now time.Time, err error) {
	clockTime, err = n.readMajorityTime(ctx)
	now, logTime := time.Now(), time.UnixMilli(state.TimeMs)
	if state.TimeMs == 0 { // A new index has nothing to expire.
		logTime = clockTime
	}
	if hasReached := n.config.HaveClocksReached; err == nil && hasReached != nil {
		clockTime, err = n.clock.chooseTime(ctx, clockReading{clockTime, now.Sub(n.startTime)}, logTime, hasReached)
	}
	return clockTime, now, err
}
