package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests in this file script executions that break incomplete implementations
// of Paxos and Mencius. The cluster checks agreement after every step.

func TestCommitTakesOneRoundTripAndOneWrite(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 7, 9} {
		c := newTestCluster(t, nodeCount)
		proposal := c.propose(0, "x")
		require.Equal(t, 2*testNetworkDelay+testWriteLatency, c.runUntil("x is chosen", func() bool { return proposal.isChosen }))
	}
	c := newTestCluster(t, 1)
	require.Equal(t, testWriteLatency, c.commitOrdered(0, "x"))
}

func TestVoteWaitsForTheDisk(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].writeLatency, c.nodes[2].writeLatency = time.Hour, time.Hour
	c.observe(func(from NodeID, p payload) {
		require.False(t, from != 0 && (is[accepted](p) || is[promise](p)), "node %d sent %+v", from, p)
	})
	proposal := c.propose(0, "x")
	c.forcePrepare(0, 1)
	c.run(time.Second)
	require.False(t, proposal.isChosen)
}

func TestPromiseSurvivesRestart(t *testing.T) {
	c := newTestCluster(t, 3)
	stale := c.nodes[0].core.lanes[0].leader.ballot
	higher := Ballot{Round: 9, Node: 2}
	c.holdAndDrop(matchSentBy[promise](1), matchCrossing(1))
	c.deliver(2, 1, prepare{higher, 3})
	c.runUntil("node 1 has promised", func() bool { return len(c.held) > 0 })

	c.restart(1)
	c.nodes[1].core.enterPhase(PhaseVoting)
	var replies []payload
	c.observe(func(_ NodeID, p payload) { replies = append(replies, p) })
	c.deliver(0, 1, accept{Entry{First: 3, Last: 3, Ballot: stale}})
	require.Contains(t, replies, reject{0, higher})
	require.Empty(t, c.nodes[1].core.lanes[0].log.entries)
}

func TestPromiseReportsTheAcceptedBallot(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(matchCrossing(1))
	entry := Entry{First: 3, Last: 3, Ballot: Ballot{Round: 5}, Batch: &Batch{Data: []byte("x")}}
	c.deliver(0, 1, accept{entry}, prepare{Ballot{Round: 6}, 3})
	var last promise
	c.observe(func(_ NodeID, p payload) {
		if is[promise](p) {
			last = p.(promise)
		}
	})
	c.deliver(2, 1, prepare{Ballot{Round: 7}, 3})
	c.run(5 * time.Millisecond)
	require.Equal(t, promise{ballot: Ballot{Round: 7}, firstUnchosen: 3, entries: []Entry{entry}}, last)
}

func TestVotesCountOncePerNodeAndBallot(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchCrossing(0))
	proposal := c.propose(0, "x")
	c.run(5 * time.Millisecond)
	ballot := c.nodes[0].core.lanes[0].leader.ballot
	c.deliver(1, 0, accepted{ballot, proposal.slot}, accepted{ballot, proposal.slot})
	c.deliver(2, 0, accepted{Ballot{Round: ballot.Round, Node: ballot.Node}, proposal.slot})
	require.False(t, proposal.isChosen)
	c.deliver(2, 0, accepted{ballot, proposal.slot})
	require.True(t, proposal.isChosen)
}

// A value reaches one peer, a revoker gets a no-op chosen without them, and the
// next Prepare sees both.
func TestChosenNoOpOutranksOlderValue(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchCrossing(0, 1), matchAll[commit], matchAll[fetchReply])
	proposal := c.propose(0, "x")
	c.nodes[2].core.AdvanceTo(2 * proposal.slot)
	c.flush(c.nodes[2])
	c.waitUntilChosen(2, proposal.slot)
	require.Empty(t, c.chosen[proposal.slot])

	c.crash(2, 4)
	c.drop()
	require.LessOrEqual(t, c.nodes[3].core.lanes[0].firstUnchosen, proposal.slot, "only node 2 knew the outcome")
	c.runUntil("x has failed", func() bool { return proposal.isLost })
}

