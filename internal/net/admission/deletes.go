package admission

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The deletes that a node has in progress. A gateway spreads its own over the volume servers, and keeps half of minRequestLimit for other requests.
const (
	VolumeServerDeleteLimit = 128
	GatewayDeleteLimit      = minRequestLimit / 2
)

const (
	// While goroutines always wait for a thread, each other request in progress displaces
	// deletesPerRequest deletes, down to 1/minDeleteLimitDivisor of the limit.
	deletesPerRequest     = 4
	minDeleteLimitDivisor = 8
	// maxDeleteHoldTime is how long a delete counts as in progress, so that those of a failed volume cannot block the others.
	maxDeleteHoldTime = requestTimeout
	// Refusals are delayed only while the node has at most this share of its connections open.
	maxDelayingConnectionPercent = 90
)

var errTooManyDeletes = rpc.Errorf(rpc.Overloaded, "overloaded: deletes arrive faster than the node can serve them beside uploads and reads")

// DeleteLimiter bounds the deletes in progress, over HTTP and RPC. That makes a purge a closed loop: when uploads and
// reads need more of a processor or a disk, each delete takes longer, so fewer start. journal/bulk-deletes.md has the measurements.
type DeleteLimiter struct {
	requestLimiter
	controller *Controller
	// saturation, and requestLimiter.limit, need the queue's mutex.
	saturation saturationMeter
	maxLimit   int32
}

// NewDeleteLimiter returns a limiter, and registers its metrics.
func (c *Controller) NewDeleteLimiter(limit int32, metrics prometheus.Registerer) *DeleteLimiter {
	l := &DeleteLimiter{controller: c, maxLimit: limit}
	l.saturation.threadCount, l.saturation.countRunnable = c.handshakes.saturation.threadCount, c.handshakes.saturation.countRunnable
	l.queue.initialize(l, metrics, "delete", &l.queue.length)
	return l
}

func (l *DeleteLimiter) acquire(now time.Time) time.Duration {
	otherCount := l.controller.requests.runningCount.Load()
	if uploads := l.controller.uploads.Load(); uploads != nil {
		otherCount = max(otherCount, uploads.runningCount.Load())
	}
	displacedCount := int32(deletesPerRequest * float64(otherCount) * l.saturation.measure(now))
	l.limit = max(l.maxLimit-displacedCount, l.maxLimit/minDeleteLimitDivisor)
	return l.requestLimiter.acquire(now)
}

// release replaces semaphore.release, which reads the limit without the mutex.
func (l *DeleteLimiter) release() {
	l.runningCount.Add(-1)
	l.queue.dispatch()
}

// Admit waits until a delete may start, or fails with rpc.Overloaded. The caller calls release when the delete has ended.
// From the call on, the delete does not count as an HTTP request in progress.
func (l *DeleteLimiter) Admit(ctx context.Context) (release func(), err error) {
	conn, isHTTP := ctx.Value(connKey{}).(*Conn)
	if isHTTP {
		conn.releaseRequest()
		conn.nonDeleteCount.Add(-1)
	}
	refusalTime := time.Now().Add(timeouts.Request)
	if !l.queue.wait(conn, PriorityDefault) {
		// A refusal costs half as much as a delete, so only a delay slows a caller that ignores
		// Retry-After. On a connection that also has other requests, the delay would block those.
		if c := l.controller; isHTTP && conn.nonDeleteCount.Load() == 0 && 100*c.connectionCount.Load() <= maxDelayingConnectionPercent*c.maxConnectionCount {
			async.Sleep(ctx, time.Until(refusalTime))
		}
		return nil, errTooManyDeletes
	}
	holdTimer := time.AfterFunc(maxDeleteHoldTime, l.release)
	return func() {
		if holdTimer.Stop() {
			l.release()
		}
	}, nil
}
