package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Core is one node's state. It is not safe for concurrent use.
type Core struct {
	parameters
	random *rand.Rand

	now        time.Duration
	phase      Phase
	phaseSince time.Duration
	disks      []DiskVersion // newest known version of each node's disk
	lanes      []*lane

	logPositions

	proposals        []Slot        // own batches without an outcome, ascending
	unappliedOrdered []ChosenBatch // output as chosen and not yet as ordered, ascending
	snapshotRequest  *SnapshotRequest

	writes        writeQueue
	probes        probeState
	rejoin        rejoinState
	recovery      recoveryState
	reads         []readRound
	readPeers     nodeSet // the first majority to answer the last read round
	readBacklog   readBacklog
	idleAt        time.Duration // see countRequest
	lastRequestID uint64        // starts at random, so that replies to an earlier process match nothing

	outboxes []outbox // by destination, this node included
	output   Output
	counters Counters
}

// parameters are constant for the life of a Core.
type parameters struct {
	self     NodeID
	process  ProcessID
	window   Slot
	stride   Slot // the node count
	majority int
	limits   limits
	timing   timing
}

// logPositions has the slots that bound the log.
type logPositions struct {
	// truncated ≤ applied ≤ frontier.
	truncated Slot // slots at or below it are only in the snapshot
	applied   Slot // end of the chosen prefix that has been output
	frontier  Slot // highest slot in use anywhere; every lane must reach it
	awaited   Slot // highest slot that some node needs in the chosen prefix at once

	advanceTarget  Slot          // see AdvanceTo
	frontierJumpAt time.Duration // when the frontier last moved by a large step
	frontierMarks  []frontierMark
}

// lane is one Multi-Paxos log.
//
// firstUndelivered ≤ firstUnchosen. The log has the chosen value of every slot
// between Core.truncated and firstUnchosen, and accepted values above.
type lane struct {
	owner            NodeID
	log              laneLog
	promised         Ballot
	firstUnchosen    Slot
	firstUndelivered Slot

	lastCommit  commit        // kept for entries that arrive after it
	fetchStart  Slot          // of the last fetch, until its reply
	backlogEnd  Slot          // a peer has chosen the lane up to here, and one fetch reply did not reach that
	nextFetchAt time.Duration // no new fetch starts earlier
	fetches     sentRequest   // until their replies
	busyUntil   time.Duration // shortly after the lane's last batch
	stall       stallTimer
	leader      *leader // nil unless this node holds or seeks the lane
	proxySkips  []proxySkip
}

// busyRequestCount requests beyond one in each timing.busyInterval make a node busy.
const busyRequestCount = 16

// noLimit is above every slot.
const noLimit Slot = math.MaxUint64

// New returns a Core that awaits ReplayRecord and Start.
func New(config Config) (*Core, error) {
	config.Window = cmp.Or(config.Window, DefaultWindow)
	config.RevocationTimeout = cmp.Or(config.RevocationTimeout, DefaultRevocationTimeout)
	if err := config.validate(); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(
		binary.LittleEndian.Uint64(config.Process[:8]), binary.LittleEndian.Uint64(config.Process[8:])))
	c := &Core{
		parameters: parameters{
			self:     config.Self,
			process:  config.Process,
			window:   config.Window,
			stride:   Slot(config.NodeCount),
			majority: config.NodeCount/2 + 1,
			limits:   defaultLimits,
			timing:   newTiming(config.RevocationTimeout),
		},
		random:        random,
		disks:         make([]DiskVersion, config.NodeCount),
		logPositions:  logPositions{applied: config.SnapshotIndex},
		probes:        probeState{nonce: random.Uint64(), reports: make([]report, config.NodeCount)},
		lastRequestID: random.Uint64() >> 1,
		outboxes:      make([]outbox, config.NodeCount),
	}
	for owner := range NodeID(config.NodeCount) {
		c.lanes = append(c.lanes, &lane{owner: owner, log: laneLog{stride: c.stride}})
	}
	return c, nil
}

// findSlotAbove returns the first slot of lane that is above slot.
func findSlotAbove(slot Slot, lane NodeID, stride Slot) Slot {
	return slot + 1 + (Slot(lane)+stride-(slot+1)%stride)%stride
}

func (c *Core) getLane(slot Slot) *lane { return c.lanes[slot%c.stride] }

func (c *Core) listFirstUnchosen() []Slot {
	slots := make([]Slot, len(c.lanes))
	for index, lane := range c.lanes {
		slots[index] = lane.firstUnchosen
	}
	return slots
}

func (c *Core) newRequestID() uint64 {
	c.lastRequestID++
	return c.lastRequestID
}

