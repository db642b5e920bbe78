package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const maxOrderedLatency = 100 * time.Millisecond

func TestAnyTwoNodesMayCrash(t *testing.T) {
	forEachPair(t, 5, func(c *testCluster, first, second NodeID) {
		c.propose(first, "in flight")
		c.crash(first, second)
		for _, node := range c.nodes {
			if node.core != nil {
				c.requireFastCommit(node.id, fmt.Sprint("commutative ", node.id))
				require.Less(t, c.commitOrdered(node.id, fmt.Sprint("ordered ", node.id)), maxOrderedLatency)
			}
		}
	})
}

func TestRevokerSkipsUntilOwnerReturns(t *testing.T) {
	c := newTestCluster(t, 5)
	c.nodes[0].isPaused = true
	c.commitOrdered(2, "x")
	c.commitOrdered(2, "y")
	require.Less(t, c.commitOrdered(2, "z"), 5*time.Millisecond)
	require.Equal(t, NodeID(1), c.nodes[2].core.Status().Lanes[0].Promised.Node)

	c.nodes[0].isPaused = false
	c.run(10 * time.Millisecond)
	c.requireFastCommit(0, "back")
	require.Equal(t, uint64(1), c.sumCounter(getRevocations))
}

// The owner is alive and no peer has timed out on it, but its ballot is rejected.
func TestOwnerRejoinsWhenRevokerCrashesAfterPrepare(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchSentBy[prepare](1, 2, 3, 4))
	c.forcePrepare(1, 0)
	c.crash(1)
	c.run(5 * time.Millisecond)
	proposal := c.propose(0, "x")
	c.runUntil("x has an outcome", func() bool { return proposal.isChosen || proposal.isLost })
	require.Less(t, c.commitOrdered(0, "y"), maxOrderedLatency)
}

func TestNodeThatCannotReceivePreemptsNobody(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(func(_, to NodeID, _ payload) bool { return to == 0 })
	c.propose(0, "x")
	c.observe(func(from NodeID, p payload) { require.False(t, from == 0 && is[prepare](p)) })
	c.commitOrdered(2, "y")
	c.commitOrdered(2, "z")
	for index := range 100 {
		require.Less(t, c.commitOrdered(2, fmt.Sprint(index)), 5*time.Millisecond)
		c.run(20 * time.Millisecond)
	}
}

func TestOneCutLinkRevokesNothing(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(func(from, to NodeID, _ payload) bool { return from+to == 1 })
	for index := range 20 {
		require.Less(t, c.commitOrdered(1, fmt.Sprint(index)), maxOrderedLatency)
	}
	require.Zero(t, c.sumCounter(getRevocations))
}

func TestSlowDiskDoesNotSlowItsLane(t *testing.T) {
	c := newTestCluster(t, 5)
	c.nodes[0].writeLatency = 500 * time.Millisecond
	for index := range 20 {
		require.Less(t, c.commitOrdered(NodeID(index%5), fmt.Sprint(index)), 5*time.Millisecond)
	}
	require.Zero(t, c.sumCounter(getRevocations))
}

// The lane never stops advancing, but always lags by 120 ms.
func TestSlowLaneDoesNotSetThePace(t *testing.T) {
	c := newTestCluster(t, 5)
	c.route = func(from, to NodeID, _ payload) routing {
		if from == 0 || to == 0 {
			return routing{delay: 30 * time.Millisecond}
		}
		return routing{}
	}
	var proposals []*testProposal
	for index := range 500 {
		proposals = append(proposals, c.proposeOrdered(2, fmt.Sprint(index)))
		c.run(10 * time.Millisecond)
	}
	c.run(maxOrderedLatency)
	delayedCount := 0
	for _, proposal := range proposals {
		require.True(t, proposal.isApplied)
		require.Less(t, proposal.appliedAt-proposal.proposedAt, maxOrderedLatency)
		if proposal.appliedAt-proposal.proposedAt > 5*time.Millisecond {
			delayedCount++
		}
	}
	require.Less(t, delayedCount, len(proposals)/4)
}

// All disks take far longer than the timeout, so a takeover cannot help.
func TestSlowMajorityRevokesNothing(t *testing.T) {
	c := newTestCluster(t, 5)
	for _, node := range c.nodes {
		node.writeLatency = 400 * time.Millisecond
	}
	c.commitOrdered(0, "warm-up")
	revocationCount := c.sumCounter(getRevocations)
	for index := range 5 {
		c.commitOrdered(NodeID(index), fmt.Sprint(index))
	}
	require.Equal(t, revocationCount, c.sumCounter(getRevocations))
}

// The owner needs its own slow disk for a quorum, and hears of each revocation at
// once. The other disks are slow enough that revocations are too far apart for its
// backoff. If it rejoined at once, neither Prepare would ever finish.
func TestSlowOwnerLetsRevokerFinish(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].writeLatency, c.nodes[2].writeLatency = 30*time.Millisecond, 30*time.Millisecond
	c.nodes[1].writeLatency = time.Minute
	c.drop(func(from, to NodeID, _ payload) bool { return from+to == 3 })
	c.run(time.Second)
	for index := range 20 {
		require.Less(t, c.commitOrdered(0, fmt.Sprint(index)), time.Second)
		c.run(200 * time.Millisecond)
	}
}

