package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayAndCount delays all that node slow sends, and counts the payloads of type T from node 0 to it.
func delayAndCount[T payload](c *testCluster, slow NodeID, delay time.Duration) *int {
	count := new(int)
	c.route = func(from, to NodeID, p payload) routing {
		if from == slow {
			return routing{delay: delay}
		}
		if from == 0 && to == slow && is[T](p) {
			*count++
		}
		return routing{}
	}
	return count
}

func TestReadRequestIsNotRepeatedToASlowPeer(t *testing.T) {
	c := newTestCluster(t, 3)
	c.crash(2)
	requestCount := delayAndCount[readRequest](c, 1, 500*time.Millisecond)
	read := c.startRead(0)
	c.runUntil("the round has ended", func() bool { return read.result != nil })
	require.Equal(t, 1, *requestCount)
}

func TestAcceptIsNotRepeatedToASlowPeer(t *testing.T) {
	c := newTestCluster(t, 3)
	c.crash(2)
	acceptCount := delayAndCount[accept](c, 1, 500*time.Millisecond)
	proposal := c.propose(0, "command")
	c.runUntil("the batch is chosen", func() bool { return proposal.isChosen })
	require.Equal(t, 1, *acceptCount)
}

func TestFetchIsNotRepeatedToASlowPeer(t *testing.T) {
	c := newTestCluster(t, 3)
	c.crash(2)
	fetchCount := delayAndCount[fetch](c, 1, 500*time.Millisecond)
	for range 40 {
		c.deliver(1, 0, commit{ballot: c.nodes[1].core.lanes[1].promised, end: 301})
		c.run(10 * time.Millisecond)
	}
	require.Equal(t, 1, *fetchCount)
}

func TestLostRequestsAreRepeatedAfterOneTimeout(t *testing.T) {
	c := newTestCluster(t, 3)
	c.crash(2)
	c.drop(matchCrossing(0))
	read, proposal := c.startRead(0), c.propose(0, "command")
	c.drop()
	latency := c.runUntil("both have ended", func() bool { return read.result != nil && proposal.isChosen })
	require.LessOrEqual(t, latency, DefaultRevocationTimeout+2*testNetworkDelay+maxCommitLatency)
}

// The node answers its newest probe at once, but each of its votes waits for the next burst.
func TestLanesAreNotRevokedForAVoterThatRunsInBursts(t *testing.T) {
	const period = 80 * time.Millisecond
	c := newTestCluster(t, 5)
	c.crash(3, 4)
	c.route = func(from, _ NodeID, _ payload) routing {
		if from == 2 {
			return routing{delay: period - c.now%period}
		}
		return routing{}
	}
	countRejoins := func() uint64 { return c.sumCounter(func(counters Counters) uint64 { return counters.Rejoins }) }
	runLoad := func(duration time.Duration) {
		for end := c.now + duration; c.now < end; c.run(7 * time.Millisecond) {
			if node := c.nodes[c.random.IntN(2)]; node.isReady() {
				c.propose(node.id, c.now.String())
			}
		}
	}
	runLoad(500 * time.Millisecond)
	rejoinCount := countRejoins()
	runLoad(2 * time.Second)
	require.Equal(t, rejoinCount, countRejoins())
}

func TestSlowPeerGetsFewRequestsOfRoundsThatDoNotNeedIt(t *testing.T) {
	c := newTestCluster(t, 3)
	requestCount := delayAndCount[readRequest](c, 1, 500*time.Millisecond)
	runRound := func() {
		read := c.startRead(0)
		c.runUntil("the round has ended", func() bool { return read.result != nil })
	}
	for range 50 {
		runRound()
		c.run(5 * time.Millisecond)
	}
	require.Equal(t, maxObsoleteReadCount+1, *requestCount)
	c.crash(2)
	runRound()
}
