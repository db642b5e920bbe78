package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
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
	// getLimit runs under the queue's mutex, which requestLimiter.limit needs too.
	getLimit func(now time.Time) int32
	// timelyCount is the number of deletes that have ended within maxDeleteHoldTime.
	timelyCount atomic.Int32
}

func (c *Controller) newDeleteLimiter(metrics prometheus.Registerer) *DeleteLimiter {
	l := &DeleteLimiter{controller: c}
	l.queue.initialize(l, metrics, "delete", &l.queue.length)
	return l
}

func (l *DeleteLimiter) acquire(now time.Time) time.Duration {
	l.limit = l.getLimit(now)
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
			l.timelyCount.Add(1)
			l.release()
		}
	}, nil
}
