package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxCommitLatency is one round trip, the write in progress, and the vote's write.
const maxCommitLatency = 2*testNetworkDelay + 2*testWriteLatency

// rule selects payloads in transit.
type rule func(from, to NodeID, p payload) bool

func is[T payload](p payload) bool {
	_, matches := p.(T)
	return matches
}

func matchAll[T payload](_, _ NodeID, p payload) bool { return is[T](p) }

// matchCrossing selects all traffic between the given nodes and the others.
func matchCrossing(side ...NodeID) rule {
	return func(from, to NodeID, _ payload) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	}
}

// matchSentBy selects the payloads of type T from a node, except those to the
// given receivers.
func matchSentBy[T payload](sender NodeID, except ...NodeID) rule {
	return func(from, to NodeID, p payload) bool {
		return from == sender && is[T](p) && !slices.Contains(except, to)
	}
}

// drop makes the network lose what any rule selects, and deliver all else.
func (c *testCluster) drop(rules ...rule) {
	c.holdAndDrop(func(NodeID, NodeID, payload) bool { return false }, rules...)
}

// holdAndDrop is drop, except that what hold selects waits for release.
func (c *testCluster) holdAndDrop(hold rule, rules ...rule) {
	c.route = func(from, to NodeID, p payload) routing {
		if hold(from, to, p) {
			return routing{isHeld: true}
		}
		return routing{isDropped: slices.ContainsFunc(rules, func(r rule) bool { return r(from, to, p) })}
	}
}

// observe calls observer for each payload that is sent, on top of the current rules.
func (c *testCluster) observe(observer func(from NodeID, p payload)) {
	route := c.route
	c.route = func(from, to NodeID, p payload) routing {
		observer(from, p)
		if route == nil {
			return routing{}
		}
		return route(from, to, p)
	}
}

// commitOrdered returns how long the node took to get its lane and apply a command.
func (c *testCluster) commitOrdered(id NodeID, command string) time.Duration {
	c.t.Helper()
	start := c.now
	c.runUntil("the lane is ready", c.nodes[id].isReady)
	proposal := c.proposeOrdered(id, command)
	c.runUntil(command+" is applied", func() bool { return proposal.isApplied })
	return c.now - start
}

func (c *testCluster) requireFastCommit(id NodeID, command string) {
	c.t.Helper()
	proposal := c.propose(id, command)
	require.LessOrEqual(c.t, c.runUntil(command+" is chosen", func() bool { return proposal.isChosen }), maxCommitLatency)
}

func (c *testCluster) waitUntilChosen(id NodeID, slot Slot) {
	c.t.Helper()
	c.runUntil("the slot is chosen", func() bool { return c.nodes[id].core.getLane(slot).firstUnchosen > slot })
}

func (c *testCluster) waitUntilVoting(id NodeID) {
	c.t.Helper()
	c.runUntil("the node votes", func() bool { return c.nodes[id].core.phase == PhaseVoting })
}

// forcePrepare starts a takeover that the timers would not.
func (c *testCluster) forcePrepare(id, lane NodeID) {
	core := c.nodes[id].core
	core.SetTime(c.now)
	core.startPrepare(core.lanes[lane])
	c.flush(c.nodes[id])
}

// deliver passes payloads from another node to a core, outside the network.
func (c *testCluster) deliver(from, to NodeID, payloads ...payload) {
	node := c.nodes[to]
	require.NoError(c.t, node.core.Receive(Message{From: from, To: to, window: testWindow, disks: node.core.disks, payloads: payloads}))
	c.flush(node)
}

func (c *testCluster) sumCounter(counter func(Counters) uint64) (total uint64) {
	for _, node := range c.nodes {
		if node.core != nil {
			total += counter(node.core.counters)
		}
	}
	return total
}

func getRevocations(counters Counters) uint64 { return counters.Revocations }

func forEachPair(t *testing.T, nodeCount NodeID, test func(c *testCluster, first, second NodeID)) {
	for first := range nodeCount {
		for second := range first {
			test(newTestCluster(t, int(nodeCount)), first, second)
		}
	}
}
