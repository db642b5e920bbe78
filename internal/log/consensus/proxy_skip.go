package consensus

import "slices"

// This file lets the proposer of a batch, the proxy, skip for the other lanes in
// the round trip and the fsync of its own Accept.
//
// Let b be the ballot of a lane's leader. Acceptors store the proxy's no-ops with
// the ballot just below b, so whatever the leader proposes overrides them. They
// are chosen once a majority has them on disk and the leader has consented, which
// means that it proposes no batch there. That keeps the invariant of Paxos:
//
//   - No lower ballot has chosen a value in those slots, because they follow a
//     commit of b with isOpen.
//   - Ballot b proposes only no-ops in them. The consent needs no disk, because a
//     ballot ends with its process.
//   - The Prepare of a higher ballot meets the majority, and finds no-ops.

// maxProxySkipCount bounds the requests for one lane whose leader does not answer.
const maxProxySkipCount = 8

// proxySkip is a request of this node that is not yet chosen.
type proxySkip struct {
	request skipRange
	voters  nodeSet
	// consentFirst is the first slot of the leader's consent, or zero before it.
	consentFirst Slot
}

// getPredecessor returns the highest ballot below b. No process uses it, since
// process ids are random and not zero.
func (b Ballot) getPredecessor() Ballot {
	for index := len(b.Process) - 1; index >= 0; index-- {
		b.Process[index]--
		if b.Process[index] != 0xff {
			break
		}
	}
	return b
}

// requestSkips fills the other lanes up to the batch that was proposed at slot. A
// commutative batch leaves busy lanes alone, since their next batch has the skip.
func (c *Core) requestSkips(slot Slot, batch *Batch) {
	for _, lane := range c.lanes {
		end := findSlotAbove(slot, lane.owner, c.stride)
		first := max(lane.firstUnchosen, lane.lastCommit.end)
		switch {
		case c.canExtend(lane.leader):
			c.proposeSkip(lane.leader, end)
		case first >= end || !lane.lastCommit.isOpen || lane.lastCommit.ballot != lane.promised:
		case !batch.HasOrdered && c.now < lane.busyUntil || len(lane.proxySkips) >= maxProxySkipCount:
		default:
			request := skipRange{lane.promised, first, end - c.stride}
			lane.proxySkips = append(lane.proxySkips, proxySkip{request: request})
			c.broadcast(skipRequest(request), 0)
		}
	}
}

func (c *Core) handleSkipRequest(from NodeID, request skipRequest) {
	lane := c.getLane(request.first)
	if !c.admitBallot(from, lane, request.ballot) || c.isBacklogged() {
		return
	}
	c.storeAccepted(lane, Entry{First: request.first, Last: request.last, Ballot: request.ballot.getPredecessor()})
	c.sendWhenDurable(from, skipVote(request))
	if c.canExtend(lane.leader) {
		c.consentToSkip(from, lane.leader, request)
	}
}

// consentToSkip gives up the requested slots that follow the leader's last batch. Their
// Accept is deferred, because the proxy normally makes it unnecessary.
func (c *Core) consentToSkip(proxy NodeID, l *leader, request skipRequest) {
	if l.next <= request.last {
		c.appendInflight(l, request.last, nil)
		l.inflight[len(l.inflight)-1].deferredUntil = c.now + c.timing.skipDelay
	}
	if first := max(request.first, l.skipStart); first <= request.last {
		c.send(proxy, skipConsent{l.ballot, first, request.last})
	}
}

// sendDeferredSkips sends all that the leader has left to proxies, chosen or not, so
// that no node depends on a proxy to learn the lane's later entries.
func (c *Core) sendDeferredSkips(l *leader) {
	if l.sentEnd < l.chosenEnd {
		c.broadcast(skipCommit{l.ballot, l.sentEnd, l.chosenEnd - c.stride}, 0)
	}
	for _, inflight := range l.listDeferred() {
		c.broadcast(accept{inflight.entry}, 0)
	}
	l.sentEnd = l.next
}

// listDeferred returns the entries in flight whose Accept has not been sent.
func (l *leader) listDeferred() []inflightEntry {
	index, _ := l.searchInflight(l.sentEnd)
	return l.inflight[index:]
}

func (c *Core) handleSkipVote(from NodeID, vote skipVote) {
	skips := c.getLane(vote.first).proxySkips
	for index := range skips {
		if skips[index].request == skipRange(vote) {
			skips[index].voters.add(from)
		}
	}
}

func (c *Core) handleSkipConsent(consent skipConsent) {
	skips := c.getLane(consent.first).proxySkips
	for index := range skips {
		if request := skips[index].request; request.ballot == consent.ballot && request.last == consent.last {
			skips[index].consentFirst = max(request.first, consent.first)
		}
	}
}

// finishProxySkips announces the requests that are chosen, and drops the obsolete ones.
// An announcement extends a commit of the same ballot, so it waits for that commit:
// a lower slot that this node has fetched may have chosen another ballot's value.
func (c *Core) finishProxySkips(lane *lane) {
	lane.proxySkips = slices.DeleteFunc(lane.proxySkips, func(skip proxySkip) bool {
		request := skip.request
		if request.last < lane.firstUnchosen || request.ballot != lane.promised {
			return true
		}
		isContiguous := lane.lastCommit.ballot == request.ballot && skip.consentFirst <= lane.lastCommit.end
		if skip.consentFirst == 0 || skip.voters.count() < c.majority || !isContiguous {
			return false
		}
		c.announce(skipCommit{request.ballot, skip.consentFirst, request.last}, skip.consentFirst)
		c.counters.ProxySkips++
		return true
	})
}

// handleSkipCommit stores the no-ops with the leader's ballot, which the commit covers.
// They are chosen, so they need no fsync of their own.
func (c *Core) handleSkipCommit(from NodeID, announcement skipCommit) {
	lane := c.getLane(announcement.first)
	if c.isBacklogged() {
		return
	}
	isRequired := c.writes.isRequired
	c.raisePromise(lane, announcement.ballot)
	c.storeAccepted(lane, Entry{First: announcement.first, Last: announcement.last, Ballot: announcement.ballot})
	c.writes.isRequired = isRequired || c.writes.entryBytes > c.limits.transferBytes
	c.handleCommit(from, commit{announcement.ballot, announcement.last + c.stride, true})
}
