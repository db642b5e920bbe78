package consensus

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) finishRead(id NodeID) *ReadResult {
	read := c.startRead(id)
	c.runUntil("the read is done", func() bool { return read.result != nil })
	return read.result
}

// The batch is acknowledged at node 0, which then crashes. No other node knows
// that it is chosen, and the reader has never seen it.
func TestReadFindsAcknowledgedBatch(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchSentBy[accept](0, 1, 2), matchAll[commit])
	proposal := c.propose(0, "delete", 42)
	c.runUntil("the delete is chosen", func() bool { return proposal.isChosen })
	c.crash(0, 1)
	c.drop()
	require.Equal(t, []PendingBatch{{proposal.slot, []uint64{42}}}, c.finishRead(4).Pending)
	c.runUntil("the reader has applied it", func() bool { return c.nodes[4].core.IsApplied(proposal.slot) })
	require.Empty(t, c.finishRead(4).Pending)
}

func TestReadReportsChosenBatchThatAwaitsItsTurn(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(func(from, to NodeID, p payload) bool {
		return to == 2 && (from == 1 && !is[readReply](p) || is[fetchReply](p))
	})
	c.commitOrdered(0, "x")
	ordered, commutative := c.proposeOrdered(0, "ordered", 1), c.propose(0, "commutative", 2)
	c.runUntil("node 2 has both", func() bool { return c.nodes[2].delivered[commutative.slot] })
	require.Contains(t, c.finishRead(2).Pending, PendingBatch{ordered.slot, []uint64{1}})
	require.NotContains(t, c.finishRead(2).Pending, PendingBatch{commutative.slot, []uint64{2}})
}

func TestReadBehindTruncationHasBarrier(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(matchCrossing(2))
	c.commitOrdered(0, "x")
	c.commitOrdered(0, "y")
	c.takeSnapshot(0)
	c.crash(1)
	c.drop()
	c.nodes[2].refusesSnapshots = true
	require.Equal(t, c.nodes[0].core.truncated, c.finishRead(2).Barrier)
}

// A request that was delayed for a long time must cost no more than a recent one.
func TestReadFarBehindIsAnsweredWithoutScan(t *testing.T) {
	c := newTestCluster(t, 3)
	core := c.nodes[0].core
	stale := readRequest{starts: core.listFirstUnchosen()}
	for index := range core.limits.readEntryCount {
		c.commitOrdered(0, strconv.Itoa(index))
	}
	var reply readReply
	require.Zero(t, testing.AllocsPerRun(1, func() { reply = core.buildReadReply(stale) }))
	require.Equal(t, readReply{barrier: core.frontier}, reply)
}

func TestReadDoesNotWaitForDisks(t *testing.T) {
	c := newTestCluster(t, 5)
	for _, node := range c.nodes {
		node.writeLatency = time.Hour
	}
	c.propose(1, "x")
	start := c.now
	c.finishRead(0)
	require.Equal(t, 2*testNetworkDelay, c.now-start)
}

func TestReadIgnoresRepliesToEarlierProcess(t *testing.T) {
	c := newTestCluster(t, 3)
	c.restart(0)
	c.waitUntilVoting(0)
	c.holdAndDrop(matchAll[readReply])
	c.startRead(0)
	c.run(time.Millisecond)
	c.restart(0)
	c.waitUntilVoting(0)
	c.drop(matchAll[readRequest])
	read := c.startRead(0)
	c.release()
	c.run(time.Second)
	require.Nil(t, read.result)
}

func TestMinorityCompletesNothing(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchCrossing(0, 1))
	proposal, read, canceled := c.propose(0, "x"), c.startRead(0), c.startRead(0)
	c.run(5 * time.Second)
	require.False(t, proposal.isChosen || read.result != nil || c.nodes[0].core.Status().HasQuorum)
	require.True(t, c.nodes[2].core.Status().HasQuorum)

	c.nodes[0].core.CancelRead(canceled.id)
	c.drop()
	c.runUntil("the read is done", func() bool { return read.result != nil })
	c.run(time.Second)
	require.Nil(t, canceled.result)
}
