package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testWindow       = 400
	testNetworkDelay = 200 * time.Microsecond
	testWriteLatency = time.Millisecond
)

// testCluster runs cores in simulated time, with every message and record passing
// through its codec. After each step it checks agreement, delivery order, the
// outcome of proposals and the completeness of read rounds.
type testCluster struct {
	t      testing.TB
	random *rand.Rand
	limits limits
	now    time.Duration
	nodes  []*testNode

	// route, if not nil, returns the routing of each payload.
	route    func(from, to NodeID, p payload) routing
	inflight []packet
	held     []packet

	chosen       map[Slot]string // the data of each chosen slot; empty for a no-op
	chosenOrder  []ChosenBatch   // in the order in which any node first output them
	lostCommands map[string]bool
	messageCount int
}

// routing is what the network does with a payload, beyond its normal delay.
type routing struct {
	isDropped, isHeld, isDuplicated bool
	delay                           time.Duration
}

type packet struct {
	to        NodeID
	data      []byte
	deliverAt time.Duration
}

type testDisk struct {
	records       [][]byte
	snapshotIndex Slot
}

type testNode struct {
	id   NodeID
	core *Core // nil while the node is down
	disk testDisk

	isPaused         bool
	refusesSnapshots bool
	writeLatency     time.Duration
	write            *Write
	writeDoneAt      time.Duration
	deadline         time.Duration

	checkedEnd  []Slot // for each lane, the end of the prefix compared with the cluster's
	delivered   map[Slot]bool
	lastOrdered Slot
	proposals   map[Slot]*testProposal
	reads       map[ReadID]*testRead
}

type testProposal struct {
	command                     string
	slot                        Slot
	proposedAt, chosenAt        time.Duration
	isChosen, isApplied, isLost bool
	isUnknown                   bool
	appliedAt                   time.Duration
}

type testRead struct {
	id          ReadID
	chosenCount int // length of chosenOrder at the start
	result      *ReadResult
}

// newTestCluster returns a bootstrapped cluster in which each node leads its lane.
func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	c := newSeededCluster(t, nodeCount, 1, defaultLimits)
	c.runUntil("all lanes are ready", func() bool { return !slices.ContainsFunc(c.nodes, isNotReady) })
	c.run(10 * time.Millisecond)
	return c
}

func isNotReady(node *testNode) bool { return !node.isReady() }

func (n *testNode) isReady() bool {
	if n.core == nil || n.isPaused {
		return false
	}
	slot, isReady := n.core.NextSlot()
	return isReady && slot <= n.core.applied+n.core.window
}

func newSeededCluster(t testing.TB, nodeCount int, seed uint64, limits limits) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), limits: limits,
		chosen: map[Slot]string{}, lostCommands: map[string]bool{},
	}
	for id := range NodeID(nodeCount) {
		disk := testDisk{records: [][]byte{NewBootstrapWrite(nodeCount, 0).AppendTo(nil)}}
		c.nodes = append(c.nodes, &testNode{id: id, disk: disk, writeLatency: testWriteLatency})
	}
	for id := range NodeID(nodeCount) {
		c.restart(id)
	}
	return c
}

// crash stops the nodes, which lose their unsynced writes.
func (c *testCluster) crash(ids ...NodeID) {
	for _, id := range ids {
		c.nodes[id].core, c.nodes[id].write, c.nodes[id].isPaused = nil, nil, false
	}
}

func (c *testCluster) restart(id NodeID) {
	c.crash(id)
	node := c.nodes[id]
	config := Config{Self: id, NodeCount: len(c.nodes), Window: testWindow, SnapshotIndex: node.disk.snapshotIndex}
	binary.LittleEndian.PutUint64(config.Process[:], c.random.Uint64()|1)
	core, err := New(config)
	require.NoError(c.t, err)
	core.limits = c.limits
	for _, record := range node.disk.records {
		_, err := core.ReplayRecord(record)
		require.NoError(c.t, err)
	}
	require.NoError(c.t, core.Start(c.now))
	node.core, node.deadline = core, c.now
	node.checkedEnd = make([]Slot, len(c.nodes))
	node.proposals, node.reads = map[Slot]*testProposal{}, map[ReadID]*testRead{}
	node.delivered, node.lastOrdered = map[Slot]bool{}, node.disk.snapshotIndex
}

func (c *testCluster) restartWithDisk(id NodeID, disk testDisk) {
	c.nodes[id].disk = disk
	c.restart(id)
}

func (c *testCluster) copyDisk(id NodeID) testDisk {
	disk := c.nodes[id].disk
	return testDisk{slices.Clone(disk.records), disk.snapshotIndex}
}

// takeSnapshot truncates the node's log at its applied index.
func (c *testCluster) takeSnapshot(id NodeID) {
	node := c.nodes[id]
	node.disk.snapshotIndex = node.core.applied
	node.core.Truncate(node.core.applied)
}

