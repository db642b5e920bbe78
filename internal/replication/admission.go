package replication

import (
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/timeouts"
)

// Small uploads are refused once many have been in progress, and all of them slow, for
// overloadDuration. Each alone is normal: a fast server has many, a slow disk makes a few
// slow, and the backlog of one stall drains sooner than its refused uploads would be retried.
// A queue of less than overloadLatency still keeps the promised time, which a retry would not.
const (
	overloadUploadCount = 512
	overloadLatency     = timeouts.Request
	overloadDuration    = timeouts.Promised
)

var errOverloaded = rpc.Errorf(rpc.Unavailable,
	"overloaded: more than %d uploads are in progress, and they take over %v", overloadUploadCount, overloadLatency)

// admission bounds the queue of small uploads by time. The memory limit alone
// would admit more than a server can finish before their clients give up.
type admission struct {
	monitor      *delayMonitor
	runningCount atomic.Int32
	isOverloaded atomic.Bool
	// slowSince is when the current run of slow uploads began to end, or nil.
	slowSince atomic.Pointer[time.Time]
}

func (a *admission) begin() error {
	if a.isOverloaded.Load() && a.runningCount.Load() >= overloadUploadCount {
		return errOverloaded
	}
	a.runningCount.Add(1)
	return nil
}

func (a *admission) end(latency time.Duration) {
	runningCount := a.runningCount.Add(-1)
	a.monitor.recordUpload(latency, runningCount)
	// Refusals hold the count near its limit, so only a much lower one ends the run.
	if runningCount < overloadUploadCount/2 || latency <= overloadLatency {
		a.slowSince.Store(nil)
		a.isOverloaded.Store(false)
		return
	}
	if since := a.slowSince.Load(); since == nil {
		a.slowSince.Store(new(time.Now()))
	} else if time.Since(*since) >= overloadDuration {
		a.isOverloaded.Store(true)
	}
}
