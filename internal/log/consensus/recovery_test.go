package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBareMajorityRestarts(t *testing.T) {
	forEachPair(t, 5, func(c *testCluster, first, second NodeID) {
		c.crash(first, second)
		for _, node := range c.nodes {
			if node.core != nil {
				c.restart(node.id)
				require.Less(t, c.commitOrdered(node.id, string('a'+rune(node.id))), 500*time.Millisecond)
			}
		}
	})
}

func TestAcknowledgedBatchSurvivesPowerLoss(t *testing.T) {
	forEachPair(t, 5, func(c *testCluster, first, second NodeID) {
		proposal := c.propose(0, "x")
		c.runUntil("x is chosen", func() bool { return proposal.isChosen })
		c.crash(0, 1, 2, 3, 4)
		c.inflight = nil
		var survivor NodeID
		for id := range NodeID(5) {
			if id != first && id != second {
				c.restart(id)
				survivor = id
			}
		}
		c.runUntil("x is output again", func() bool { return c.nodes[survivor].delivered[proposal.slot] })
	})
}

func TestOwnerNeverReusesBallot(t *testing.T) {
	c := newTestCluster(t, 3)
	ballots := map[Ballot]bool{}
	c.drop(matchSentBy[prepare](0))
	for range 3 {
		// The Prepare reaches no disk, so the next process picks the same round.
		c.restart(0)
		c.runUntil("node 0 prepares", func() bool { return c.nodes[0].core.lanes[0].leader != nil })
		ballot := c.nodes[0].core.lanes[0].leader.ballot
		require.Equal(t, uint64(2), ballot.Round)
		ballots[ballot] = true
	}
	require.Len(t, ballots, 3)
}

func TestEmptyDisksFormNoCluster(t *testing.T) {
	c := newTestCluster(t, 3)
	for id := range NodeID(3) {
		c.restartWithDisk(id, testDisk{})
	}
	c.run(10 * time.Second)
	for _, node := range c.nodes {
		require.Equal(t, PhaseRecovering, node.core.Status().Phase)
	}

	core, err := New(Config{NodeCount: 1, Process: ProcessID{1}})
	require.NoError(t, err)
	require.ErrorContains(t, core.Start(0), "no peer to recover it from")
}

// x is at nodes 0, 1 and 2. Node 1 is wiped, and nodes 0 and 2 are away.
func TestWipedNodeDoesNotVoteUntilItHasTheVotesOfOthers(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchSentBy[accept](0, 1, 2), matchAll[commit], matchAll[fetchReply])
	proposal := c.propose(0, "x")
	c.runUntil("x is chosen", func() bool { return proposal.isChosen })
	c.crash(0, 2)
	c.restartWithDisk(1, testDisk{})
	c.drop()
	c.propose(3, "y")
	read := c.startRead(3)
	c.run(5 * time.Second)
	require.Nil(t, read.result)
	require.False(t, c.nodes[3].core.Status().HasQuorum)

	// Node 2 returns just long enough for the recovery, so only node 1 can have x.
	c.drop(matchAll[prepare])
	c.restart(2)
	c.waitUntilVoting(1)
	c.crash(2)
	c.drop()
	c.waitUntilChosen(3, proposal.slot)
	require.True(t, c.nodes[3].delivered[proposal.slot])
}

// Nodes 0 and 1 accept x. Node 1 is wiped, and recovers from 2, 3 and 4. Then node
// 2 accepts x. Three votes were cast, but only two disks have x.
func TestVoteOfWipedDiskIsDiscarded(t *testing.T) {
	for _, isVoteLate := range []bool{false, true} {
		c := newTestCluster(t, 5)
		c.holdAndDrop(func(from, to NodeID, p payload) bool {
			return from == 0 && to == 2 && is[accept](p) || isVoteLate && from == 1 && is[accepted](p)
		}, matchSentBy[accept](0, 1))
		proposal := c.propose(0, "x")
		c.run(2 * time.Millisecond)
		delayed := c.held
		c.held = nil

		c.drop(matchCrossing(0), matchAll[prepare])
		c.restartWithDisk(1, testDisk{})
		c.waitUntilVoting(1)
		c.drop(func(from, to NodeID, p payload) bool { return (from == 0 || to == 0) && !is[accepted](p) }, matchAll[prepare])
		for _, packet := range delayed {
			c.inflight = append(c.inflight, packet)
			c.run(5 * time.Millisecond)
		}
		require.Equal(t, 2, c.nodes[0].core.lanes[0].leader.inflight[0].voters.count())
		require.False(t, proposal.isChosen)
	}
}

// Node 1 promises a revoker's ballot and is wiped. It must still reject the owner.
func TestRecoveredNodeKeepsPromises(t *testing.T) {
	c := newTestCluster(t, 5)
	c.drop(matchCrossing(0))
	c.forcePrepare(2, 0)
	c.run(5 * time.Millisecond)
	c.restartWithDisk(1, testDisk{})
	c.waitUntilVoting(1)
	require.Equal(t, c.nodes[2].core.lanes[0].leader.ballot, c.nodes[1].core.lanes[0].promised)
}

func TestCrashDuringRecoveryStartsItAgain(t *testing.T) {
	c := newTestCluster(t, 3)
	c.commitOrdered(0, "x")
	c.drop(matchAll[recoveryReply])
	c.restartWithDisk(1, testDisk{})
	c.runUntil("node 1 has written what it fetched", func() bool { return len(c.nodes[1].disk.records) > 0 })
	c.restart(1)
	require.Equal(t, PhaseRecovering, c.nodes[1].core.phase)
	c.drop()
	c.commitOrdered(1, "y")
	require.Equal(t, uint64(3), c.nodes[0].core.disks[1].Incarnation)
}

// Only node 0 has seen node 1's last vote, and its answer is the slowest.
func TestRollbackIsDetectedByItsOnlyWitness(t *testing.T) {
	c := newTestCluster(t, 5)
	backup := c.copyDisk(1)
	c.drop(matchCrossing(0, 1))
	c.propose(0, "x")
	c.run(2 * time.Millisecond)
	c.route = func(from, to NodeID, _ payload) routing {
		return routing{isDropped: from == 0 && to != 1, delay: map[NodeID]time.Duration{0: 100 * time.Millisecond}[from]}
	}
	c.restartWithDisk(1, backup)
	c.runUntil("node 1 has checked its disk", func() bool { return c.nodes[1].core.phase != PhaseChecking })
	require.Equal(t, PhaseRecovering, c.nodes[1].core.phase)
	c.drop()
	c.commitOrdered(1, "y")
}

func TestLogThatDoesNotContinueItsSnapshotIsRecovered(t *testing.T) {
	c := newTestCluster(t, 3)
	c.commitOrdered(0, "x")
	c.takeSnapshot(1)
	c.commitOrdered(0, "y")
	c.commitOrdered(0, "z")
	c.restartWithDisk(1, testDisk{records: c.nodes[1].disk.records})
	require.Equal(t, PhaseRecovering, c.nodes[1].core.phase, "the snapshot is missing")
	c.commitOrdered(1, "after the missing snapshot")

	records := c.nodes[2].disk.records
	c.restartWithDisk(2, testDisk{records: records[len(records)-1:]})
	require.Equal(t, PhaseRecovering, c.nodes[2].core.phase, "records are missing")
	c.commitOrdered(2, "after the missing records")
}
