package indexnode

import (
	"context"
	"encoding/binary"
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
	// reportReuseTime is the age below which a node answers a request for a report with its last one.
	reportReuseTime = names.ReportInterval / 2
	// maxWriteTimeLag is the age of the log time at which a write waits for new reports.
	maxWriteTimeLag = 2*names.ReportInterval + reportReuseTime
	// refreshTimeout is the wait for the reports of a majority, after which they are requested again. Later answers still count.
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
	return t.getSuccessTime().Before(time.Now().Add(-age))
}

func (t *repeatedTask) getSuccessTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.successTime
}

func (t *repeatedTask) startRun(run func() error) <-chan singleflight.Result {
	return t.runs.DoChan("", func() (any, error) {
		startTime, err := time.Now(), run()
		if err == nil {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if startTime.After(t.successTime) {
				t.successTime = startTime
			}
		}
		return nil, err
	})
}

// permitNextRun lets the next startRun begin a run, although the current one has not ended.
func (t *repeatedTask) permitNextRun() { t.runs.Forget("") }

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

// reportClock returns once the log has a recent report of this node, or the one in progress. The reply is a uvarint
// with the nanoseconds by which the report's clock reading may precede this call.
func (r *replica) reportClock(ctx context.Context, _ *rpc.Bytes) (*rpc.Bytes, error) {
	callTime := time.Now()
	if r.ownReport.isOlderThan(reportReuseTime) {
		if err := r.waitUntilConfirmed(ctx); err != nil {
			return nil, err
		}
		if outcome := <-r.ownReport.startRun(func() error { return r.commitReport(ctx) }); outcome.Err != nil {
			return nil, outcome.Err
		}
	}
	return new(rpc.Bytes(binary.AppendUvarint(nil, uint64(max(0, callTime.Sub(r.ownReport.getSuccessTime())))))), nil
}

// decodeReportAge decodes a reply of reportClock. That of release 0.4.0 is empty.
func decodeReportAge(reply *rpc.Bytes) time.Duration {
	if nanoseconds, size := binary.Uvarint(*reply); size > 0 {
		return time.Duration(nanoseconds)
	}
	return reportReuseTime
}

func (r *replica) commitReport(ctx context.Context) error {
	r.node.reportMutex.Lock()
	command, err := r.createReport(ctx)
	r.node.reportMutex.Unlock()
	if err != nil {
		return err
	}
	// Behind a slow commit, the next report would be outdated before it is applied.
	defer time.AfterFunc(reportReuseTime, r.ownReport.permitNextRun).Stop()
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
	minReadTime := time.Now().Add(-maxWriteTimeLag)
	r.startReportsIfDue()
	defer time.AfterFunc(refreshTimeout, r.slowReports.Notify).Stop()
	for {
		nodeCount, changed := r.reportTimes.countReportsSince(minReadTime)
		if nodeCount > len(r.node.config.Addresses)/2 {
			return nil
		}
		select {
		case <-changed:
		case <-r.majorityReport.startRun(r.requestReports):
		case <-ctx.Done():
			return errStaleLogTime
		}
	}
}

func (r *replica) startReportsIfDue() {
	if r.majorityReport.isOlderThan(names.ReportInterval) {
		r.majorityReport.startRun(r.requestReports)
	}
}

// requestReportsAhead keeps requesting reports after a write has waited long for them. Its
// next attempt then has most of timeouts.Promised for its own commit.
func (r *replica) requestReportsAhead(ctx context.Context) error {
	for {
		select {
		case <-r.slowReports:
		case <-ctx.Done():
			return nil
		}
		for endTime := time.Now().Add(2 * timeouts.Promised); time.Now().Before(endTime) && async.Sleep(ctx, reportReuseTime); {
			r.startReportsIfDue()
		}
	}
}

// requestReports asks every node for a report, and waits for a majority.
func (r *replica) requestReports() error {
	addresses, startTime := r.node.listAddresses(), time.Now()
	successes := make(chan struct{}, len(addresses))
	for index, address := range addresses {
		indexrpc.ReportClock.Start(r.node.config.Peers.Client(address), new(rpc.Bytes), func(reply *rpc.Bytes, err error) {
			if err == nil {
				r.reportTimes.recordReport(index, startTime.Add(-decodeReportAge(reply)))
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
