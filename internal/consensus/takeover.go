package consensus

import (
	"slices"
	"time"
)

// This file decides when to run Prepare: on another node's lane to revoke it, or
// on this node's own lane to rejoin. It affects only liveness.

// stallTimer measures how long a lane has taken to reach a past frontier. It
// measures lag, not silence, so it also expires for a lane that advances slowly.
type stallTimer struct {
	isRunning bool
	target    Slot
	since     time.Duration
	// ballotCount counts the new ballots since the lane last advanced.
	ballotCount  int
	lastUnchosen Slot
}

func (t *stallTimer) getElapsed(now time.Duration) time.Duration {
	if !t.isRunning {
		return 0
	}
	return max(now-t.since, 0)
}

type rejoinState struct {
	notBefore time.Duration
	startedAt time.Duration // of the last Prepare on the own lane
	backoff   time.Duration
}

func (c *Core) trackStalls() {
	for _, lane := range c.lanes {
		timer := &lane.stall
		if timer.lastUnchosen != lane.firstUnchosen {
			timer.lastUnchosen, timer.ballotCount = lane.firstUnchosen, 0
		}
		if !timer.isRunning || lane.firstUnchosen > timer.target {
			timer.isRunning, timer.target, timer.since = lane.firstUnchosen <= c.frontier, c.frontier, c.now
		}
	}
}

// extendStallTimer gives a new ballot half a timeout to unblock the lane, and
// twice as long after each ballot that did not, which ends any duel.
func (c *Core) extendStallTimer(lane *lane) {
	if timer := &lane.stall; timer.isRunning {
		gracePeriod := min(c.timing.timeout/2<<min(timer.ballotCount, 8), c.timing.maxBackoff)
		timer.since = max(timer.since, c.now+gracePeriod-c.timing.timeout)
		timer.ballotCount++
	}
}

// getRankDelay staggers the revokers of lane, starting after its owner.
func (c *Core) getRankDelay(lane *lane) time.Duration {
	rank := (Slot(c.self) + c.stride - Slot(lane.owner) - 1) % c.stride
	return time.Duration(rank) * c.timing.step
}

// scheduleRejoin is called when the node has lost its own lane. It rejoins at
// once, unless it had only just rejoined.
func (c *Core) scheduleRejoin() {
	r := &c.rejoin
	if c.now-r.startedAt > 4*c.timing.timeout {
		r.backoff = 0
	} else {
		r.backoff = min(max(2*r.backoff, c.timing.step), c.timing.maxBackoff)
	}
	r.notBefore = c.now + r.backoff/2 + time.Duration(c.random.Int64N(int64(r.backoff/2)+1))
}

// startTakeovers runs Prepare where the new probe replies call for it. It needs
// fresh replies from a majority, so a node that cannot receive preempts nobody.
func (c *Core) startTakeovers() {
	if !c.probes.isNew || c.probes.fresh.count() < c.majority {
		return
	}
	c.probes.isNew = false
	var reports []report
	var costs []time.Duration
	for node, report := range c.probes.reports {
		if c.probes.fresh.contains(NodeID(node)) {
			reports, costs = append(reports, report), append(costs, report.commitCost)
		}
	}
	// A takeover helps only if a majority is much faster than the lane. A skip
	// takes two round trips, so the timeout includes twice their cost.
	slices.Sort(costs)
	timeout := c.timing.timeout + 2*costs[c.majority-1]

	for _, lane := range c.lanes {
		if c.isOverdue(lane, reports, timeout) || lane.owner == c.self && c.canRejoin(reports) {
			c.startPrepare(lane)
		}
	}
}

// isOverdue reports whether lane has blocked this node and a majority for timeout,
// and no peer can supply the slots.
func (c *Core) isOverdue(lane *lane, reports []report, timeout time.Duration) bool {
	if lane.stall.getElapsed(c.now) < timeout+c.getRankDelay(lane) {
		return false
	}
	stalledCount := 0
	for _, report := range reports {
		state := report.lanes[lane.owner]
		if state.firstUnchosen > lane.stall.target {
			return false
		}
		if state.stalledFor >= timeout {
			stalledCount++
		}
	}
	return stalledCount >= c.majority
}

// canRejoin reports whether this node lacks its lane, has waited out its backoff,
// and is within α/2 of its peers.
func (c *Core) canRejoin(reports []report) bool {
	if c.lanes[c.self].leader != nil || c.now < c.rejoin.notBefore {
		return false
	}
	return !slices.ContainsFunc(reports, func(report report) bool {
		prefixEnd := noLimit
		for _, state := range report.lanes {
			prefixEnd = min(prefixEnd, state.firstUnchosen)
		}
		return prefixEnd > c.applied+c.window/2
	})
}