func TestCommitDoesNotChooseValueOfOlderBallot(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchCrossing(0, 1))
	proposal := c.propose(0, "x")
	c.run(5 * time.Millisecond)
	c.drop(matchCrossing(0), func(_, to NodeID, p payload) bool { return to == 1 && !is[commit](p) }, matchSentBy[probe](1))
	c.nodes[2].core.AdvanceTo(2 * proposal.slot)
	c.flush(c.nodes[2])
	c.runUntil("node 1 has the revoker's commit", func() bool { return c.nodes[1].core.lanes[0].lastCommit.end > proposal.slot })
	require.False(t, c.nodes[1].delivered[proposal.slot])
	require.Equal(t, proposal.slot, c.nodes[1].core.lanes[0].firstUnchosen)
}

// The owner learns that its slot chose a no-op only by a fetch. Its own commit
// must not cover that slot at a peer that accepted the batch.
func TestStaleLeaderDoesNotCommitFetchedSlots(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchCrossing(0, 1))
	proposal := c.propose(0, "x")
	c.commitOrdered(2, "y")
	c.commitOrdered(2, "z")
	c.deliver(2, 0, fetchReply{firstUnchosen: proposal.slot + 5, entries: []Entry{{First: proposal.slot, Last: proposal.slot}}})
	require.True(t, proposal.isLost)
	c.run(time.Second)
	require.False(t, c.nodes[1].delivered[proposal.slot])
}

// In the Mencius paper a later Accept implies skips, also at a node that rejected
// the batch in between.
func TestMissedBatchIsNotTakenForSkip(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchSentBy[accept](0, 1, 2, 3), matchAll[fetchReply])
	missed := c.propose(0, "x")
	c.run(5 * time.Millisecond)
	c.drop(matchAll[fetchReply])
	later := c.propose(0, "y")
	c.run(20 * time.Millisecond)
	require.True(t, later.isChosen)
	require.Less(t, c.nodes[4].core.applied, missed.slot)
	c.drop()
	c.runUntil("node 4 has fetched x", func() bool { return c.nodes[4].delivered[missed.slot] })
}

// Node 3 has the owner's Commit without its batch, and nobody can supply it. The
// revoker chooses the same slot again, and nothing beyond it.
func TestSlotChosenAgainIsLearned(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchSentBy[accept](0, 1, 2), matchSentBy[commit](0, 3), matchAll[fetchReply])
	proposal := c.propose(0, "x")
	c.runUntil("node 3 has the commit", func() bool { return c.nodes[3].core.lanes[0].lastCommit.end > proposal.slot })
	c.crash(0)
	c.runUntil("node 3 has x", func() bool { return c.nodes[3].delivered[proposal.slot] })
}

func TestTakeoverResolvesEachSlot(t *testing.T) {
	c := newTestCluster(t, 5)
	var proposals []*testProposal
	for index, receiver := range []NodeID{1, 0, 3, 2} {
		c.drop(matchSentBy[accept](0, receiver))
		proposals = append(proposals, c.propose(0, fmt.Sprint("x", index)))
	}
	c.run(2 * time.Millisecond)
	c.crash(0, 4)
	c.commitOrdered(1, "y")
	var outcomes []string
	for _, proposal := range proposals {
		outcomes = append(outcomes, c.chosen[proposal.slot])
	}
	require.Equal(t, []string{"x0", "", "x2", "x3"}, outcomes)
}

// A no-op range with a middle ballot replaces an older batch, but not a newer one.
func TestNoOpRangeOverlapsBatches(t *testing.T) {
	c := newTestCluster(t, 5)
	c.crash(0, 4)
	c.deliver(0, 1, accept{Entry{First: 10, Last: 10, Ballot: Ballot{Round: 2}, Batch: &Batch{Data: []byte("older")}}})
	c.deliver(4, 2, accept{Entry{First: 5, Last: 25, Ballot: Ballot{Round: 3}}})
	c.deliver(0, 3, accept{Entry{First: 20, Last: 20, Ballot: Ballot{Round: 4}, Batch: &Batch{Data: []byte("newer")}}})
	c.waitUntilChosen(1, 25)
	require.Equal(t, []string{"", "", "", "newer", ""}, []string{c.chosen[5], c.chosen[10], c.chosen[15], c.chosen[20], c.chosen[25]})
}

