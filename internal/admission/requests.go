package admission

import (
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/timeouts"
)

const (
	// A thread serves about 10,000 requests a second, and a saturated cluster takes 25 ms for each.
	maxRequestsPerThread = 256
	minRequestLimit      = 1024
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
}

func newRequestLimiter(config Config) *requestLimiter {
	l := new(requestLimiter)
	l.limit = int32(max(minRequestLimit, maxRequestsPerThread*config.ThreadCount))
	l.queue.initialize(l, config.Metrics, "request", &l.queue.length)
	return l
}

func (l *requestLimiter) admit(conn *Conn) bool {
	l.startedCount.Add(1)
	return l.queue.length.Load() == 0 && l.acquire(time.Time{}) == 0 || l.queue.wait(conn, priorityDefault)
}

func (l *requestLimiter) getTimeout(bool) time.Duration { return requestTimeout }

// acquireOverdue refuses nothing during a stall that the promises allow, such as a metadata node's failure.
func (l *requestLimiter) acquireOverdue(queueAge time.Duration) bool {
	if queueAge >= timeouts.Promised {
		return false
	}
	l.runningCount.Add(1)
	return true
}
