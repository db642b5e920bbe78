package admission

import (
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// A thread serves about 10,000 requests a second, and a saturated cluster takes 25 ms for each.
	maxRequestsPerThread = 256
	minRequestLimit      = 1024
	stallDivisor         = 8
	// requestTimeout leaves a request that has waited the time to be answered as promised. It is also
	// below the timeouts of most clients, which would close the connection.
	requestTimeout = timeouts.Promised - timeouts.Request - 50*time.Millisecond
)

var errTooManyRequests = rpc.Errorf(rpc.Overloaded, "overloaded: requests arrive faster than the node can serve them")

// requestLimiter bounds the HTTP requests that the node is working on. The Go scheduler has no
// priorities, but the requests that wait here use no CPU, which leaves it to the calls of peers.
type requestLimiter struct {
	semaphore
	// startedCount is reset by the UploadLimiter.
	startedCount atomic.Int32

	// These need the queue's mutex. progressTime advances whenever 1/stallDivisor of the limit has left the queue.
	dequeuedCount           int32
	progressTime, stallTime time.Time
}

func newRequestLimiter(config Config) *requestLimiter {
	l := new(requestLimiter)
	l.limit = int32(max(minRequestLimit, maxRequestsPerThread*config.ThreadCount))
	l.queue.initialize(l, config.Metrics, "request", &l.queue.length)
	return l
}

func (l *requestLimiter) admit(conn *Conn, p Priority) bool {
	l.startedCount.Add(1)
	return l.queue.length.Load() == 0 && l.semaphore.acquire(time.Time{}) == 0 || l.queue.wait(conn, p)
}

func (l *requestLimiter) getTimeout(bool) time.Duration { return requestTimeout }

func (l *requestLimiter) acquire(now time.Time) time.Duration {
	delay := l.semaphore.acquire(now)
	if delay == 0 {
		l.dequeuedCount++
	}
	if l.dequeuedCount >= l.limit/stallDivisor {
		l.dequeuedCount, l.progressTime = 0, now
	}
	return delay
}

// acquireOverdue refuses nothing during and just after a stall that the promises allow, such as a
// metadata node's failure. In an overload, unlike a stall, requests keep ending.
func (l *requestLimiter) acquireOverdue(queueAge time.Duration) bool {
	if !l.admitsOverdue(queueAge) {
		return false
	}
	l.runningCount.Add(1)
	return true
}

func (l *requestLimiter) admitsOverdue(queueAge time.Duration) bool {
	if time.Since(l.progressTime) >= requestTimeout*2/3 {
		l.stallTime = time.Now()
	}
	return queueAge < timeouts.Promised && time.Since(l.stallTime) <= requestTimeout
}