func TestTakeoverContinuesAfterIncompletePromise(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(matchAll[accepted])
	var proposals []*testProposal
	for index := range 10 {
		proposals = append(proposals, c.propose(0, fmt.Sprint("x", index)))
	}
	c.run(5 * time.Millisecond)
	c.crash(0)
	c.drop()
	c.nodes[1].core.limits.promiseBytes, c.nodes[2].core.limits.promiseBytes = 200, 200
	c.commitOrdered(1, "y")
	for _, proposal := range proposals {
		require.Equal(t, proposal.command, c.chosen[proposal.slot])
	}
	require.Greater(t, c.sumCounter(getRevocations), uint64(1))
}

func TestPrepareLeavesTruncatedSlotsAlone(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(matchCrossing(2))
	c.commitOrdered(0, "x")
	c.commitOrdered(0, "y")
	c.run(5 * time.Millisecond)
	c.takeSnapshot(1)
	c.crash(0)
	truncated := c.nodes[1].core.truncated

	c.drop()
	c.nodes[2].refusesSnapshots = true
	acceptCount := 0
	c.observe(func(from NodeID, p payload) {
		if request, isAccept := p.(accept); isAccept && from == 2 && request.entry.First%3 == 0 {
			require.Greater(t, request.entry.First, truncated)
			acceptCount++
		}
	})
	c.forcePrepare(2, 0)
	c.commitOrdered(1, "z")
	c.commitOrdered(1, "one that needs a skip in lane 0")
	require.NotZero(t, acceptCount)
	c.nodes[2].refusesSnapshots = false
	c.runUntil("node 2 has a snapshot", func() bool { return c.nodes[2].core.applied >= truncated })
}

func TestMessagesMayArriveInReverseOrder(t *testing.T) {
	c := newTestCluster(t, 3)
	c.holdAndDrop(func(_, to NodeID, _ payload) bool { return to == 2 }, matchSentBy[fetch](2))
	first, second := c.propose(0, "x"), c.propose(0, "y")
	c.run(3 * time.Millisecond)
	slices.Reverse(c.held)
	c.release()
	c.run(time.Millisecond)
	require.True(t, c.nodes[2].delivered[first.slot] && c.nodes[2].delivered[second.slot])
}

// A paused owner's batch is either recovered or reported as lost, never both.
func TestRevokedProposalHasOneOutcome(t *testing.T) {
	c := newTestCluster(t, 3)
	recovered := c.propose(0, "recovered")
	c.drop(matchSentBy[accept](0))
	lost := c.propose(0, "lost")
	c.nodes[0].isPaused = true
	c.run(time.Millisecond)
	c.commitOrdered(1, "y")
	c.commitOrdered(1, "z")
	c.nodes[0].isPaused = false
	c.drop()
	c.runUntil("both have an outcome", func() bool { return recovered.isChosen && lost.isLost })
	require.False(t, recovered.isLost || lost.isChosen)
	c.commitOrdered(0, "lost, again")
}

func TestSnapshotHidesOutcomeOfProposal(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(func(_, to NodeID, _ payload) bool { return to == 0 })
	proposal := c.propose(0, "x")
	c.run(time.Millisecond)
	c.commitOrdered(1, "y")
	c.run(5 * time.Millisecond)
	c.takeSnapshot(1)
	c.takeSnapshot(2)
	c.drop()
	c.runUntil("x has failed", func() bool { return proposal.isUnknown })
	require.Equal(t, "x", c.chosen[proposal.slot])
}

func TestSnapshotRepeatsBatchesAboveIt(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(func(from, to NodeID, p payload) bool { return to == 2 && (from == 0 || is[fetchReply](p)) })
	c.commitOrdered(0, "x")
	index := c.nodes[0].core.applied
	tombstone := c.propose(1, "delete")
	c.runUntil("node 2 has applied the delete", func() bool { return c.nodes[2].delivered[tombstone.slot] })
	require.Less(t, c.nodes[2].core.applied, index)
	c.installSnapshot(2, index)
	c.flush(c.nodes[2])
	require.True(t, c.nodes[2].delivered[tombstone.slot])
}
