package rpc

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

const (
	minHedgeDelay = 5 * time.Millisecond
	maxHedgeDelay = 250 * time.Millisecond
	// maxSpeculativeCount bounds the calls that are hedged to nodes that look no better than the
	// first. A backlog makes all calls late at once, and would otherwise be sent to every
	// replica before the delay has adapted (journal/restart-backlog.md).
	maxSpeculativeCount = 128
	// In an overload, while a node answers other calls, hedges may add one call in hedgeCost, after a burst of maxSpeculativeCount.
	hedgeCost    = 32
	maxHedgeDebt = maxSpeculativeCount * hedgeCost
)

// Hedger estimates how long one kind of call may take before another node is
// tried, as TCP estimates its retransmission timeout. The zero value is usable.
type Hedger struct {
	// MinDelay raises the lower bound of the delay, for calls that are costly to repeat.
	MinDelay time.Duration
	// OverloadDelay raises the upper bound of the delay while the mean latency is over half
	// of that bound. Otherwise an overload would have most calls sent twice.
	OverloadDelay time.Duration
	// BudgetLatency lowers the mean latency from which hedges have a budget, for calls whose hedges cannot avoid a slow disk.
	BudgetLatency time.Duration
	// BudgetBurst lowers the number of hedges that the budget allows at once, for calls that thousands of processes make to the same nodes.
	BudgetBurst int32

	// Racing updates may lose a sample, which is harmless.
	mean, deviation atomic.Int64
	// hedgeCount is the number of calls in progress that a timeout has sent to a further node.
	hedgeCount atomic.Int32
	// debt rises by hedgeCost for each hedge, unless it overtakes a silent node, and falls by one for each success.
	debt atomic.Int32
}

// Delay returns how long to wait for one node before trying the next.
func (h *Hedger) Delay() time.Duration {
	twiceMean := 2 * time.Duration(h.mean.Load())
	estimate := twiceMean + 4*time.Duration(h.deviation.Load())
	return max(min(estimate, maxHedgeDelay), min(twiceMean, h.OverloadDelay), minHedgeDelay, h.MinDelay)
}

// isOverloadDelay reports whether delay, a result of Delay, has been raised by OverloadDelay.
func (h *Hedger) isOverloadDelay(delay time.Duration) bool {
	return delay > max(maxHedgeDelay, h.MinDelay)
}

// getSilenceDelay returns the shorter delay for a node that answers no other call either.
func (h *Hedger) getSilenceDelay(delay time.Duration) time.Duration {
	if h.isOverloadDelay(delay) {
		return pauseCheckInterval
	} else if delay >= maxHedgeDelay {
		return delay
	}
	return max(delay-time.Duration(h.mean.Load()), minHedgeDelay, h.MinDelay)
}

func (h *Hedger) getMaxDebt() int32 { return cmp.Or(h.BudgetBurst*hedgeCost, maxHedgeDebt) }

func (h *Hedger) addDebt(delta int32) {
	if debt := h.debt.Load(); delta > 0 && debt < h.getMaxDebt() || delta < 0 && debt > 0 {
		h.debt.Add(delta)
	}
}

func (h *Hedger) observe(latency time.Duration) {
	h.addDebt(-1)
	difference := int64(latency) - h.mean.Load()
	h.mean.Add(difference / 16)
	h.deviation.Add((max(difference, -difference) - h.deviation.Load()) / 16)
}

// getPostponement returns how much longer a call that has waited for current must
// wait before it tries the first of untried, or 0 if it may do so now.
func (h *Hedger) getPostponement(current *Client, untried []*Client, waitedTime time.Duration) time.Duration {
	delay := h.Delay()
	// Only an overload makes most calls slow. A node with one slow disk also answers other calls, but hedges help.
	if time.Duration(h.mean.Load()) >= cmp.Or(h.BudgetLatency, maxHedgeDelay) && h.debt.Load() >= h.getMaxDebt() && !current.isSilentFor(min(waitedTime, delay)) {
		return min(waitedTime, maxHedgeDelay)
	}
	if h.allowsHedge(current, untried, delay/2) {
		return 0
	}
	// Doubling the wait bounds the wake-ups of a large backlog.
	return max(0, min(waitedTime, max(delay, maxHedgeDelay)-waitedTime))
}

// allowsHedge reports whether few calls are hedged, or one of untried has answered minLead later than current.
func (h *Hedger) allowsHedge(current *Client, untried []*Client, minLead time.Duration) bool {
	return h.hedgeCount.Load() < maxSpeculativeCount || slices.ContainsFunc(untried, func(other *Client) bool {
		return time.Duration(other.answeredAt.Load()-current.answeredAt.Load()) >= minLead
	})
}
