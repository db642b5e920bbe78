package indexnode

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// absenceIntervalCount is the number of maintenance intervals without a report after which a node gets no work.
	absenceIntervalCount = 3
)

func (r *replica) readState() (*schema.State, error) {
	return pebblestore.Read(r.store, func(reader names.Reader) (*schema.State, error) { return names.ReadState(reader) })
}

// getMaintenanceInterval returns the period of reports and background work. Short settings shorten it.
func getMaintenanceInterval(state *schema.State) time.Duration {
	settings := state.Settings
	shortestMs := min(settings.LeaseDurationMs, settings.GarbageDelayMs, settings.PartRetentionMs, settings.ResumableExpiryMs, settings.LifecycleDayMs)
	return min(max(time.Duration(shortestMs)*time.Millisecond/names.LifecyclePassesPerDay, names.ReportInterval), idleReportInterval)
}

// workShare divides background work among the nodes that report. All such work may be repeated, so
// nodes that disagree about the shares lose only time.
type workShare struct{ rank, nodeCount int }

// computeWorkShare measures the age of each report against the node's own, so that a node that reports always has
// a share. The log time may be far from all reports, since it does not follow a backward correction of the clocks.
func computeWorkShare(state *schema.State, nodeIndex int) workShare {
	if nodeIndex >= len(state.Nodes) {
		return workShare{rank: -1}
	}
	var present []int
	ownClockMs, maxAge := state.Nodes[nodeIndex].ClockMs, absenceIntervalCount*getMaintenanceInterval(state)
	for index, report := range state.Nodes {
		if age := time.Duration(ownClockMs-report.ClockMs) * time.Millisecond; report.ClockMs > 0 && age.Abs() <= maxAge {
			present = append(present, index)
		}
	}
	return workShare{slices.Index(present, nodeIndex), len(present)}
}

func (s workShare) includes(number uint64) bool {
	return s.rank >= 0 && number%uint64(s.nodeCount) == uint64(s.rank)
}

// repeatStep calls step in each maintenance interval. An error of step stops the replica.
func (r *replica) repeatStep(ctx context.Context, step func(context.Context, *schema.State) error) error {
	for interval := time.Second; async.SleepUntilTick(ctx, interval); {
		state, err := r.readState()
		if err != nil {
			return err
		}
		interval = getMaintenanceInterval(state)
		if err := step(ctx, state); err != nil {
			return err
		}
	}
	return nil
}

// repeatMaintenance is repeatStep for a step that needs a majority and a confirmed log.
func (r *replica) repeatMaintenance(ctx context.Context, step func(context.Context, *schema.State) error) error {
	return r.repeatStep(ctx, func(ctx context.Context, state *schema.State) error {
		if !r.hasMajority() || !r.isConfirmed() {
			return nil
		}
		return step(ctx, state)
	})
}

// collectExpired proposes the collection of expired leases and uploads.
func (r *replica) collectExpired(ctx context.Context, state *schema.State) error {
	// The log time jumps at the end of an outage, during which no gateway could renew its lease.
	if time.Since(*r.outageEndTime.Load()).Milliseconds() < state.Settings.LeaseDurationMs/2 || !computeWorkShare(state, r.node.config.NodeIndex).includes(0) {
		return nil
	}
	for {
		commands, err := pebblestore.Read(r.store, names.PlanCollection)
		if len(commands) == 0 || !r.commitMaintenance(ctx, commands...) {
			return err
		}
	}
}

// applyLifecycleRules scans the buckets that have rules, in the periods that fall to this node.
func (r *replica) applyLifecycleRules(ctx context.Context) error {
	var (
		lastPeriod int64
		cursor     []byte
	)
	return r.repeatMaintenance(ctx, func(ctx context.Context, state *schema.State) error {
		if cursor == nil {
			period := state.TimeMs * names.LifecyclePassesPerDay / state.Settings.LifecycleDayMs
			if period == lastPeriod || !computeWorkShare(state, r.node.config.NodeIndex).includes(uint64(period)) {
				return nil
			}
			lastPeriod = period
		}
		for {
			startTime := time.Now()
			var nextCursor []byte
			commands, err := pebblestore.Read(r.store, func(reader names.Reader) (commands []*schema.Command, err error) {
				commands, nextCursor, err = names.PlanLifecycle(reader, cursor)
				return commands, err
			})
			if err != nil || !r.commitMaintenance(ctx, commands...) {
				return err
			}
			// The scan takes at most half of a core.
			if cursor = nextCursor; cursor == nil || !async.Sleep(ctx, time.Since(startTime)) {
				return nil
			}
		}
	})
}

// commitMaintenance reports whether it has committed all commands. It only logs a failure, since the next interval repeats the work.
func (r *replica) commitMaintenance(ctx context.Context, commands ...*schema.Command) bool {
	for _, command := range commands {
		r.node.config.Audit.RecordSystemEvents(r.describeExpiries(command)...)
		if _, err := r.commitCommand(ctx, command); err != nil {
			r.node.config.Logger.Debug("a maintenance command of the index failed", "error", err)
			return false
		}
	}
	return true
}