func TestSimultaneousRevokersSettle(t *testing.T) {
	c := newTestCluster(t, 5)
	c.propose(0, "x")
	for id := range NodeID(5) {
		c.forcePrepare(id, 0)
	}
	require.Less(t, c.commitOrdered(3, "y"), maxOrderedLatency)
	require.Less(t, c.commitOrdered(0, "z"), maxOrderedLatency)
	preemptionCount := c.sumCounter(func(counters Counters) uint64 { return counters.Preemptions })
	require.LessOrEqual(t, preemptionCount, uint64(6))
}

// Two nodes need a snapshot and a third pauses.
func TestLaggingNodesVoteAndAnswerReads(t *testing.T) {
	c := newTestCluster(t, 5)
	c.crash(3, 4)
	c.nodes[0].core.AdvanceTo(3 * testWindow)
	c.flush(c.nodes[0])
	c.runUntil("the log is three windows long", func() bool { return c.nodes[2].core.applied >= 3*testWindow })
	for id := range NodeID(3) {
		c.takeSnapshot(id)
	}
	for _, id := range []NodeID{3, 4} {
		c.nodes[id].refusesSnapshots = true
		c.restart(id)
		c.waitUntilVoting(id)
	}
	c.run(time.Second)
	c.nodes[2].isPaused = true

	c.requireFastCommit(0, "x")
	read := c.startRead(1)
	require.Equal(t, 2*testNetworkDelay, c.runUntil("the read is done", func() bool { return read.result != nil }))
	require.Zero(t, read.result.Barrier)
	require.Less(t, c.commitOrdered(0, "y"), maxOrderedLatency)
	require.Zero(t, c.nodes[3].core.applied)
	require.False(t, c.nodes[3].isReady())
}

func TestProposeEnforcesTheWindow(t *testing.T) {
	c := newTestCluster(t, 3)
	core := c.nodes[0].core
	core.AdvanceTo(2 * testWindow)
	c.flush(c.nodes[0])
	c.runUntil("the log is two windows long", func() bool { return core.applied >= 2*testWindow })
	slot, _ := core.NextSlot()
	_, err := core.Propose(&Batch{}, slot-testWindow-1)
	require.ErrorIs(t, err, ErrWindowExceeded)
	proposed, err := core.Propose(&Batch{}, slot-testWindow)
	require.NoError(t, err)
	require.Equal(t, slot, proposed)
}

// Four lanes skip ahead to finalize a command while the fifth is paused, and not
// yet revoked.
func TestAdvanceLeavesWindowForBatches(t *testing.T) {
	c := newTestCluster(t, 5)
	c.nodes[4].isPaused = true
	c.drop(matchAll[prepare])
	for _, node := range c.nodes[:4] {
		node.core.AdvanceTo(10 * testWindow)
		c.flush(node)
	}
	c.run(time.Second)
	for index := range testWindow*3/4/5 - 1 {
		c.requireFastCommit(0, fmt.Sprint(index))
	}
}

func TestQueuesAreBounded(t *testing.T) {
	c := newTestCluster(t, 3)
	_, err := c.nodes[0].core.Propose(&Batch{Data: make([]byte, MaxBatchBytes+1)}, 0)
	require.ErrorContains(t, err, "expected at most")

	c.nodes[2].writeLatency, c.nodes[2].core.limits.unwrittenBytes = time.Hour, 1000
	for index := range 50 {
		c.requireFastCommit(0, fmt.Sprint(index))
	}
	require.Less(t, c.nodes[2].core.writes.entryBytes, 1200)

	c.crash(1)
	for c.nodes[0].isReady() {
		c.proposeBatch(0, &Batch{Data: make([]byte, MaxBatchBytes)})
	}
	_, err = c.nodes[0].core.Propose(&Batch{}, c.nodes[0].core.applied)
	require.ErrorIs(t, err, ErrNotReady)
	require.Len(t, c.nodes[0].proposals, 2)
}

// A lagging acceptor cuts its promise short in slots that another knows as chosen, so
// the owner may not extend its lane, and nothing is left in it to become overdue.
func TestIncompletePromiseOnIdleLogIsFollowedByPrepare(t *testing.T) {
	c := newTestCluster(t, 3)
	c.commitOrdered(0, "x")
	c.commitOrdered(0, "y")
	c.run(20 * time.Millisecond)
	c.drop(matchCrossing(0))
	c.forcePrepare(0, 0)
	c.deliver(1, 0, promise{ballot: c.nodes[0].core.lanes[0].promised, firstUnchosen: 3, limit: 6})
	c.run(2 * testWriteLatency)
	require.True(t, c.nodes[0].core.lanes[0].leader.isPrepared)
	c.drop()
	require.Less(t, c.commitOrdered(0, "z"), maxOrderedLatency)
}
