package consensus

// This file keeps a node from voting with a disk that has forgotten a vote.
//
// Every message carries the newest known version of each disk. A node that
// hears of a version of its own disk above the one it has must recover:
//
//  1. It asks a majority of the other nodes for its highest incarnation, and
//     takes the next one.
//  2. A majority of the other nodes makes that incarnation durable, and then
//     returns its promises and accepted values, which the node records as its own.
//  3. It learns all that those nodes knew as chosen, and then votes again.
//
// Any quorum with a forgotten vote shares a node with the majority of step 2.
// If that node voted first, the recovering node has copied the vote. Otherwise
// its vote carries the new incarnation, and the old vote is discarded.

type recoveryState struct {
	witnesses nodeSet // have answered the restart check, or step 1
	requestID uint64  // zero until step 2
	repliers  nodeSet
	targets   [MaxNodeCount]Slot // for each lane, the first slot not to be learned in step 3
}

// HasBootstrapDisk reports whether the disk is that of a founding node, and has never needed a recovery.
func (c *Core) HasBootstrapDisk() bool {
	return c.phase != PhaseRecovering && c.disks[c.self].Incarnation == 1
}

func (c *Core) enterPhase(phase Phase) {
	c.phase, c.phaseSince = phase, c.now
	c.recovery = recoveryState{}
	c.probes.sentAt, c.probes.fresh = c.now-c.timing.heartbeat, 0
	c.rejoin.notBefore = c.now
}

func (c *Core) mergeDiskVersions(versions []DiskVersion) {
	for index, version := range versions {
		node, known := NodeID(index), c.disks[index]
		if version.Compare(known) <= 0 {
			continue
		}
		c.disks[node] = version
		switch {
		case node == c.self:
			if c.phase != PhaseRecovering {
				c.counters.RollbacksDetected++
			}
			c.startRecovery()
		case version.Incarnation > known.Incarnation:
			c.discardVotes(node)
		}
	}
}

// discardVotes removes node from every quorum that is being collected.
func (c *Core) discardVotes(node NodeID) {
	for _, lane := range c.lanes {
		if lane.leader != nil {
			lane.leader.discardVotes(node)
		}
		for index := range lane.proxySkips {
			lane.proxySkips[index].voters.remove(node)
		}
	}
	for index := range c.reads {
		c.reads[index].repliers.remove(node)
	}
	c.recovery.repliers.remove(node)
}

// startRecovery stops all voting and leading. The log stays: it may be
// incomplete, but each value in it was proposed with its ballot.
func (c *Core) startRecovery() {
	c.enterPhase(PhaseRecovering)
	c.writes.activeVotes, c.writes.nextVotes = nil, nil
	clear(c.outboxes)
	for _, lane := range c.lanes {
		lane.leader, lane.proxySkips, lane.stall = nil, nil, stallTimer{}
	}
}

// countWitness notes that a node in the given phase has answered a probe, and so
// has said what it knows of this node's disk.
func (c *Core) countWitness(node NodeID, phase Phase) {
	// After a restart of the whole cluster, nodes in PhaseChecking count as witnesses of each other.
	if phase == PhaseVoting || phase == PhaseChecking && c.phase == PhaseChecking {
		c.recovery.witnesses.add(node)
	}
}

// advancePhase completes the steps of the restart check and of recovery.
func (c *Core) advancePhase() {
	r := &c.recovery
	switch {
	case c.phase == PhaseVoting || r.witnesses.count() < c.majority:
	case c.phase == PhaseChecking:
		// One peer may be the only witness of a lost vote, so all get time to answer.
		if r.witnesses.count() == len(c.lanes) || c.isDue(c.phaseSince+c.timing.maxRetry) {
			c.enterPhase(PhaseVoting)
		}
	case r.requestID == 0:
		c.disks[c.self] = DiskVersion{Incarnation: c.disks[c.self].Incarnation + 1}
		r.requestID = c.newRequestID()
		c.sendRecoveryRequests()
	case r.repliers.count() >= c.majority && c.hasReachedTargets():
		c.enterPhase(PhaseVoting)
		c.writes.isRequired = true
		c.counters.DisksRecovered++
	}
}

func (c *Core) hasReachedTargets() bool {
	for index, lane := range c.lanes {
		if lane.firstUnchosen < c.recovery.targets[index] {
			return false
		}
	}
	return true
}

// sendRecoveryRequests starts or repeats step 2, if it is under way.
func (c *Core) sendRecoveryRequests() {
	if r := &c.recovery; r.requestID != 0 && r.repliers.count() < c.majority {
		c.broadcast(recoveryRequest{r.requestID, c.listFirstUnchosen()}, r.repliers)
	}
}

func (c *Core) handleRecoveryRequest(from NodeID, request recoveryRequest) {
	reply := recoveryReply{id: request.id}
	remainingBytes := c.limits.recoveryBytes
	for index, lane := range c.lanes {
		state := lane.buildPromise(request.starts[index], remainingBytes)
		if state.limit != 0 {
			return // the sender asks again when it has learned more
		}
		reply.lanes = append(reply.lanes, state)
		remainingBytes -= sumSizes(state.entries)
	}
	c.writes.isRequired = true
	c.sendWhenDurable(from, reply)
}

func (c *Core) handleRecoveryReply(from NodeID, reply recoveryReply) {
	r := &c.recovery
	if reply.id != r.requestID || c.isBacklogged() {
		return
	}
	r.repliers.add(from)
	for index, lane := range c.lanes {
		state := reply.lanes[index]
		c.raisePromise(lane, state.ballot)
		for _, entry := range state.entries {
			c.storeAccepted(lane, entry)
		}
		r.targets[index] = max(r.targets[index], state.firstUnchosen)
		c.fetchIfBehind(lane, from, state.firstUnchosen)
	}
}
