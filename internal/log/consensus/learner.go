package consensus

import (
	"cmp"
	"slices"
	"time"
)

func (c *Core) handleCommit(from NodeID, announcement commit) {
	lane := c.getLane(announcement.end)
	// A new leader may choose the same slots again, so the ballot decides first.
	if last := lane.lastCommit; cmp.Or(announcement.ballot.Compare(last.ballot), cmp.Compare(announcement.end, last.end)) > 0 {
		lane.lastCommit = announcement
	}
	if l := lane.leader; l != nil && l.ballot == announcement.ballot {
		l.announcedEnd = max(l.announcedEnd, announcement.end) // the leader does not know of a proxy's commit yet
		c.advanceChosen(l)
	}
	c.learnCommitted(lane)
	c.fetchIfBehind(lane, from, announcement.end)
}

// learnCommitted extends the lane's chosen prefix over the entries that were
// accepted with the ballot of the last commit. An entry with another ballot may
// hold a value that lost.
func (c *Core) learnCommitted(lane *lane) {
	if lane.firstUnchosen >= lane.lastCommit.end {
		return
	}
	for entry := range lane.log.scan(lane.firstUnchosen) {
		if entry.First != lane.firstUnchosen || entry.Last >= lane.lastCommit.end || entry.Ballot != lane.lastCommit.ballot {
			return
		}
		lane.firstUnchosen = entry.Last + c.stride
	}
}

// fetchIfBehind asks peer for the chosen entries that it has below end, unless a
// fetch is under way. A lost fetch is repeated after the next such hint of another peer, or a probe.
func (c *Core) fetchIfBehind(lane *lane, peer NodeID, end Slot) {
	if end > lane.firstUnchosen && peer != c.self && c.now >= lane.nextFetchAt && !c.mayBeInTransit(&lane.fetches, peer) && !c.isBacklogged() {
		c.startFetch(lane, peer, c.timing.step)
	}
}

func (c *Core) startFetch(lane *lane, peer NodeID, timeout time.Duration) {
	lane.fetchStart, lane.nextFetchAt = lane.firstUnchosen, c.now+timeout
	c.recordSend(&lane.fetches, peer)
	c.send(peer, fetch{lane.firstUnchosen})
}

func (c *Core) handleFetch(from NodeID, request fetch) {
	lane := c.getLane(request.start)
	reply := fetchReply{firstUnchosen: lane.firstUnchosen, truncated: c.truncated}
	if request.start > c.truncated {
		reply.entries, _ = lane.log.copyRange(request.start, lane.firstUnchosen, c.limits.fetchBytes)
	}
	c.send(from, reply)
}

func (c *Core) handleFetchReply(from NodeID, reply fetchReply) {
	lane := c.getLane(reply.firstUnchosen)
	lane.fetches.recipients.remove(from)
	if lane.firstUnchosen <= reply.truncated {
		c.snapshotRequest = &SnapshotRequest{Peer: from, MinIndex: reply.truncated}
		return
	}
	if len(reply.entries) == 0 || c.isBacklogged() {
		return
	}
	c.storeFetched(lane, reply.entries)

	// Only the reply to the last request is followed up. If late replies were too, each
	// timeout would add a stream of requests, and a slow node would flood its peers.
	if reply.entries[0].First == lane.fetchStart {
		lane.fetchStart, lane.nextFetchAt = 0, c.now
		if lane.firstUnchosen < reply.firstUnchosen {
			lane.backlogEnd = reply.firstUnchosen
			c.startFetch(lane, from, c.timing.timeout) // the next reply will be full, so it gets more time
		}
	}
}

// IsCatchingUp reports whether a lane lacks more chosen entries than one fetch returns.
func (c *Core) IsCatchingUp() bool {
	return slices.ContainsFunc(c.lanes, func(lane *lane) bool { return lane.firstUnchosen < lane.backlogEnd })
}

// storeFetched extends the lane's chosen prefix over entries, unless there is a gap before them.
func (c *Core) storeFetched(lane *lane, entries []Entry) {
	fetched := laneLog{stride: c.stride, entries: entries}
	run := slices.Collect(fetched.scan(lane.firstUnchosen))
	if len(run) == 0 || run[0].First != lane.firstUnchosen {
		return
	}
	lane.log.put(run...)
	c.persistEntries(run)
	c.counters.FetchedEntries += uint64(len(run))
	lane.firstUnchosen = run[len(run)-1].Last + c.stride
	c.learnCommitted(lane)
}

