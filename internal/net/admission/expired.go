package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

// A window is congested if over one request in expiredShareDivisor has expired, and at least minExpiredCount.
const expiredShareDivisor, minExpiredCount = 8, 8

// expiryMonitor ends the collapse of a local caller's connection pool, also while the node has idle CPU.
//
// Once the queue of such a pool is as long as the caller's timeout, each request gets a connection just before its deadline, expires,
// and closes it. The reconnects use up the caller's CPU, so the queue stays. Only answers that take no time empty it.
//
// A request has expired if it is the first of its connection, and its client has closed that before an answer
// that took under timeouts.Promised. So the requests that wait for a failing dependency do not count.
type expiryMonitor struct {
	// requestCount is that of the current window.
	requestCount atomic.Int64
	// refusal is nil while no request is refused.
	refusal atomic.Pointer[refusalPeriod]

	mutex                              sync.Mutex
	windowStart, congestionStart       time.Time
	expiredCount, congestedWindowCount int
}

// refusalPeriod spares the connections that are older than minAcceptTime, since a caller in a collapse keeps none.
type refusalPeriod struct{ minAcceptTime, endTime time.Time }

// admitRequest counts a request on a connection that was accepted at acceptTime.
func (m *expiryMonitor) admitRequest(acceptTime time.Time) bool {
	m.requestCount.Add(1)
	refusal := m.refusal.Load()
	if refusal != nil && time.Now().After(refusal.endTime) {
		m.refusal.CompareAndSwap(refusal, nil)
		return true
	}
	return refusal == nil || acceptTime.Before(refusal.minAcceptTime)
}

func (m *expiryMonitor) recordExpiry() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); now.Sub(m.windowStart) >= acceptWindow {
		m.endWindowLocked(now)
	}
	m.expiredCount++
}

func (m *expiryMonitor) endWindowLocked(now time.Time) {
	requestCount := m.requestCount.Swap(0)
	isCongested := m.expiredCount >= minExpiredCount && int64(m.expiredCount)*expiredShareDivisor > requestCount
	switch {
	case now.Sub(m.windowStart) >= refusalWindowCount*acceptWindow:
		m.congestedWindowCount = 0
	case !isCongested:
		m.congestedWindowCount = max(0, m.congestedWindowCount-1)
	case m.congestedWindowCount < toleratedWindowCount:
		if m.congestedWindowCount++; m.congestedWindowCount == 1 && m.refusal.Load() == nil {
			m.congestionStart = m.windowStart
		}
	default:
		m.refusal.Store(&refusalPeriod{m.congestionStart.Add(-timeouts.Promised), now.Add(refusalWindowCount * acceptWindow)})
	}
	m.windowStart, m.expiredCount = now, 0
}

// checkExpiry is called before a prompt answer is written.
func (c *Conn) checkExpiry() {
	c.mayBeExpired = c.controller.expiries != nil && !c.hasAnswered && c.isDisconnected()
}

// confirmExpiry follows a write. A client that has closed only its own side waits for the answer, and sends no reset.
func (c *Conn) confirmExpiry() {
	if c.mayBeExpired && isSocketReset(c.Socket) {
		c.controller.expiries.recordExpiry()
	}
	c.mayBeExpired, c.hasAnswered = false, true
}