// SetTime sets the time of the inputs that follow. It is monotonic, not
// negative, and has any origin.
func (c *Core) SetTime(now time.Duration) { c.now = max(c.now, now) }

// Receive handles a peer's message. It returns an error if the message does not
// fit this cluster.
func (c *Core) Receive(message Message) error {
	switch {
	case len(message.disks) != len(c.lanes):
		return fmt.Errorf("node %d has a node count of %d, expected %d", message.From, len(message.disks), len(c.lanes))
	case message.window != c.window:
		return fmt.Errorf("node %d has a window of %d slots, expected %d", message.From, message.window, c.window)
	case message.To != c.self || message.From == c.self:
		return fmt.Errorf("node %d received a message from node %d to node %d", c.self, message.From, message.To)
	}
	c.mergeDiskVersions(message.disks)
	c.raiseFrontier(message.frontier)
	c.awaited = max(c.awaited, message.awaited)

	isSuperseded := message.disks[message.From].Incarnation < c.disks[message.From].Incarnation
	for _, p := range message.payloads {
		if isSuperseded && isVote(p) {
			c.counters.SupersededVotes++
			continue
		}
		c.dispatch(message.From, p)
	}
	return nil
}

// isVote reports whether p counts toward a quorum.
func isVote(p payload) bool {
	switch p.(type) {
	case promise, accepted, skipVote, probeReply, readReply, recoveryReply:
		return true
	}
	return false
}

// dispatch handles p if the phase allows it: a checking node only exchanges
// probes, and a recovering node also learns.
func (c *Core) dispatch(from NodeID, p payload) {
	switch p := p.(type) {
	case probe:
		c.handleProbe(from, p)
	case probeReply:
		c.handleProbeReply(from, p)
	case fetchReply:
		if c.phase != PhaseChecking {
			c.handleFetchReply(from, p)
		}
	case recoveryReply:
		if c.phase == PhaseRecovering {
			c.handleRecoveryReply(from, p)
		}
	default:
		if c.phase == PhaseVoting {
			c.dispatchVoting(from, p)
		}
	}
}

func (c *Core) dispatchVoting(from NodeID, p payload) {
	switch p := p.(type) {
	case prepare:
		c.handlePrepare(from, p)
	case promise:
		c.handlePromise(from, p)
	case accept:
		c.handleAccept(from, p)
	case accepted:
		c.handleAccepted(from, p)
	case reject:
		c.raisePromise(c.lanes[p.lane], p.promised)
	case commit:
		c.handleCommit(from, p)
	case skipRequest:
		c.handleSkipRequest(from, p)
	case skipVote:
		c.handleSkipVote(from, p)
	case skipConsent:
		c.handleSkipConsent(p)
	case skipCommit:
		c.handleSkipCommit(from, p)
	case fetch:
		c.handleFetch(from, p)
	case readRequest:
		c.handleReadRequest(from, p)
	case readReply:
		c.handleReadReply(from, p)
	case recoveryRequest:
		c.handleRecoveryRequest(from, p)
	}
}

// countRequest adds a proposal or a read round to a leaky bucket, which is empty at idleAt.
func (c *Core) countRequest() {
	c.idleAt = min(max(c.idleAt, c.now)+c.timing.busyInterval, c.now+2*busyRequestCount*c.timing.busyInterval)
}

// isBusy reports whether this node has so many requests that it should save messages, at
// the cost of a short delay when a peer fails or the requests end.
func (c *Core) isBusy() bool { return c.idleAt-c.now > busyRequestCount*c.timing.busyInterval }

// isDue reports whether deadline has come, and otherwise schedules a wake-up.
func (c *Core) isDue(deadline time.Duration) bool {
	if deadline <= c.now {
		return true
	}
	c.wakeAt(deadline)
	return false
}

func (c *Core) wakeAt(deadline time.Duration) {
	c.output.Deadline = min(c.output.Deadline, deadline)
}

// TakeOutput runs the due timers and returns the pending work.
func (c *Core) TakeOutput() *Output {
	c.output.reset()
	for {
		c.dispatchLoopback()
		c.output.Deadline = math.MaxInt64
		c.deliverChosen()
		c.advancePhase()
		if c.phase == PhaseVoting {
			c.advanceFrontier()
			c.trackStalls()
			c.startTakeovers()
			for _, lane := range c.lanes {
				c.runLeader(lane)
				c.finishProxySkips(lane)
			}
		}
		c.markOverdueReads()
		c.runProbes()
		if len(c.outboxes[c.self].payloads) == 0 {
			break
		}
	}
	c.runReads()
	c.flushOutboxes()
	c.output.AppliedIndex = c.applied
	c.output.Snapshot, c.snapshotRequest = c.snapshotRequest, nil
	return &c.output
}
