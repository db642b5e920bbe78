package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// delayWindow is the period whose lowest latency is the queueing delay, as in CoDel.
	delayWindow = 25 * time.Millisecond
	// minQueuedUploadCount distinguishes a queue from a few uploads to a slow disk.
	minQueuedUploadCount   = 32
	uploadShareSampleCount = 256
	// Fewer uploads do not shorten a slow fsync, for which an upload waits twice under load, or a
	// slow link. Only the latency beyond twice that without a queue, plus storeAllowance, is delay.
	storeAllowance = 120 * time.Millisecond
	// A delay below minReportedDelay is not reported.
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
// it by time. The memory limit alone would admit more than can finish before their clients time out.
type UploadLimiter struct {
	Photos PhotoLimiter

	controller   *Controller
	reportDelay  func(time.Duration)
	refusals     prometheus.Counter
	runningCount atomic.Int32
	isOverloaded atomic.Bool

	mutex  sync.Mutex
	window uploadWindow
	// uploadShare is the fraction of uploads among the last uploadShareSampleCount requests, roughly.
	uploadShare float64
	// baseLatency is that of the last window without a queue.
	baseLatency               time.Duration
	storeDelay, reportedDelay time.Duration
	slowRun                   slowRun
}

// uploadWindow describes the uploads that end in one delayWindow.
type uploadWindow struct {
	endTime                      time.Time
	uploadCount, maxRunningCount int32
	minLatency                   time.Duration
}

// NewUploadLimiter returns a limiter that passes the delay to AssignLimiter.RecordDelay through
// reportDelay, which must not block.
func (c *Controller) NewUploadLimiter(metrics prometheus.Registerer, reportDelay func(time.Duration)) *UploadLimiter {
	l := &UploadLimiter{controller: c, reportDelay: reportDelay, refusals: newRefusalCounter(metrics, "upload")}
	l.Photos.refusals = l.refusals
	c.uploads.Store(l)
	return l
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
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isOverloaded.Store(l.slowRun.record(latency > overloadDelay, now))

	w := &l.window
	if w.uploadCount == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	w.uploadCount, w.maxRunningCount = w.uploadCount+1, max(w.maxRunningCount, runningCount)
	l.advanceWindowLocked(now)
}

// advanceWindow is called for each new connection, because a server may be too busy to end any upload.
func (l *UploadLimiter) advanceWindow() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceWindowLocked(time.Now())
}

func (l *UploadLimiter) advanceWindowLocked(now time.Time) {
	if now.Before(l.window.endTime) {
		return
	}
	ended := l.window
	l.window = uploadWindow{endTime: now.Add(delayWindow)}
	hasQueue := max(ended.maxRunningCount, l.runningCount.Load()) >= minQueuedUploadCount
	if ended.uploadCount > 0 {
		if !hasQueue {
			l.baseLatency = ended.minLatency
		}
		l.storeDelay = max(0, ended.minLatency-2*l.baseLatency-storeAllowance)
	} else if !hasQueue {
		l.storeDelay = 0
	}
	requestCount := max(l.controller.requests.startedCount.Swap(0), ended.uploadCount)
	if requestCount > 0 {
		weight := float64(requestCount) / float64(requestCount+uploadShareSampleCount)
		l.uploadShare += weight * (float64(ended.uploadCount)/float64(requestCount) - l.uploadShare)
	}
	// Fewer assigns cannot shorten a queue of reads, so the wait before a request counts by the share of uploads.
	delay := l.storeDelay + time.Duration(float64(l.controller.takeArrivalDelay(requestCount))*min(1, 2*l.uploadShare))
	if max(delay, l.reportedDelay) >= minReportedDelay {
		l.reportDelay(delay)
	}
	l.reportedDelay = delay
}
