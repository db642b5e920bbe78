package consensus

import (
	"cmp"
	"slices"
	"time"
)

// leader is the Paxos proposer of one lane under one ballot. The lane's owner
// proposes batches and no-ops; a revoker proposes only no-ops, and the values
// that Prepare found.
type leader struct {
	ballot Ballot

	// Phase 1.
	isPrepared bool
	promisers  nodeSet
	found      laneLog // for each slot, the promised value with the highest ballot
	start      Slot    // the lane is chosen below it
	limit      Slot    // the promises say nothing from this slot on

	// Phase 2. inflight covers the slots from chosenEnd to next without gaps.
	inflight      []inflightEntry
	inflightBytes int
	next          Slot
	sentEnd       Slot // the slots from it to next were left to proxies
	chosenEnd     Slot
	announcedEnd  Slot // above chosenEnd if a proxy has committed part of an entry
	openStart     Slot // the end of the values that phase 1 found
	skipStart     Slot // all slots from it to next are no-ops

	isBehind    bool // whether next is at or below the frontier
	behindSince time.Duration

	retryAt       time.Duration
	retryInterval time.Duration
	request       sentRequest // the Prepare, or the oldest entry in flight
}

type inflightEntry struct {
	entry  Entry
	voters nodeSet
	// deferredUntil is when the Accept of a skip that was left to a proxy is due.
	deferredUntil time.Duration
}

// startPrepare begins phase 1 on lane, with a ballot above all known ones.
func (c *Core) startPrepare(lane *lane) {
	ballot := Ballot{Round: lane.promised.Round + 1, Node: c.self, Process: c.process}
	lane.leader = nil
	c.raisePromise(lane, ballot)
	lane.leader = &leader{ballot: ballot, found: laneLog{stride: c.stride}, start: lane.firstUnchosen, limit: noLimit}
	c.resetRetry(lane.leader)
	c.broadcast(prepare{ballot, lane.firstUnchosen}, 0)
	if lane.owner == c.self {
		c.rejoin.startedAt = c.now
	}
}

func (c *Core) handlePromise(from NodeID, reply promise) {
	lane := c.getLane(reply.firstUnchosen)
	l := lane.leader
	if l == nil || l.isPrepared || l.ballot != reply.ballot {
		return
	}
	l.promisers.add(from)
	l.start = max(l.start, reply.firstUnchosen)
	l.limit = min(l.limit, cmp.Or(reply.limit, noLimit))
	for _, entry := range reply.entries {
		l.found.merge(nil, entry)
	}
	c.fetchIfBehind(lane, from, reply.firstUnchosen)
	if l.promisers.count() >= c.majority {
		c.finishPrepare(lane)
	}
}

// finishPrepare proposes each value that phase 1 found, and no-ops between them.
func (c *Core) finishPrepare(lane *lane) {
	l := lane.leader
	l.isPrepared = true
	l.next, l.sentEnd, l.chosenEnd, l.announcedEnd = l.start, l.start, l.start, l.start
	found, _ := l.found.copyRange(l.start, l.limit, MaxMessageBytes*MaxNodeCount)
	l.found = laneLog{}
	for _, entry := range found {
		if entry.Batch != nil {
			c.proposeSkip(l, entry.First)
			c.proposeEntry(l, entry.Last, entry.Batch)
			c.counters.RecoveredBatches++
		}
	}
	if len(found) > 0 {
		c.proposeSkip(l, found[len(found)-1].Last+c.stride)
	}
	l.openStart, l.skipStart = l.next, l.next
	if l.limit != noLimit {
		c.raiseFrontier(l.next) // an idle lane must stall too, or no Prepare would follow
	}
	if lane.owner == c.self {
		c.counters.Rejoins++
	} else {
		c.counters.Revocations++
	}
}

// canExtend reports whether l may propose new values. After an incomplete promise
// it may not: the lane stalls at l.limit, and the next Prepare continues there.
func (c *Core) canExtend(l *leader) bool {
	return l != nil && l.isPrepared && l.limit == noLimit && l.inflightBytes <= c.limits.inflightBytes
}

// proposeSkip proposes no-ops for the unused slots below end, if there are any.
func (c *Core) proposeSkip(l *leader, end Slot) {
	if l.next < end {
		c.proposeEntry(l, end-c.stride, nil)
		c.counters.Skips++
	}
}

// proposeEntry starts phase 2 for the slots from l.next through last. The deferred
// skips go with it, so that it does not depend on their proxies.
func (c *Core) proposeEntry(l *leader, last Slot, batch *Batch) {
	c.sendDeferredSkips(l)
	c.broadcast(accept{c.appendInflight(l, last, batch)}, 0)
	l.sentEnd = l.next
}

