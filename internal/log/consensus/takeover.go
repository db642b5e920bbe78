package consensus

import (
	"slices"
	"time"
)

// This file decides when to run Prepare: on another node's lane to revoke it, or
// on this node's own lane to rejoin. It affects only liveness.

// stallTimer measures the age of a lane's oldest slot that blocks the log. That is
// lag, not silence, so it also expires for a lane that advances slowly.
type stallTimer struct {
	isRunning bool
	slot      Slot // the lane's firstUnchosen when the timer was set
	since     time.Duration
	// earliest is a lower bound on since, which gives a new ballot time to work.
	earliest time.Duration
	// ballotCount counts the new ballots since the lane last advanced.
	ballotCount int
	// hasFetched reports whether the lane's leader was asked for slot.
	hasFetched bool
}

// frontierMark says that the slots up to slot have been in use since time.
type frontierMark struct {
	slot Slot
	time time.Duration
}

func (t *stallTimer) getElapsed(now time.Duration) time.Duration {
	if !t.isRunning {
		return 0
	}
	return max(now-t.since, 0)
}

type rejoinState struct {
	notBefore time.Duration
	afterSlot Slot          // the lane must be chosen beyond it first
	startedAt time.Duration // of the last Prepare on the own lane
	backoff   time.Duration
}

func (c *Core) trackStalls() {
	c.markFrontier()
	for _, lane := range c.lanes {
		timer := &lane.stall
		if timer.slot != lane.firstUnchosen {
			*timer = stallTimer{slot: lane.firstUnchosen, earliest: timer.earliest}
		}
		if !timer.isRunning && timer.slot <= c.frontier {
			index := slices.IndexFunc(c.frontierMarks, func(mark frontierMark) bool { return mark.slot >= timer.slot })
			timer.isRunning, timer.since = true, max(c.frontierMarks[index].time, timer.earliest)
		}
		// A proxy's messages may have missed this node, or the leader, which then learns the frontier.
		leader := lane.promised.Node
		if timer.isRunning && !timer.hasFetched && leader != c.self && !c.mayBeInTransit(&lane.fetches, leader) &&
			c.isDue(max(timer.since+c.timing.step, lane.nextFetchAt)) {
			timer.hasFetched = true
			c.startFetch(lane, leader, 0)
		}
	}
}

// markFrontier keeps a coarse history of the frontier above the applied index. The
// last mark is the current frontier.
func (c *Core) markFrontier() {
	const maxMarkCount = 64
	marks := slices.DeleteFunc(c.frontierMarks, func(mark frontierMark) bool { return mark.slot <= c.applied })
	switch last := len(marks) - 1; {
	case c.frontier <= c.applied || last >= 0 && marks[last].slot == c.frontier:
	case last >= 0 && (c.now-marks[last].time < c.timing.skipDelay/2 || len(marks) == maxMarkCount):
		marks[last].slot = c.frontier
	default:
		marks = append(marks, frontierMark{c.frontier, c.now})
	}
	c.frontierMarks = marks
}

// extendStallTimer gives a new ballot half a timeout to unblock the lane, and
// twice as long after every two that did not, which ends any duel.
func (c *Core) extendStallTimer(lane *lane) {
	if timer := &lane.stall; timer.isRunning {
		gracePeriod := min(c.timing.timeout/2<<min(timer.ballotCount/2, 8), c.timing.maxBackoff)
		timer.earliest = c.now + gracePeriod - c.timing.timeout
		timer.since = max(timer.since, timer.earliest)
		timer.ballotCount++
	}
}

// getRankDelay staggers the revokers of lane, starting after its owner.
func (c *Core) getRankDelay(lane *lane) time.Duration {
	rank := (Slot(c.self) + c.stride - Slot(lane.owner) - 1) % c.stride
	return time.Duration(rank) * c.timing.step
}

// scheduleRejoin is called when the node has lost its own lane. It lets the
// revoker finish, or a slow owner could preempt it forever. If the revoker fails,
// the lane becomes overdue. A node that had only just rejoined also backs off.
func (c *Core) scheduleRejoin() {
	r := &c.rejoin
	r.afterSlot, c.probes.fresh = c.frontier, 0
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
	if !c.probes.isNew && !c.isRejoinDue() || c.probes.fresh.count() < c.majority {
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
		if c.isOverdue(lane, reports, timeout) || lane.owner == c.self && c.isRejoinDue() && c.isCaughtUp(reports) {
			c.startPrepare(lane)
		}
	}
}

// isOverdue reports whether lane has blocked this node and a majority for timeout,
// and no peer has the blocking slot as chosen, in which case a fetch would suffice.
func (c *Core) isOverdue(lane *lane, reports []report, timeout time.Duration) bool {
	if lane.stall.getElapsed(c.now) < timeout+c.getRankDelay(lane) {
		return false
	}
	stalledCount := 0
	for _, report := range reports {
		if state := report.lanes[lane.owner]; state.stalledFor >= timeout {
			stalledCount++
		} else if state.firstUnchosen > lane.firstUnchosen {
			return false
		}
	}
	return stalledCount >= c.majority
}

func (c *Core) isRejoinDue() bool {
	lane := c.lanes[c.self]
	return lane.leader == nil && c.now >= c.rejoin.notBefore && lane.firstUnchosen > c.rejoin.afterSlot
}

// isCaughtUp reports whether this node has fetched its backlog, and is within α/2 of its peers.
func (c *Core) isCaughtUp(reports []report) bool {
	return !c.IsCatchingUp() && !slices.ContainsFunc(reports, func(report report) bool {
		prefixEnd := noLimit
		for _, state := range report.lanes {
			prefixEnd = min(prefixEnd, state.firstUnchosen)
		}
		return prefixEnd > c.applied+c.window/2
	})
}
