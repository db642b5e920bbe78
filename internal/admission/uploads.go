package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/timeouts"
)

const (
	// delayWindow is the period whose lowest latency is the queueing delay, as in CoDel.
	delayWindow = 25 * time.Millisecond
	// minQueuedUploadCount tells a queue from a few uploads to a slow disk.
	minQueuedUploadCount = 32
	// minReportedDelay keeps a server without a queue silent.
	minReportedDelay = 10 * time.Millisecond

	// Uploads beyond overloadUploadCount are refused once the delay has exceeded overloadDelay for
	// overloadDuration. A shorter queue still keeps the promised time, and the backlog of one stall
	// drains sooner than its refused uploads would be retried.
	overloadUploadCount = 512
	overloadDelay       = timeouts.Request
	overloadDuration    = timeouts.Promised
)

var errTooManyUploads = rpc.Errorf(rpc.Overloaded,
	"overloaded: more than %d uploads are in progress, and they take over %v", overloadUploadCount, overloadDelay)

// UploadLimiter measures the queue of small uploads at a volume server, over HTTP and RPC, and bounds
// it by time. The memory limit alone would admit more than can finish before their clients give up.
type UploadLimiter struct {
	requests     *requestLimiter
	reportDelay  func(time.Duration)
	refusals     prometheus.Counter
	runningCount atomic.Int32
	isOverloaded atomic.Bool

	mutex         sync.Mutex
	windowEnd     time.Time
	minLatency    time.Duration
	reportedDelay time.Duration
	// slowSince is when the current run of uploads over overloadDelay began to end, or zero.
	slowSince time.Time
}

// NewUploadLimiter returns a limiter that passes the delay to AssignLimiter.RecordDelay through
// reportDelay, which must not block.
func (c *Controller) NewUploadLimiter(metrics prometheus.Registerer, reportDelay func(time.Duration)) *UploadLimiter {
	return &UploadLimiter{requests: c.requests, reportDelay: reportDelay, refusals: newRefusalCounter(metrics, "upload")}
}

// Begin admits an upload, or fails with rpc.Overloaded. It does not block.
func (l *UploadLimiter) Begin() error {
	if l.isOverloaded.Load() && l.runningCount.Load() >= overloadUploadCount {
		l.refusals.Inc()
		return errTooManyUploads
	}
	l.runningCount.Add(1)
	return nil
}

// End follows a successful Begin. latency is the time that the replicas took to store the content. It
// excludes the commit, because refusing assigns adds work for the metadata nodes.
func (l *UploadLimiter) End(latency time.Duration) {
	runningCount := l.runningCount.Add(-1)
	if runningCount < minQueuedUploadCount {
		latency = 0
	}
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if latency <= overloadDelay {
		l.slowSince = time.Time{}
	} else if l.slowSince.IsZero() {
		l.slowSince = now
	}
	l.isOverloaded.Store(!l.slowSince.IsZero() && now.Sub(l.slowSince) >= overloadDuration)

	l.minLatency = min(l.minLatency, latency)
	if now.Before(l.windowEnd) {
		return
	}
	// Uploads answer only for their share of the requests' queue, so that an excess of reads cannot starve them.
	requestCount := max(1, runningCount, l.requests.runningCount.Load())
	delay := l.minLatency + l.requests.queue.getDelay()*time.Duration(runningCount)/time.Duration(requestCount)
	if max(delay, l.reportedDelay) >= minReportedDelay {
		l.reportDelay(delay)
	}
	l.windowEnd, l.minLatency, l.reportedDelay = now.Add(delayWindow), latency, delay
}
