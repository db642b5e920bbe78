package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// makeBusy runs read rounds at a node until it is busy, and leaves it so for a while.
func (c *testCluster) makeBusy(id NodeID) {
	for range 3 * busyRequestCount {
		c.finishRead(id)
	}
	require.True(c.t, c.nodes[id].core.isBusy())
}

func (c *testCluster) measureRead(id NodeID) (latency time.Duration, messageCount int) {
	start, startCount := c.now, c.messageCount
	c.finishRead(id)
	return c.now - start, c.messageCount - startCount
}

func TestBusyNodeReadsFromOneMajority(t *testing.T) {
	c := newTestCluster(t, 5)
	c.makeBusy(0)
	latency, messageCount := c.measureRead(0)
	require.Equal(t, 2*testNetworkDelay, latency)
	require.Equal(t, 4, messageCount)

	c.run(200 * time.Millisecond)
	_, messageCount = c.measureRead(0)
	require.Equal(t, 8, messageCount, "the node is no longer busy")
}

func TestFailedPeersDelayOneRoundOfBusyNode(t *testing.T) {
	forEachPair(t, 5, func(c *testCluster, first, second NodeID) {
		if second == 0 {
			return
		}
		c.makeBusy(0)
		c.crash(first, second)
		latency, _ := c.measureRead(0)
		require.LessOrEqual(t, latency, 2*time.Millisecond+2*testNetworkDelay)
		latency, _ = c.measureRead(0)
		require.Equal(t, 2*testNetworkDelay, latency)
	})
}

func TestBusyNodeSendsCommitWithNextMessage(t *testing.T) {
	c := newOpenCluster(t)
	c.makeBusy(0)
	first := c.propose(0, "x")
	c.run(2*testNetworkDelay + testWriteLatency + 2*testNetworkDelay)
	require.True(t, first.isChosen)
	require.False(t, c.nodes[1].delivered[first.slot])

	last := c.propose(0, "y")
	c.run(testNetworkDelay)
	require.True(t, c.nodes[1].delivered[first.slot])
	c.runUntil("y is chosen", func() bool { return last.isChosen })
	c.run(2*time.Millisecond + testNetworkDelay)
	require.True(t, c.nodes[1].delivered[last.slot], "no message has followed")
}

func TestBusyNodeDoesNotDelayOrderedCommand(t *testing.T) {
	c := newOpenCluster(t)
	c.makeBusy(1)
	earlier := c.propose(1, "x")
	c.run(testNetworkDelay)
	ordered := c.proposeOrdered(0, "y")
	require.Less(t, earlier.slot, ordered.slot)
	require.LessOrEqual(t, c.runUntil("y is applied", func() bool { return ordered.isApplied }), maxCommitLatency)
}