func (c *Core) appendInflight(l *leader, last Slot, batch *Batch) Entry {
	entry := Entry{First: l.next, Last: last, Ballot: l.ballot, Batch: batch}
	if len(l.inflight) == 0 {
		c.resetRetry(l)
	}
	l.inflight = append(l.inflight, inflightEntry{entry: entry})
	l.inflightBytes += entry.size()
	l.next, l.isBehind = last+c.stride, false
	c.raiseFrontier(last)
	if batch != nil {
		l.skipStart = l.next
		if batch.HasOrdered {
			c.awaited = max(c.awaited, last)
		}
	}
	return entry
}

func (c *Core) handleAccepted(from NodeID, vote accepted) {
	l := c.getLane(vote.first).leader
	if l == nil || l.ballot != vote.ballot {
		return
	}
	index, isInflight := l.searchInflight(vote.first)
	if !isInflight {
		return
	}
	l.inflight[index].voters.add(from)
	c.advanceChosen(l)
}

func (l *leader) searchInflight(first Slot) (int, bool) {
	return slices.BinarySearchFunc(l.inflight, first, func(candidate inflightEntry, first Slot) int {
		return cmp.Compare(candidate.entry.First, first)
	})
}

// advanceChosen removes the oldest entries that have a quorum, or a proxy's commit.
func (c *Core) advanceChosen(l *leader) {
	chosenCount := 0
	for ; chosenCount < len(l.inflight); chosenCount++ {
		entry := l.inflight[chosenCount].entry
		isChosen := l.inflight[chosenCount].voters.count() >= c.majority || entry.Last < l.announcedEnd
		if !isChosen {
			break
		}
		l.chosenEnd = entry.Last + c.stride
		l.inflightBytes -= entry.size()
		c.resetRetry(l)
	}
	l.inflight = slices.Delete(l.inflight, 0, chosenCount)
}

// runLeader announces chosen slots, skips to the frontier and retransmits.
func (c *Core) runLeader(lane *lane) {
	l := lane.leader
	if l == nil {
		return
	}
	if l.announcedEnd < l.chosenEnd {
		c.announce(commit{l.ballot, l.chosenEnd, l.limit == noLimit && l.chosenEnd >= l.openStart}, l.announcedEnd)
		l.announcedEnd = l.chosenEnd
	}
	if deferred := l.listDeferred(); len(deferred) > 0 && c.isDue(deferred[0].deferredUntil) {
		c.sendDeferredSkips(l)
	}

	// Only ordered commands wait for other lanes. Otherwise a skip is delayed: it
	// may still travel with a batch, and its fsync stays out of a commit's way.
	if c.canExtend(l) && l.next <= c.frontier {
		if !l.isBehind {
			l.isBehind, l.behindSince = true, c.now
		}
		if l.next <= c.awaited || c.isDue(l.behindSince+c.timing.skipDelay) {
			c.proposeSkip(l, findSlotAbove(c.frontier, lane.owner, c.stride))
		}
	}

	if (!l.isPrepared || len(l.inflight) > 0) && c.isDue(l.retryAt) {
		c.markOverdue(&l.request)
		l.retryInterval = min(2*l.retryInterval, c.timing.maxRetry)
		l.retryAt = c.now + l.retryInterval
		c.wakeAt(l.retryAt)
	}
	if nodes := c.takeLost(&l.request); nodes != 0 {
		c.retransmit(l, nodes)
	}
}

func (c *Core) resetRetry(l *leader) {
	l.retryInterval, l.retryAt = c.timing.timeout, c.now+c.timing.timeout
	c.recordBroadcast(&l.request, 0)
}

// retransmit repeats the oldest requests to those of nodes that have not voted.
func (c *Core) retransmit(l *leader, nodes nodeSet) {
	c.counters.Retransmissions++
	if !l.isPrepared {
		c.broadcast(prepare{l.ballot, l.start}, l.promisers|^nodes)
	}
	size := 0
	for _, inflight := range l.inflight {
		if inflight.voters.count() < c.majority && size <= c.limits.transferBytes {
			c.broadcast(accept{inflight.entry}, inflight.voters|^nodes)
			size += inflight.entry.size()
		}
	}
}

// discardVotes removes node from the quorums that l is collecting.
func (l *leader) discardVotes(node NodeID) {
	l.promisers.remove(node)
	for index := range l.inflight {
		l.inflight[index].voters.remove(node)
	}
}
