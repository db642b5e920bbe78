package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newOpenCluster returns an idle cluster in which every lane has had a commit, so
// that proxies may skip for it.
func newOpenCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 5)
	c.commitOrdered(4, "first")
	c.commitOrdered(0, "second")
	c.run(20 * time.Millisecond)
	return c
}

func (c *testCluster) countRecords() (count int) {
	for _, node := range c.nodes {
		count += len(node.disk.records)
	}
	return count
}

func TestOrderedCommandTakesOneRoundTripAndOneWrite(t *testing.T) {
	c := newOpenCluster(t)
	for _, node := range []NodeID{0, 0, 3, 2, 2, 4} {
		messageCount, recordCount := c.messageCount, c.countRecords()
		require.Equal(t, 2*testNetworkDelay+testWriteLatency, c.commitOrdered(node, "x"))
		c.run(50 * time.Millisecond)
		require.LessOrEqual(t, c.messageCount-messageCount, 4*4, "Accept, consent, vote and Commit for each peer")
		require.Equal(t, len(c.nodes), c.countRecords()-recordCount)
	}
}

func TestCommutativeBatchLeavesNoSkipToWrite(t *testing.T) {
	c := newOpenCluster(t)
	recordCount := c.countRecords()
	proposal := c.propose(0, "x")
	c.run(50 * time.Millisecond)
	require.Equal(t, len(c.nodes), c.countRecords()-recordCount)
	for _, node := range c.nodes {
		require.GreaterOrEqual(t, node.core.applied, proposal.slot)
	}
}

func TestPredecessorIsAdjacent(t *testing.T) {
	require.Equal(t, Ballot{1, 2, ProcessID{14: 6, 15: 0xff}}, Ballot{1, 2, ProcessID{14: 7}}.getPredecessor())
	require.Equal(t, Ballot{1, 2, ProcessID{0: 3, 15: 8}}, Ballot{1, 2, ProcessID{0: 3, 15: 9}}.getPredecessor())
}

// The proxy's no-op reaches every acceptor before the batch that the owner has
// proposed for the same slot. Node 4 never gets the batch from its owner.
func TestOwnersBatchOverridesProxySkip(t *testing.T) {
	c := newOpenCluster(t)
	c.holdAndDrop(matchSentBy[accept](1, 4), func(from, to NodeID, p payload) bool { return from == 1 && to == 4 && is[accept](p) })
	owned, ordered := c.propose(1, "owned"), c.proposeOrdered(0, "ordered")
	require.Less(t, owned.slot, ordered.slot)
	c.run(3 * time.Millisecond)
	require.False(t, ordered.isApplied)
	c.release()
	c.runUntil("all have the batch", func() bool { return ordered.isApplied && c.nodes[4].delivered[owned.slot] })
}

func TestProxySkipWaitsForDisksOfMajority(t *testing.T) {
	c := newOpenCluster(t)
	for _, node := range c.nodes[2:] {
		node.writeLatency = time.Hour
	}
	c.observe(func(_ NodeID, p payload) { require.False(t, is[skipCommit](p)) })
	c.proposeOrdered(0, "x")
	c.run(100 * time.Millisecond)
}

// x is chosen, but only its crashed owner knows. The revoker has yet to propose it again.
func TestProxyLeavesRecoveredSlotsAlone(t *testing.T) {
	c := newOpenCluster(t)
	c.drop(matchSentBy[commit](1), matchSentBy[skipRequest](1), matchSentBy[accept](1, 2, 3))
	first, second := c.propose(1, "x"), c.propose(1, "y")
	c.runUntil("y is chosen", func() bool { return second.isChosen })
	c.crash(1)
	c.drop(func(_, _ NodeID, p payload) bool { return is[accept](p) && p.(accept).entry.First == second.slot })
	c.forcePrepare(2, 1)
	c.waitUntilChosen(0, first.slot)

	c.observe(func(_ NodeID, p payload) {
		require.False(t, is[skipRequest](p) && p.(skipRequest).first == second.slot)
	})
	c.proposeOrdered(0, "z")
	c.drop()
	c.runUntil("node 0 has y", func() bool { return c.nodes[0].delivered[second.slot] })
}

// The proxy fetches the no-op to which the owner's batch has lost. A commit with
// the owner's ballot would choose that batch at the nodes that accepted it.
func TestProxyDoesNotCommitFetchedSlots(t *testing.T) {
	c := newOpenCluster(t)
	c.drop(matchSentBy[accept](1), matchSentBy[skipRequest](1))
	lost := c.propose(1, "lost")
	c.proposeOrdered(0, "x")
	c.proposeOrdered(0, "y")
	c.run(2 * time.Millisecond)
	lane := c.nodes[0].core.lanes[1]
	require.Equal(t, lost.slot+5, lane.proxySkips[1].consentFirst)

	c.observe(func(_ NodeID, p payload) { require.False(t, is[skipCommit](p)) })
	c.deliver(2, 0, fetchReply{firstUnchosen: lost.slot + 5, entries: []Entry{{First: lost.slot, Last: lost.slot}}})
	require.Equal(t, lost.slot+5, lane.firstUnchosen)
}

func TestSkipVoteOfWipedDiskIsDiscarded(t *testing.T) {
	c := newOpenCluster(t)
	c.drop(matchSentBy[skipRequest](0, 1), matchSentBy[accept](1))
	c.proposeOrdered(0, "x")
	c.run(2 * time.Millisecond)
	core := c.nodes[0].core
	require.Equal(t, 2, core.lanes[1].proxySkips[0].voters.count())
	core.mergeDiskVersions([]DiskVersion{1: {Incarnation: 2}})
	require.Equal(t, 1, core.lanes[1].proxySkips[0].voters.count())
}

func TestCrashedProxyDelaysNoBatch(t *testing.T) {
	c := newOpenCluster(t)
	c.proposeOrdered(0, "x")
	c.crash(0)
	c.run(2 * testNetworkDelay)
	require.NotEmpty(t, c.nodes[1].core.lanes[1].leader.listDeferred())
	c.requireFastCommit(1, "y")
}

func TestLeaderSendsSkipThatProxyAbandons(t *testing.T) {
	c := newOpenCluster(t)
	c.drop(matchAll[skipVote])
	timing := c.nodes[0].core.timing
	require.Less(t, c.commitOrdered(0, "x"), timing.skipDelay+2*maxCommitLatency)
}
