package consensus

import (
	"cmp"
	"slices"
	"time"
)

// readRound collects the batches that a majority has accepted beyond this node's
// chosen prefixes. A batch that was chosen before the round started is at a
// majority, so at least one reply has it. No disk is involved: reporting a
// value that is not yet durable only makes a read wait for its slot.
type readRound struct {
	result    ReadResult
	repliers  nodeSet
	isThrifty bool // whether only Core.readPeers were asked
	retryAt   time.Duration
	request   sentRequest
}

// maxObsoleteReadCount bounds the requests of finished rounds that a peer may still have to answer.
const maxObsoleteReadCount = 8

// readBacklog describes the unanswered requests of all rounds.
type readBacklog struct {
	counts [MaxNodeCount]int
	last   sentRequest
}

// StartRead starts a read round, which is retried until it appears in
// Output.Reads or is canceled.
func (c *Core) StartRead() ReadID {
	round := readRound{result: ReadResult{ID: ReadID(c.newRequestID())}}
	round.repliers.add(c.self) // its own reply is computed last
	c.reads = append(c.reads, round)
	c.countRequest()
	return round.result.ID
}

// CancelRead abandons a read round.
func (c *Core) CancelRead(id ReadID) {
	c.reads = slices.DeleteFunc(c.reads, func(round readRound) bool { return round.result.ID == id })
}

// runReads sends, repeats and completes the read rounds.
func (c *Core) runReads() {
	if c.phase != PhaseVoting {
		return
	}
	remaining := c.reads[:0]
	for _, round := range c.reads {
		if round.repliers.count() >= c.majority {
			c.output.Reads = append(c.output.Reads, c.finishRead(round.result))
			continue
		}
		if !round.isBroadcast() && c.isDue(round.retryAt) {
			c.sendReadRequests(&round)
		}
		if nodes := c.takeLost(&round.request) &^ round.repliers; nodes != 0 {
			c.counters.Retransmissions++
			c.broadcastRead(&round, ^nodes)
		}
		remaining = append(remaining, round)
	}
	clear(c.reads[len(remaining):])
	c.reads = remaining
}

// isBroadcast reports whether all nodes were asked.
func (r *readRound) isBroadcast() bool { return r.retryAt != 0 && !r.isThrifty }

// sendReadRequests asks the nodes that round has not asked yet. A busy node first asks only
// the majority that answered last, which halves the messages.
func (c *Core) sendReadRequests(round *readRound) {
	if round.isThrifty {
		c.counters.HedgedReads++
	}
	excluded, delay := round.repliers|round.request.recipients, c.timing.timeout
	if round.isThrifty = round.retryAt == 0 && c.readPeers != 0 && c.isBusy(); round.isThrifty {
		excluded, delay = excluded|^c.readPeers, c.timing.hedgeDelay
	}
	// A lagging peer is treated as if it had lost the request, so it gets it only if the round needs it.
	c.broadcastRead(round, excluded|c.listLaggingReaders())
	c.recordBroadcast(&round.request, excluded)
	round.retryAt = c.now + delay
	c.wakeAt(round.retryAt)
}

func (c *Core) broadcastRead(round *readRound, excluded nodeSet) {
	c.broadcast(readRequest{round.result.ID, c.listFirstUnchosen()}, excluded)
	for node := range NodeID(c.stride) {
		if backlog := &c.readBacklog; !excluded.contains(node) {
			if !c.mayBeInTransit(&backlog.last, node) {
				backlog.counts[node] = 0
			}
			backlog.counts[node]++
			c.recordSend(&backlog.last, node)
		}
	}
}

func (c *Core) listLaggingReaders() (nodes nodeSet) {
	for node := range NodeID(c.stride) {
		if c.readBacklog.counts[node] >= len(c.reads)+maxObsoleteReadCount && c.mayBeInTransit(&c.readBacklog.last, node) {
			nodes.add(node)
		}
	}
	return nodes
}

func (c *Core) markOverdueReads() {
	for index := range c.reads {
		if round := &c.reads[index]; round.isBroadcast() && round.repliers.count() < c.majority && c.isDue(round.retryAt) {
			c.markOverdue(&round.request)
			round.retryAt = c.now + c.timing.timeout
			c.wakeAt(round.retryAt)
		}
	}
}

func (c *Core) handleReadRequest(from NodeID, request readRequest) {
	c.send(from, c.buildReadReply(request))
}

// buildReadReply answers with a barrier if the asker is far behind. It finds that
// out without a scan: a healed link can deliver thousands of old requests at once.
func (c *Core) buildReadReply(request readRequest) readReply {
	tooLarge := readReply{id: request.id, barrier: c.frontier}
	entryCount := 0
	for index, lane := range c.lanes {
		entryCount += len(lane.log.entries) - lane.log.search(request.starts[index])
	}
	if entryCount > c.limits.readEntryCount {
		return tooLarge
	}

	reply, size := readReply{id: request.id}, 0
	for index, lane := range c.lanes {
		if request.starts[index] <= c.truncated {
			reply.barrier = c.truncated
		}
		for entry := range lane.log.scan(request.starts[index]) {
			if entry.Batch != nil {
				batch := PendingBatch{entry.First, entry.Batch.ConflictKeys}
				reply.pending, size = append(reply.pending, batch), size+batch.size()
			}
		}
	}
	if size > c.limits.readBytes {
		return tooLarge
	}
	return reply
}

func (c *Core) handleReadReply(from NodeID, reply readReply) {
	c.readBacklog.counts[from] = max(c.readBacklog.counts[from]-1, 0)
	for index := range c.reads {
		if round := &c.reads[index]; round.result.ID == reply.id && !round.repliers.contains(from) {
			round.repliers.add(from)
			round.result.addReply(reply)
			if round.repliers.count() == c.majority {
				c.readPeers = round.repliers
			}
		}
	}
}

func (r *ReadResult) addReply(reply readReply) {
	r.Barrier = max(r.Barrier, reply.barrier)
	r.Pending = append(r.Pending, reply.pending...)
}

// finishRead adds this node's own reply, and the batches inside its chosen
// prefixes that still wait for their turn. It drops what is applied by now.
func (c *Core) finishRead(result ReadResult) ReadResult {
	result.addReply(c.buildReadReply(readRequest{starts: c.listFirstUnchosen()}))
	for _, chosen := range c.unappliedOrdered {
		result.Pending = append(result.Pending, PendingBatch{chosen.Slot, chosen.Batch.ConflictKeys})
	}
	if result.Barrier <= c.applied {
		result.Barrier = 0
	}
	result.Pending = slices.DeleteFunc(result.Pending, func(batch PendingBatch) bool { return c.IsApplied(batch.Slot) })
	slices.SortFunc(result.Pending, func(a, b PendingBatch) int { return cmp.Compare(a.Slot, b.Slot) })
	result.Pending = slices.CompactFunc(result.Pending, func(a, b PendingBatch) bool {
		return a.Slot == b.Slot && slices.Equal(a.ConflictKeys, b.ConflictKeys)
	})
	return result
}

// ListPendingKeys returns the conflict keys of the batches that are accepted here, and not known as chosen.
func (c *Core) ListPendingKeys() (keys []uint64) {
	for _, lane := range c.lanes {
		for entry := range lane.log.scan(lane.firstUndelivered) {
			if entry.Batch != nil {
				keys = append(keys, entry.Batch.ConflictKeys...)
			}
		}
	}
	return keys
}
