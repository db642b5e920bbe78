package indexnode

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Each report costs an fsync at every node, so the log time follows the clocks closely only while writes arrive.
const (
	idleReportInterval = 5 * time.Second
	// maxWriteTimeLag is the age of the log time at which a write waits for new reports.
	maxWriteTimeLag = 2 * names.ReportInterval
	// refreshTimeout is the wait for the reports of a majority, after which they are requested again.
	refreshTimeout = 2 * timeouts.Ping
)

var errStaleLogTime = rpc.Errorf(rpc.Unavailable, "no majority of the index nodes has reported its clock")

// repeatedTask shares one run of a function among concurrent callers.
type repeatedTask struct {
	runs  singleflight.Group
	mutex sync.Mutex
	// successTime is the start of the last run that succeeded.
	successTime time.Time
}

func (t *repeatedTask) isOlderThan(age time.Duration) bool {
	return !t.hasSucceededSince(time.Now().Add(-age))
}

func (t *repeatedTask) hasSucceededSince(minStartTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.successTime.Before(minStartTime)
}

func (t *repeatedTask) startRun(run func() error) <-chan singleflight.Result {
	return t.runs.DoChan("", func() (any, error) {
		startTime, err := time.Now(), run()
		if err == nil {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.successTime = startTime
		}
		return nil, err
	})
}

// reportPeriodically advances the log time of an idle index.
func (r *replica) reportPeriodically(ctx context.Context) error {
	for ctx.Err() == nil {
		state, err := r.readState()
		if err != nil {
			return err
		}
		if _, err := r.reportClock(ctx, nil); err != nil {
			async.Sleep(ctx, retryInterval)
		} else {
			async.SleepUntilTick(ctx, getMaintenanceInterval(state))
		}
	}
	return nil
}

// reportClock returns once the log has a recent report of this node.
func (r *replica) reportClock(ctx context.Context, _ *rpc.Bytes) (*rpc.Bytes, error) {
	// A run in progress may have read the clock long before this call.
	for minStartTime := time.Now().Add(-names.ReportInterval / 2); !r.ownReport.hasSucceededSince(minStartTime); {
		if err := r.waitUntilConfirmed(ctx); err != nil {
			return nil, err
		}
		if outcome := <-r.ownReport.startRun(func() error { return r.commitReport(ctx) }); outcome.Err != nil {
			return nil, outcome.Err
		}
	}
	return new(rpc.Bytes), nil
}

func (r *replica) commitReport(ctx context.Context) error {
	command, err := r.createReport(ctx)
	if err != nil {
		return err
	}
	command.GetReportNode().Report.Settings = r.node.config.Settings
	if !r.hasMajority() {
		r.outageEndTime.Store(new(time.Now()))
	}
	_, err = r.commitCommand(ctx, command)
	return err
}

func (r *replica) hasMajority() bool { return !r.ownReport.isOlderThan(2 * idleReportInterval) }

// refreshLogTime returns nil once a majority has reported its clocks at most maxWriteTimeLag before the call. With an
// older log time, a write would be backdated and expire early.
func (r *replica) refreshLogTime(ctx context.Context) error {
	minStartTime := time.Now().Add(-maxWriteTimeLag)
	if r.majorityReport.isOlderThan(names.ReportInterval) {
		r.majorityReport.startRun(r.requestReports)
	}
	for !r.majorityReport.hasSucceededSince(minStartTime) {
		select {
		case <-r.majorityReport.startRun(r.requestReports):
		case <-ctx.Done():
			return errStaleLogTime
		}
	}
	return nil
}

// requestReports asks every node for a report, and waits for a majority.
func (r *replica) requestReports() error {
	addresses := r.node.listAddresses()
	successes := make(chan struct{}, len(addresses))
	for _, address := range addresses {
		indexrpc.ReportClock.Start(r.node.config.Peers.Client(address), new(rpc.Bytes), func(_ *rpc.Bytes, err error) {
			if err == nil {
				successes <- struct{}{}
			}
		})
	}
	timeout := time.After(refreshTimeout)
	for range len(addresses)/2 + 1 {
		select {
		case <-successes:
		case <-timeout:
			return context.DeadlineExceeded
		}
	}
	return nil
}
