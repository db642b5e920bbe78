package admission

import (
	"context"
	"slices"
	"sync"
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
	// maxWaitingDeleteCallCount leaves half of the unanswered calls of an RPC connection to uploads and reads.
	maxWaitingDeleteCallCount = 8192
)

var errTooManyDeletes = rpc.Errorf(rpc.Overloaded, "overloaded: deletes arrive faster than the node can serve them beside uploads and reads")

// DeleteLimiter bounds the deletes in progress, over HTTP and RPC. That makes a purge a closed loop: when uploads and
// reads need more of a processor or a disk, each delete takes longer, so fewer start. journal/bulk-deletes.md has the measurements.
type DeleteLimiter struct {
	requestLimiter
	controller *Controller
	// callQueue has the deletes of Go clients, and is nil at a gateway. These repeat a refused delete after a backoff, so a
	// refusal only costs a delete its position. Each therefore waits for as long as a refusal may take, oldest first.
	callQueue *queue
	// releaseCount makes the two queues take turns, and waitingCount is the number of calls of wait in progress.
	releaseCount, waitingCount atomic.Int32

	// mutex follows that of either queue. It guards getLimit, and the fields of requestLimiter that need a queue's mutex.
	mutex    sync.Mutex
	getLimit func(now time.Time) int32
	// timelyCount is the number of deletes that have ended within maxDeleteHoldTime.
	timelyCount atomic.Int32
	// hasSuccess is set by each delete that succeeds, however late.
	hasSuccess atomic.Bool
}

func (c *Controller) newDeleteLimiter(metrics prometheus.Registerer) *DeleteLimiter {
	l := &DeleteLimiter{controller: c}
	l.queue.initialize(l, metrics, "delete", &l.waitingCount)
	return l
}

func (l *DeleteLimiter) acquire(now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit = l.getLimit(now)
	return l.requestLimiter.acquire(now)
}

func (l *DeleteLimiter) acquireOverdue(queueAge time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.requestLimiter.acquireOverdue(queueAge)
}

// deleteCallResource is the resource of DeleteLimiter.callQueue.
type deleteCallResource struct{ *DeleteLimiter }

// getTimeout extends the timeout of a request once the oldest delete has reached it, unless that delete may proceed.
func (r deleteCallResource) getTimeout(bool) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.callQueue.getDelayLocked() < requestTimeout || r.admitsOverdue(time.Since(r.callQueue.startTime)) {
		return requestTimeout
	}
	return timeouts.Request
}

// release replaces semaphore.release, which reads the limit without the mutex.
func (l *DeleteLimiter) release() {
	l.runningCount.Add(-1)
	queues := [...]*queue{&l.queue, l.callQueue}
	if l.releaseCount.Add(1)%2 == 0 {
		slices.Reverse(queues[:])
	}
	for _, q := range queues {
		if q != nil {
			q.dispatch()
		}
	}
}

// wait reports whether a delete may start. conn is nil for an RPC call.
func (l *DeleteLimiter) wait(conn *Conn) bool {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	switch {
	case conn != nil || l.callQueue == nil:
		return l.queue.wait(conn, PriorityDefault)
	case l.callQueue.length.Load() >= maxWaitingDeleteCallCount:
		l.callQueue.refusals.Inc()
		return false
	}
	return l.callQueue.wait(nil, PriorityDefault)
}

// Admit waits until a delete may start, or fails with rpc.Overloaded. The caller calls release with the result of the delete.
// From the call on, the delete does not count as an HTTP request in progress.
func (l *DeleteLimiter) Admit(ctx context.Context) (release func(error), err error) {
	conn, isHTTP := ctx.Value(connKey{}).(*Conn)
	if isHTTP {
		conn.releaseRequest()
		conn.nonDeleteCount.Add(-1)
	}
	refusalTime := time.Now().Add(timeouts.Request)
	if !l.wait(conn) {
		// A refusal costs half as much as a delete, so only a delay slows a caller that ignores
		// Retry-After. On a connection that also has other requests, the delay would block those.
		if c := l.controller; isHTTP && conn.nonDeleteCount.Load() == 0 && 100*c.connectionCount.Load() <= maxDelayingConnectionPercent*c.maxConnectionCount {
			async.Sleep(ctx, time.Until(refusalTime))
		}
		return nil, errTooManyDeletes
	}
	holdTimer := time.AfterFunc(maxDeleteHoldTime, l.release)
	return func(err error) {
		if err == nil {
			l.hasSuccess.Store(true)
		}
		if holdTimer.Stop() {
			l.timelyCount.Add(1)
			l.release()
		}
	}, nil
}
