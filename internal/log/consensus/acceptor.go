package consensus

// raisePromise makes ballot the lane's promised one if it is higher. Promising
// is always safe, so any ballot that the node hears of may be passed. The
// promise becomes durable with the next Write.
func (c *Core) raisePromise(lane *lane, ballot Ballot) {
	if ballot.Compare(lane.promised) <= 0 {
		return
	}
	lane.promised = ballot
	c.extendStallTimer(lane)
	if lane.leader != nil {
		lane.leader = nil
		c.counters.Preemptions++
		if lane.owner == c.self {
			c.scheduleRejoin()
		}
	}
}

// admitBallot promises ballot, or rejects it with the higher ballot that the
// sender must exceed.
func (c *Core) admitBallot(from NodeID, lane *lane, ballot Ballot) bool {
	if ballot.Compare(lane.promised) < 0 {
		c.send(from, reject{lane.owner, lane.promised})
		return false
	}
	c.raisePromise(lane, ballot)
	return true
}

func (c *Core) handlePrepare(from NodeID, request prepare) {
	lane := c.getLane(request.start)
	if !c.admitBallot(from, lane, request.ballot) {
		return
	}
	c.writes.isRequired = true
	c.sendWhenDurable(from, lane.buildPromise(request.start, c.limits.promiseBytes))
}

// buildPromise describes the acceptor's state from start on.
func (l *lane) buildPromise(start Slot, maxBytes int) promise {
	entries, limit := l.log.copyRange(max(start, l.firstUnchosen), noLimit, maxBytes)
	return promise{ballot: l.promised, firstUnchosen: l.firstUnchosen, entries: entries, limit: limit}
}

func (c *Core) handleAccept(from NodeID, request accept) {
	entry := request.entry
	lane := c.getLane(entry.First)
	if !c.admitBallot(from, lane, entry.Ballot) || c.isBacklogged() {
		return
	}
	if entry.Batch != nil {
		lane.busyUntil = c.now + c.timing.skipDelay
	}
	c.storeAccepted(lane, entry)
	c.sendWhenDurable(from, accepted{entry.Ballot, entry.First})
}

// storeAccepted stores entry in its slots that have a lower ballot or none. Slots
// known as chosen are left alone: no other value can reach a quorum there.
func (c *Core) storeAccepted(lane *lane, entry Entry) {
	c.raiseFrontier(entry.Last)
	if entry.First = max(entry.First, lane.firstUnchosen); entry.First > entry.Last {
		return
	}
	var parts [1]Entry
	c.persistEntries(lane.log.merge(parts[:0], entry))
	c.learnCommitted(lane)
}
