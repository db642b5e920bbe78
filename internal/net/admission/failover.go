package admission

import (
	"sync"
	"time"
)

const (
	// A node is busy with busyRequestCount requests in progress and busyHandshakeCount handshakes waiting.
	busyRequestCount   = 32
	busyHandshakeCount = 256
	// An early refusal follows a wait of earlyRefusalDelay, and the client's previous one by earlyRefusalInterval.
	earlyRefusalDelay    = 30 * time.Millisecond
	earlyRefusalInterval = 60 * time.Millisecond

	// Handshakes expire after poolHandshakeTimeout for one expiryDuration. They are then held for holdDuration.
	expiryDuration = time.Second
	holdDuration   = 10 * time.Second
)

// failoverBudget is low because requests are short. Any delay that handshakes add multiplies the connections that clients need.
var failoverBudget = handshakeBudget{busyShare: 0.2, idleShare: 0.4, burstDuration: 2 * time.Millisecond}

// failoverPolicy is for a node whose clients move to another node after an error, and open connections there.
//
// One early refusal moves a part of a client's load, which spreads it. The expiry of all its handshakes moves the whole, which
// helps only if the next node has room. Otherwise the load circles the nodes, and loses its connections at each. So after a start,
// and after one such expiry, handshakes are held: they fill the client's pool, and its other requests use the open connections.
type failoverPolicy struct {
	controller *Controller

	mutex         sync.Mutex
	holdStartTime time.Time
}

// ExpectFailover adapts the limits on handshakes to a node that others can replace. It must be called before Accept.
func (c *Controller) ExpectFailover() {
	c.handshakes.budget, c.handshakes.failover = failoverBudget, &failoverPolicy{controller: c, holdStartTime: time.Now()}
}

func (p *failoverPolicy) isBusy() bool {
	return p.controller.handshakes.waitingCount.Load() >= busyHandshakeCount && p.controller.requests.runningCount.Load() >= busyRequestCount
}

func (p *failoverPolicy) isHolding() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := time.Since(p.holdStartTime)
	return 0 <= elapsed && elapsed < holdDuration
}

func (p *failoverPolicy) recordExpiry() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.holdStartTime) >= holdDuration {
		p.holdStartTime = time.Now().Add(expiryDuration)
	}
}