func (c *testCluster) installSnapshot(id NodeID, index Slot) {
	node := c.nodes[id]
	node.disk.snapshotIndex, node.lastOrdered, node.deadline = index, index, c.now
	clear(node.delivered)
	node.core.InstallSnapshot(index)
}

func (c *testCluster) proposeBatch(id NodeID, batch *Batch) *testProposal {
	node := c.nodes[id]
	node.core.SetTime(c.now)
	slot, err := node.core.Propose(batch, node.core.applied)
	require.NoError(c.t, err)
	proposal := &testProposal{command: string(batch.Data), slot: slot, proposedAt: c.now}
	node.proposals[slot] = proposal
	c.flush(node)
	return proposal
}

func (c *testCluster) propose(id NodeID, command string, keys ...uint64) *testProposal {
	return c.proposeBatch(id, &Batch{Data: []byte(command), ConflictKeys: keys})
}

func (c *testCluster) proposeOrdered(id NodeID, command string, keys ...uint64) *testProposal {
	return c.proposeBatch(id, &Batch{Data: []byte(command), ConflictKeys: keys, HasOrdered: true})
}

func (c *testCluster) startRead(id NodeID) *testRead {
	node := c.nodes[id]
	read := &testRead{id: node.core.StartRead(), chosenCount: len(c.chosenOrder)}
	node.reads[read.id] = read
	c.flush(node)
	return read
}

// release delivers the held payloads.
func (c *testCluster) release() {
	c.inflight, c.held = append(c.inflight, c.held...), nil
}

func (c *testCluster) run(duration time.Duration) {
	end := c.now + duration
	for c.step(end) {
	}
}

// runUntil runs until isDone, and returns the simulated time that it took.
func (c *testCluster) runUntil(description string, isDone func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !isDone() {
		if !c.step(start + 10*time.Second) {
			c.t.Fatalf("timeout after 10s of simulated time, waiting until %s", description)
		}
	}
	return c.now - start
}

// step handles all events of the next instant, unless it is after end.
func (c *testCluster) step(end time.Duration) bool {
	next := end + 1
	for _, packet := range c.inflight {
		if !c.nodes[packet.to].isPaused {
			next = min(next, packet.deliverAt)
		}
	}
	for _, node := range c.nodes {
		if node.core != nil && !node.isPaused {
			next = min(next, node.deadline)
			if node.write != nil {
				next = min(next, node.writeDoneAt)
			}
		}
	}
	if next > end {
		c.now = end
		return false
	}
	c.now = max(c.now, next)
	c.deliverPackets()
	for _, node := range c.nodes {
		if node.core == nil || node.isPaused {
			continue
		}
		if node.write != nil && node.writeDoneAt <= c.now {
			node.disk.records = append(node.disk.records, node.write.AppendTo(nil))
			node.write, node.deadline = nil, c.now
			node.core.SetTime(c.now)
			node.core.MarkDurable()
		}
		if node.deadline <= c.now {
			c.flush(node)
		}
	}
	return true
}

func (c *testCluster) deliverPackets() {
	c.inflight = slices.DeleteFunc(c.inflight, func(packet packet) bool {
		node := c.nodes[packet.to]
		if packet.deliverAt > c.now || node.isPaused {
			return false
		}
		if node.core != nil {
			message, err := DecodeMessage(packet.data)
			if err == nil {
				node.core.SetTime(c.now)
				err = node.core.Receive(message)
			}
			if err != nil {
				c.t.Fatal(err)
			}
			node.deadline = c.now
		}
		return true
	})
}

func (c *testCluster) flush(node *testNode) {
	node.core.SetTime(c.now)
	output := node.core.TakeOutput()
	if node.deadline = output.Deadline; node.deadline <= c.now {
		c.t.Fatalf("node %d has deadline %v at time %v", node.id, node.deadline, c.now)
	}
	for _, message := range output.Messages {
		c.transmit(message)
	}
	if write := node.core.TakeWrite(); write != nil {
		node.write, node.writeDoneAt = write, c.now+node.writeLatency
	}
	c.checkOutput(node, output)
	if request := output.Snapshot; request != nil && !node.refusesSnapshots {
		if index := c.nodes[request.Peer].disk.snapshotIndex; index > output.AppliedIndex {
			c.installSnapshot(node.id, index)
		}
	}
}

func (c *testCluster) transmit(message Message) {
	c.messageCount++
	payloads := message.payloads
	for index, p := range payloads {
		var fate routing
		if c.route != nil {
			fate = c.route(message.From, message.To, p)
		}
		message.payloads = payloads[index : index+1]
		packet := packet{message.To, message.AppendTo(nil), c.now + testNetworkDelay + fate.delay}
		switch {
		case fate.isDropped:
		case fate.isHeld:
			c.held = append(c.held, packet)
		case fate.isDuplicated:
			duplicate := packet
			duplicate.deliverAt += time.Duration(c.random.Int64N(int64(300 * time.Millisecond)))
			c.inflight = append(c.inflight, packet, duplicate)
		default:
			c.inflight = append(c.inflight, packet)
		}
	}
}
