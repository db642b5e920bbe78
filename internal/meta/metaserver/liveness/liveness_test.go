package liveness

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const heartbeatInterval = 300 * time.Millisecond

// fixture is a node with three volume servers. It starts behind the log.
type fixture struct {
	*Tracker
	cluster     *metadatatest.Cluster
	hasMajority atomic.Bool
}

func runFixture(t *testing.T, run func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{cluster: metadatatest.New(t)}
		f.Tracker = NewTracker(f.cluster.State)
		f.cluster.AddServers(3, 1<<30)
		go func() { _ = f.Run(t.Context(), f.catchUp) }()
		synctest.Wait()
		run(t, f)
	})
}

func (f *fixture) catchUp(context.Context) error {
	if !f.hasMajority.Load() {
		return errors.New("no majority")
	}
	return nil
}

func (f *fixture) applyHeartbeats(roundCount int, interval time.Duration, servers ...uint32) {
	for range roundCount {
		time.Sleep(interval)
		for _, server := range servers {
			f.cluster.Heartbeat(&protocol.HeartbeatRequest{Server: server})
		}
	}
}

func (f *fixture) listReachable() []bool {
	return []bool{f.IsReachable(1), f.IsReachable(2), f.IsReachable(3)}
}

func TestReplayedHeartbeatsAreNotRecent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.applyHeartbeats(5, 0, 1, 2, 3)
		f.applyHeartbeats(5, 0, 1, 2)
		require.Equal(t, []bool{true, true, false}, f.listReachable())
		require.False(t, f.IsKnown(1))
		require.False(t, f.WaitUntil(t.Context(), f.AreAllKnown))

		f.hasMajority.Store(true)
		f.applyHeartbeats(1, heartbeatInterval, 1, 2)
		require.True(t, f.IsKnown(1))
		require.False(t, f.IsKnown(3))
		require.True(t, f.WaitUntil(t.Context(), f.AreAllKnown))
		require.Equal(t, []bool{true, true, false}, f.listReachable())
	})
}

func TestNodeWithoutMajorityObservesNoSilence(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.hasMajority.Store(true)
		f.applyHeartbeats(5, heartbeatInterval, 1, 2, 3)
		require.True(t, f.AreAllKnown())
		for _, hasMajority := range []bool{false, false, true} {
			f.hasMajority.Store(hasMajority)
			time.Sleep(2 * heartbeatInterval)
			require.Equal(t, []bool{true, true, true}, f.listReachable())
		}
		require.False(t, f.IsKnown(1))
	})
}

func TestDuplicateHeartbeatDoesNotReviveAServer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.hasMajority.Store(true)
		f.applyHeartbeats(1, heartbeatInterval, 1, 2, 3)
		f.applyHeartbeats(5, heartbeatInterval, 1, 2)
		f.cluster.Apply(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{f.cluster.LastHeartbeat(3)}})
		require.Equal(t, []bool{true, true, false}, f.listReachable())
	})
}
