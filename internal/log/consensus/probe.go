package consensus

import "time"

// probeState holds the peers' answers to probes. One kind of round trip serves
// as the restart check, as the source of catch-up hints, as the vote on a
// revocation, as the proof that a request was lost, and as the heartbeat of an idle cluster.
type probeState struct {
	nonce       uint64
	sentAt      time.Duration
	isRequested bool // by markOverdue, since sentAt

	reports []report // the last one from each node
	fresh   nodeSet  // voting nodes that have replied since sentAt
	isNew   bool     // whether a report has arrived since startTakeovers ran
}

type report struct {
	probeSentAt, receivedAt time.Duration
	// commitCost estimates how long the node takes to vote for this one: a round
	// trip, the write in progress, and the write with the vote.
	commitCost time.Duration
	lanes      []laneReport
}

// runProbes probes all nodes once a heartbeat, and more often while this node
// waits for something: at first every timing.step, then slower and slower.
func (c *Core) runProbes() {
	deadline := c.probes.sentAt + c.timing.heartbeat
	probeFrom := func(start time.Duration) {
		interval := min(max((c.probes.sentAt-start)/4, c.timing.step), c.timing.maxRetry)
		deadline = min(deadline, max(start, c.probes.sentAt+interval))
	}
	if c.phase != PhaseVoting {
		probeFrom(c.phaseSince)
	} else {
		if c.lanes[c.self].leader == nil {
			probeFrom(c.rejoin.notBefore)
		}
		for _, lane := range c.lanes {
			if lane.stall.isRunning {
				probeFrom(lane.stall.since + c.timing.timeout + c.getRankDelay(lane))
			}
		}
	}
	if c.probes.isRequested {
		deadline = min(deadline, c.probes.sentAt+c.timing.step)
	}
	if !c.isDue(deadline) {
		return
	}
	c.probes.sentAt, c.probes.fresh, c.probes.isRequested = c.now, 0, false
	c.broadcast(probe{c.probes.nonce, c.now}, 0)
	c.sendRecoveryRequests()
}

func (c *Core) handleProbe(from NodeID, request probe) {
	reply := probeReply{
		probe:        request,
		phase:        c.phase,
		writeLatency: c.estimateWriteLatency(),
		lanes:        make([]laneReport, len(c.lanes)),
	}
	for index, lane := range c.lanes {
		reply.lanes[index] = laneReport{lane.promised, lane.firstUnchosen, lane.stall.getElapsed(c.now)}
	}
	c.send(from, reply)
}

func (c *Core) handleProbeReply(from NodeID, reply probeReply) {
	if reply.probe.nonce != c.probes.nonce {
		return
	}
	c.countWitness(from, reply.phase)
	if reply.phase != PhaseVoting {
		return
	}
	// A node that runs in bursts answers its newest probe at once, and still delays every
	// vote. So a high cost decays, or the lanes that need its vote would be revoked in turn.
	previous := c.probes.reports[from]
	decayedCost := min(previous.commitCost, c.timing.maxRetry) - (c.now-previous.receivedAt)/2
	c.probes.reports[from] = report{
		probeSentAt: reply.probe.sentAt,
		receivedAt:  c.now,
		commitCost:  max(c.now-reply.probe.sentAt+2*reply.writeLatency, decayedCost),
		lanes:       reply.lanes,
	}
	c.probes.fresh.add(from)
	c.probes.isNew = true
	if c.phase == PhaseChecking {
		return
	}
	for index, lane := range c.lanes {
		c.raisePromise(lane, reply.lanes[index].promised)
		c.fetchIfBehind(lane, from, reply.lanes[index].firstUnchosen)
	}
}
