package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The returning node reads its replies later than its fetch timeout, while each new
// commit reminds it of the gap. Its peers encode every reply in place of committing.
func TestSlowCatchUpDoesNotFloodPeers(t *testing.T) {
	const missedCount, commandBytes = 1500, 1 << 10
	c := newOpenCluster(t)
	c.drop(matchCrossing(4))
	for index := range missedCount {
		c.commitOrdered(0, fmt.Sprintf("%*d", commandBytes, index))
	}
	target, sentBytes, largestBytes := c.nodes[0].core.applied, 0, 0
	c.route = func(from, _ NodeID, p payload) routing {
		reply, isReply := p.(fetchReply)
		if !isReply {
			return routing{}
		}
		sentBytes, largestBytes = sentBytes+sumSizes(reply.entries), max(largestBytes, sumSizes(reply.entries))
		return routing{delay: time.Duration(15+from) * time.Millisecond}
	}
	for index := 0; c.nodes[4].core.applied < target; index++ {
		c.commitOrdered(NodeID(index%4), fmt.Sprint(index))
	}
	require.Less(t, largestBytes, 128<<10)
	require.Less(t, sentBytes, 2*missedCount*commandBytes)
}

func TestOnlyReplyToLastFetchIsFollowedUp(t *testing.T) {
	c := newTestCluster(t, 3)
	c.drop(matchCrossing(0))
	var starts []Slot
	c.observe(func(_ NodeID, p payload) {
		if request, isFetch := p.(fetch); isFetch {
			starts = append(starts, request.start)
		}
	})
	newReply := func(first, last Slot) fetchReply {
		return fetchReply{firstUnchosen: 301, entries: []Entry{{First: first, Last: last}}}
	}
	c.deliver(1, 0, commit{ballot: c.nodes[1].core.lanes[1].promised, end: 301})
	c.deliver(1, 0, newReply(1, 10))
	c.deliver(2, 0, newReply(1, 22))
	require.Equal(t, []Slot{1, 13}, starts)
	c.deliver(1, 0, newReply(13, 19))
	require.Equal(t, []Slot{1, 13, 25}, starts)
}
