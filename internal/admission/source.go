package admission

import (
	"net/netip"
	"time"

	"github.com/mosaic-lens/smalti/internal/timeouts"
)

const (
	maxHandshakesPerSource = 16
	// sourceLIFODelay is the wait from which a client's newest handshake goes first.
	sourceLIFODelay = 80 * time.Millisecond
	// poolHandshakeTimeout applies once the node is saturated or the client cancels handshakes. The
	// retry finds an open connection. A shorter timeout makes the client spend its CPU on dials.
	poolHandshakeTimeout = timeouts.Promised
	// earlyRefusalInterval is both the wait that causes an early refusal, and the least time between two.
	earlyRefusalInterval = 100 * time.Millisecond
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
	limiter *handshakeLimiter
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

func (s *source) getTimeout(isCongested bool) time.Duration {
	switch l := s.limiter; {
	case l.refusesEarly != nil && l.refusesEarly() && time.Since(s.refusalTime) >= earlyRefusalInterval:
		return earlyRefusalInterval
	case isCongested || l.saturation.isSaturated.Load():
		return poolHandshakeTimeout
	}
	return maxHandshakeTimeout
}

func (s *source) acquireOverdue(time.Duration) bool {
	s.refusalTime = time.Now()
	return false
}
