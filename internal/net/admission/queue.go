package admission

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// congestionLossCount is the number of waiters that must time out or disconnect before a queue
	// is congested. That ends once no caller has had to wait for congestionLifetime.
	congestionLossCount = 16
	congestionLifetime  = time.Second
	// minDisconnectCheckAge spares short waits a system call.
	minDisconnectCheckAge = 10 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// Priority orders the waiters of a queue.
type Priority int

// The priorities, highest first.
const (
	// PriorityCritical is for peers, health checks and metrics. No limit applies to such a request.
	PriorityCritical Priority = iota
	PriorityHigh
	PriorityDefault
	priorityCount
)

// resource is what the waiters of a queue need. Its methods run under the queue's mutex.
type resource interface {
	// acquire takes one unit and returns 0, or returns the time until another attempt may succeed.
	acquire(now time.Time) time.Duration
	// getTimeout returns the longest wait.
	getTimeout(isCongested bool) time.Duration
	// acquireOverdue reports whether a waiter that has timed out takes a unit beyond the limit.
	// queueAge is the time since queue.startTime.
	acquireOverdue(queueAge time.Duration) bool
}

// queue holds the callers that wait for a resource. It serves the oldest first, so a burst or a
// closed loop is only delayed. While it is congested, it serves the newest
// first: the oldest are about to time out, and work on them would be lost.
type queue struct {
	resource resource
	refusals prometheus.Counter
	// lifoDelay, unless 0, is the wait from which the newest is served first even without congestion.
	lifoDelay time.Duration
	// isAlwaysFIFO keeps the queue from becoming congested.
	isAlwaysFIFO bool
	length       atomic.Int32

	mutex sync.Mutex
	// waiters has lists of *waiter, oldest first.
	waiters [priorityCount]list.List
	// startTime and arrivalTime are those of the first and the latest waiter since the last pause of congestionLifetime.
	startTime, arrivalTime time.Time
	lossCount              int
	timer                  *time.Timer
	// timerExpiry is in the past while the timer is not running.
	timerExpiry time.Time
}

type waiter struct {
	conn        *Conn
	arrivalTime time.Time
	// isChecked is set once conn has been checked for a disconnect.
	isChecked  bool
	isAdmitted chan bool
}

// wait reports whether it has acquired a unit of the resource for conn, which is nil for an RPC call.
func (q *queue) wait(conn *Conn, p Priority) bool {
	q.mutex.Lock()
	now := time.Now()
	if q.length.Load() == 0 && q.resource.acquire(now) == 0 {
		q.mutex.Unlock()
		return true
	}
	if now.Sub(q.arrivalTime) >= congestionLifetime {
		q.startTime, q.lossCount = now, 0
	}
	q.arrivalTime = now
	w := &waiter{conn: conn, arrivalTime: now, isAdmitted: make(chan bool, 1)}
	waiters := &q.waiters[p]
	waiters.PushBack(w)
	q.length.Add(1)
	if q.isCongested() {
		q.trimWaiters(waiters, conn.getQueueLimit())
	}
	q.dispatchLocked(now)
	q.mutex.Unlock()

	conn.suspendRequest()
	defer conn.resumeRequest()
	isAdmitted := <-w.isAdmitted
	if !isAdmitted {
		q.refusals.Inc()
	}
	return isAdmitted
}

// dispatch completes the waiters that can acquire the resource or have timed out.
func (q *queue) dispatch() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dispatchLocked(time.Now())
}

// getDelay returns how long the oldest waiter of PriorityDefault has waited.
func (q *queue) getDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getDelayLocked()
}

// recordLoss counts a caller that disconnected after it was admitted.
func (q *queue) recordLoss() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lossCount++
}

// The other methods need the mutex.

func (q *queue) isCongested() bool { return !q.isAlwaysFIFO && q.lossCount >= congestionLossCount }

func (q *queue) getDelayLocked() time.Duration {
	if oldest := q.waiters[PriorityDefault].Front(); oldest != nil {
		return time.Since(oldest.Value.(*waiter).arrivalTime)
	}
	return 0
}

func (q *queue) dispatchLocked(now time.Time) {
	delay := min(q.admitWaiters(now), q.expireWaiters(now))
	if delay == never || q.timerExpiry.After(now) && q.timerExpiry.Sub(now) <= delay {
		return
	}
	q.timerExpiry = now.Add(delay)
	if q.timer == nil {
		q.timer = time.AfterFunc(delay, q.dispatch)
	} else {
		q.timer.Reset(delay)
	}
}

// trimWaiters refuses the oldest waiters beyond limit. It also removes those that have disconnected,
// whose connections would otherwise count toward the next limit.
func (q *queue) trimWaiters(waiters *list.List, limit int) {
	for waiters.Len() > 1 && (waiters.Len() > limit || waiters.Front().Value.(*waiter).conn.isDisconnected()) {
		q.complete(waiters, waiters.Front(), false)
	}
}

// admitWaiters returns the time until the resource may have another unit.
func (q *queue) admitWaiters(now time.Time) time.Duration {
	for p := range priorityCount {
		for waiters := &q.waiters[p]; waiters.Len() > 0; {
			next := waiters.Front()
			if q.isCongested() || q.lifoDelay > 0 && now.Sub(next.Value.(*waiter).arrivalTime) > q.lifoDelay {
				next = waiters.Back()
			}
			w := next.Value.(*waiter)
			if !w.isChecked && now.Sub(w.arrivalTime) >= minDisconnectCheckAge {
				w.isChecked = true
				if w.conn.isDisconnected() {
					q.lossCount++
					q.complete(waiters, next, false)
					continue
				}
			}
			if delay := q.resource.acquire(now); delay > 0 {
				return delay
			}
			q.complete(waiters, next, true)
		}
	}
	return never
}

// expireWaiters returns the time until the next waiter times out.
func (q *queue) expireWaiters(now time.Time) time.Duration {
	delay := never
	for p := range priorityCount {
		for waiters := &q.waiters[p]; waiters.Len() > 0; {
			oldest := waiters.Front()
			if remaining := q.resource.getTimeout(q.isCongested()) - now.Sub(oldest.Value.(*waiter).arrivalTime); remaining > 0 {
				delay = min(delay, remaining)
				break
			}
			isAdmitted := q.resource.acquireOverdue(now.Sub(q.startTime))
			if !isAdmitted {
				q.lossCount++
			}
			q.complete(waiters, oldest, isAdmitted)
		}
	}
	return delay
}

func (q *queue) complete(waiters *list.List, element *list.Element, isAdmitted bool) {
	q.length.Add(-1)
	waiters.Remove(element).(*waiter).isAdmitted <- isAdmitted
}
