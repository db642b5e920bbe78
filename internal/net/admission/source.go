package admission

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

const (
	maxHandshakesPerSource = 16
	// maxBudgetWaitersPerSource keeps the queue for the budget short. It serves the oldest first, so with
	// a long one every handshake would start after its client's timeout.
	maxBudgetWaitersPerSource = 2
	// sourceLIFODelay is the wait from which a client's newest handshake goes first.
	sourceLIFODelay = 80 * time.Millisecond
	// poolHandshakeTimeout applies once the client cancels handshakes. The retry finds an open
	// connection. A shorter timeout makes the client spend its CPU on dials.
	poolHandshakeTimeout = timeouts.Promised
)

// sourceKey stands for a client program. Programs on one host differ in the length of their ClientHello.
type sourceKey struct {
	ip           netip.Addr
	recordHeader [5]byte
}

// source bounds the handshakes of one client that wait for the budget or for its reply. That shares the
// budget between clients, and slows down for one that is short of CPU: a handshake costs it more than the node.
type source struct {
	semaphore
	limiter           *handshakeLimiter
	budgetWaiterCount atomic.Int32
	// referenceCount needs the mutex of limiter, and refusalTime that of the queue.
	referenceCount int
	refusalTime    time.Time
}

func newSource(limiter *handshakeLimiter) *source {
	s := &source{limiter: limiter, referenceCount: 1}
	s.limit = maxHandshakesPerSource
	s.queue.resource, s.queue.refusals, s.queue.lifoDelay = s, limiter.queue.refusals, sourceLIFODelay
	return s
}

func (s *source) acquire(now time.Time) time.Duration {
	if s.budgetWaiterCount.Load() >= maxBudgetWaitersPerSource || s.semaphore.acquire(now) > 0 {
		return never
	}
	s.budgetWaiterCount.Add(1)
	return 0
}

// waitForBudget follows each successful wait in the queue of s.
func (s *source) waitForBudget(conn *Conn, p Priority) bool {
	defer s.queue.dispatch()
	defer s.budgetWaiterCount.Add(-1)
	return s.limiter.queue.wait(conn, p)
}

func (s *source) getTimeout(isCongested bool) time.Duration {
	switch failover := s.limiter.failover; {
	case failover != nil && time.Since(s.refusalTime) >= earlyRefusalInterval && failover.isBusy():
		return earlyRefusalDelay
	case s.limiter.waitingCount.Load() > s.limiter.maxHeldCount, isCongested && (failover == nil || !failover.isHolding()):
		return poolHandshakeTimeout
	}
	return maxHandshakeTimeout
}

func (s *source) acquireOverdue(time.Duration) bool {
	if failover := s.limiter.failover; failover != nil && time.Since(s.refusalTime) < earlyRefusalInterval {
		failover.recordExpiry() // This is not an early refusal.
	}
	s.refusalTime = time.Now()
	return false
}