// deliverChosen outputs the batches that were learned since the last call.
func (c *Core) deliverChosen() {
	prefixEnd := noLimit
	for _, lane := range c.lanes {
		if lane.firstUndelivered < lane.firstUnchosen || lane.owner == c.self {
			c.deliverLane(lane)
		}
		prefixEnd = min(prefixEnd, lane.firstUnchosen)
	}
	c.applied = prefixEnd - 1

	count, _ := c.searchUnappliedOrdered(prefixEnd)
	c.output.Ordered = append(c.output.Ordered, c.unappliedOrdered[:count]...)
	c.unappliedOrdered = slices.Delete(c.unappliedOrdered, 0, count)
}

func (c *Core) deliverLane(lane *lane) {
	isOwn := lane.owner == c.self
	if isOwn {
		// Only InstallSnapshot leaves a proposal behind firstUndelivered.
		c.counters.UnknownProposals += c.failProposalsBelow(lane.firstUndelivered, true)
	}
	for entry := range lane.log.scan(lane.firstUndelivered) {
		if entry.First >= lane.firstUnchosen {
			break
		}
		if entry.Batch == nil {
			continue
		}
		chosen := ChosenBatch{entry.First, entry.Batch}
		c.output.Chosen = append(c.output.Chosen, chosen)
		if entry.Batch.HasOrdered {
			index, _ := c.searchUnappliedOrdered(chosen.Slot)
			c.unappliedOrdered = slices.Insert(c.unappliedOrdered, index, chosen)
		}
		if index := slices.Index(c.proposals, chosen.Slot); index >= 0 && entry.Batch.Origin == c.process {
			c.proposals = slices.Delete(c.proposals, index, index+1)
		}
	}
	lane.firstUndelivered = lane.firstUnchosen
	if isOwn {
		c.counters.LostProposals += c.failProposalsBelow(lane.firstUndelivered, false)
	}
}

// failProposalsBelow outputs the proposals below end as failed, and counts them.
func (c *Core) failProposalsBelow(end Slot, isUnknown bool) uint64 {
	count, _ := slices.BinarySearch(c.proposals, end)
	for _, slot := range c.proposals[:count] {
		c.output.Failed = append(c.output.Failed, FailedProposal{Slot: slot, IsUnknown: isUnknown})
	}
	c.proposals = slices.Delete(c.proposals, 0, count)
	return uint64(count)
}

func (c *Core) searchUnappliedOrdered(slot Slot) (int, bool) {
	return slices.BinarySearchFunc(c.unappliedOrdered, slot, func(chosen ChosenBatch, slot Slot) int {
		return cmp.Compare(chosen.Slot, slot)
	})
}

// IsApplied reports whether all commands of slot have been output.
func (c *Core) IsApplied(slot Slot) bool {
	if slot >= c.getLane(slot).firstUndelivered {
		return false
	}
	_, isWaiting := c.searchUnappliedOrdered(slot)
	return !isWaiting
}

// Truncate discards the log through index, which a durable snapshot must cover.
// A peer that needs those slots must then download the snapshot.
func (c *Core) Truncate(index Slot) {
	c.truncated = max(c.truncated, min(index, c.applied))
	for _, lane := range c.lanes {
		lane.log.discardBefore(findSlotAbove(c.truncated, lane.owner, c.stride))
	}
}

// InstallSnapshot reports that the state machine was replaced by a durable
// snapshot whose index is at least the last Output.AppliedIndex. Every chosen
// batch above index is output again, because the snapshot may lack it.
func (c *Core) InstallSnapshot(index Slot) {
	if index < c.applied {
		panic("consensus: InstallSnapshot with an index below the applied index")
	}
	c.resetToSnapshot(index)
	c.counters.SnapshotsInstalled++
	c.probes.sentAt = c.now - c.timing.heartbeat // find a peer with the rest of the log
}

func (c *Core) resetToSnapshot(index Slot) {
	c.applied = index
	c.Truncate(index)
	c.raiseFrontier(index)
	c.unappliedOrdered, c.snapshotRequest = nil, nil
	for _, lane := range c.lanes {
		lane.firstUndelivered = findSlotAbove(index, lane.owner, c.stride)
		lane.firstUnchosen = max(lane.firstUnchosen, lane.firstUndelivered)
		lane.nextFetchAt = c.now
		c.learnCommitted(lane)
	}
}
