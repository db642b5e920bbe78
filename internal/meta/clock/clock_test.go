package clock

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/knownbug"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// startThreeOfFiveNodes returns the Quorum of each node. offsets are added to the clocks.
func startThreeOfFiveNodes(t *testing.T, offsets *[3]atomic.Int64) (quorums [3]*Quorum) {
	network, members := harness.NewNetwork(1), []string{"node0:1", "node1:1", "node2:1", "node3:1", "node4:1"}
	for index := range offsets {
		endpoint := network.Listen(members[index])
		t.Cleanup(func() { endpoint.Close() })
		listener, err := endpoint.OpenListener()
		require.NoError(t, err)
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
		t.Cleanup(server.Close)
		peers := rpc.NewPool(rpc.Dialer{ClusterID: "test", Connect: endpoint.Connect})
		t.Cleanup(peers.Close)
		quorums[index] = NewQuorum(server, peers, func() []string { return members }, func() time.Time {
			return time.Now().Add(time.Duration(offsets[index].Load()))
		})
		go func() { _ = http.Serve(listener, server) }()
	}
	return quorums
}

func TestBoundsWithTwoSilentNodes(t *testing.T) {
	for _, test := range []struct {
		offsets          [3]time.Duration
		earliest, latest time.Duration
	}{
		{offsets: [3]time.Duration{time.Hour}},
		{offsets: [3]time.Duration{-time.Hour}},
		{offsets: [3]time.Duration{-time.Hour, time.Hour}},
		{offsets: [3]time.Duration{time.Hour, time.Hour}, latest: time.Hour},
		{offsets: [3]time.Duration{-time.Hour, -time.Hour}, earliest: -time.Hour},
	} {
		harness.RunBubble(t, 1, func(t *testing.T) {
			var offsets [3]atomic.Int64
			quorum := startThreeOfFiveNodes(t, &offsets)[2]
			go func() { _ = quorum.Run(t.Context()) }()
			time.Sleep(time.Second / 2)
			for index, offset := range test.offsets {
				offsets[index].Store(int64(offset))
			}
			time.Sleep(time.Minute)
			bounds, err := quorum.ReadBounds(t.Context())
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(test.earliest), bounds.Earliest, time.Second, fmt.Sprint(test.offsets))
			require.WithinDuration(t, time.Now().Add(test.latest), bounds.Latest, time.Second, fmt.Sprint(test.offsets))
		})
	}
}

func TestRestartedNodeContinuesTheAgreedTimeOfItsPeers(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		harness.RunBubble(t, 1, func(t *testing.T) {
			var offsets [3]atomic.Int64
			quorums := startThreeOfFiveNodes(t, &offsets)
			_, err := quorums[0].ReadBounds(t.Context())
			require.NoError(t, err)
			offsets[1].Store(int64(offset))
			// Each node's first round follows the loss of what its predecessor knew.
			for index := 1; index < len(quorums); index++ {
				time.Sleep(time.Minute)
				bounds, err := quorums[index].ReadBounds(t.Context())
				require.NoError(t, err)
				require.WithinDuration(t, time.Now(), bounds.Earliest, time.Second)
				require.WithinDuration(t, time.Now(), bounds.Latest, time.Second)
				quorums[index-1].lastPreciseRound.Store(nil)
			}
		})
	}
}

// Every lifetime starts at the latest bound.
func TestOneFastClockLeavesTheLatestBoundOfARestartedNodeRight(t *testing.T) {
	harness.RunBubble(t, 1, func(t *testing.T) {
		var offsets [3]atomic.Int64
		offsets[0].Store(int64(4 * time.Minute))
		bounds, err := startThreeOfFiveNodes(t, &offsets)[2].ReadBounds(t.Context())
		require.NoError(t, err)
		timeError := time.Until(bounds.Latest)
		knownbug.ExpectFailure(t, "Lifetimes are inexact while the metadata's time is uncertain", `is not less than "1m0s"`, func(t require.TestingT) {
			require.Less(t, timeError, time.Minute)
		})
	})
}
