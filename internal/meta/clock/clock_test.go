package clock

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/knownbug"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// startThreeOfFiveNodes returns the Quorum of each node. offsets are added to the clocks.
// Of three volume servers, one runs for each of witnessOffsets.
func startThreeOfFiveNodes(t *testing.T, offsets *[3]atomic.Int64, witnessOffsets ...time.Duration) (quorums [3]*Quorum) {
	network, members := harness.NewNetwork(1), []string{"node0:1", "node1:1", "node2:1", "node3:1", "node4:1"}
	witnesses := []string{"volume0:1", "volume1:1", "volume2:1"}
	for index, address := range slices.Concat(members[:len(offsets)], witnesses[:len(witnessOffsets)]) {
		endpoint := network.Listen(address)
		t.Cleanup(func() { endpoint.Close() })
		listener, err := endpoint.OpenListener()
		require.NoError(t, err)
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
		t.Cleanup(server.Close)
		peers := rpc.NewPool(rpc.Dialer{ClusterID: "test", Connect: endpoint.Connect})
		t.Cleanup(peers.Close)
		if index < len(offsets) {
			quorums[index] = NewQuorum(server, peers, func() []string { return members }, func() time.Time {
				return time.Now().Add(time.Duration(offsets[index].Load()))
			})
			quorums[index].ListWitnesses = func() []string { return witnesses }
		} else {
			protocol.ReadClock.Handle(server, func(context.Context, *protocol.Empty) (*protocol.ClockReading, error) {
				return &protocol.ClockReading{UnixNanoseconds: time.Now().Add(witnessOffsets[index-len(offsets)]).UnixNano()}, nil
			})
		}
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

func TestVolumeServersSelectTheTimeOfReadTokensButNotOfFiles(t *testing.T) {
	const skew = 4 * time.Minute
	for name, test := range map[string]struct {
		offsets                    [3]time.Duration
		witnessOffsets             []time.Duration
		tokenEarliest, tokenLatest time.Duration
	}{
		"one fast clock":          {offsets: [3]time.Duration{skew}, witnessOffsets: []time.Duration{0, 0}},
		"two fast clocks":         {offsets: [3]time.Duration{skew, skew}, witnessOffsets: []time.Duration{0, 0}},
		"two slow clocks":         {offsets: [3]time.Duration{-skew, -skew}, witnessOffsets: []time.Duration{0, 0}},
		"inexact witnesses":       {offsets: [3]time.Duration{skew}, witnessOffsets: []time.Duration{time.Minute, time.Minute, time.Hour}},
		"split fast witnesses":    {offsets: [3]time.Duration{skew}, witnessOffsets: []time.Duration{0, skew}, tokenLatest: skew},
		"split slow witnesses":    {offsets: [3]time.Duration{-skew}, witnessOffsets: []time.Duration{0, -skew}, tokenEarliest: -skew},
		"one wrong witness":       {offsets: [3]time.Duration{skew}, witnessOffsets: []time.Duration{0, 0, skew}},
		"a minority of witnesses": {offsets: [3]time.Duration{-skew}, witnessOffsets: []time.Duration{-skew}, tokenEarliest: -skew},
		"distant clocks":          {offsets: [3]time.Duration{-time.Hour}, witnessOffsets: []time.Duration{-time.Hour, -time.Hour}, tokenEarliest: -time.Hour},
	} {
		harness.RunBubble(t, 1, func(t *testing.T) {
			var offsets [3]atomic.Int64
			for index, offset := range test.offsets {
				offsets[index].Store(int64(offset))
			}
			quorum := startThreeOfFiveNodes(t, &offsets, test.witnessOffsets...)[2]
			go func() { _ = quorum.Run(t.Context()) }()
			time.Sleep(time.Minute)
			bounds, err := quorum.ReadTokenBounds(t.Context())
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(test.tokenEarliest), bounds.Earliest, time.Second, name)
			require.WithinDuration(t, time.Now().Add(test.tokenLatest), bounds.Latest, time.Second, name)
			bounds, err = quorum.ReadBounds(t.Context())
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(slices.Min(test.offsets[:])), bounds.Earliest, time.Second, name)
			require.WithinDuration(t, time.Now().Add(slices.Max(test.offsets[:])), bounds.Latest, time.Second, name)
		})
	}
}

// The ttl of a file starts at the latest bound.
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
