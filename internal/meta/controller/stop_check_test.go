package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// addReplicatedVolume returns a sealed volume with three verified replicas.
func (c *encodedCluster) addReplicatedVolume(servers ...uint32) uint32 {
	volume := c.CreateVolume(1, servers...)
	c.Hold(volume, 3, c.Save(volume, 2)...)
	c.ReportSize(volume, 1, 0)
	c.Seal(volume)
	return volume
}

func TestStopIsCheckedForTheEndOfARunningMove(t *testing.T) {
	c := newEncodedCluster(t)
	volume := c.addReplicatedVolume(1, 2, 4)
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{4, 13}))
	c.StartMove(volume, 1, 13)
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{4, 13}), fmt.Sprintf("[%d]", volume))
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{4}))
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{13}))
}

func TestStopIsCheckedForTheEndOfAMoveOfShards(t *testing.T) {
	c := newEncodedCluster(t)
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{7, 13}))
	require.NoError(t, c.TryChangeGroup(1, metadata.GroupChange_ADD_LEARNER, 1, 13))
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{7, 13}), "no spare shard")
}

func TestStopIsCheckedForTheEndOfAnEncoding(t *testing.T) {
	c := newEncodedCluster(t)
	volume := c.addReplicatedVolume(1, 2, 3)
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{7, 13}))
	require.NoError(t, c.TryBeginStripe(volume, 0, testShardBytes, 7, 8, 9, 10, 11, 13))
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{7, 13}), "no spare shard")
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{13}))

	require.NoError(t, c.TryActivate(volume, c.Volume(volume).PendingStripe, 1))
	for server := uint32(7); server <= 13; server++ {
		c.ReportShards(server)
	}
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{7, 13}), "no spare shard", "the full replicas are about to be removed")
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{13}))
}

func TestStopNeedsTheLinksOfTheRemainingServers(t *testing.T) {
	c := newEncodedCluster(t)
	require.GreaterOrEqual(t, c.ClusterVersion(), version.Cluster5)
	cutLink := func(source, target uint32) {
		c.controller.config.PingPeers = func(_ context.Context, address string, peers []string) ([]string, error) {
			if targetAddress := c.controller.getAddress(target); address == c.controller.getAddress(source) && slices.Contains(peers, targetAddress) {
				return []string{targetAddress}, nil
			}
			return nil, nil
		}
	}
	for name, link := range map[string][2]uint32{"replicas": {5, 6}, "replica and shard": {5, 7}, "writable volume": {1, 2}} {
		cutLink(link[0], link[1])
		require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{4}), "gets no answer", name)
	}
	cutLink(5, 4)
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{4}))
	c.controller.config.PingPeers = func(context.Context, string, []string) ([]string, error) { return nil, errors.New("timeout") }
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{4}), "are unknown")
}

func TestReportedCutBetweenServersThatAreNotIsolated(t *testing.T) {
	c := newEncodedCluster(t)
	silent := &protocol.SilentPeer{Server: 2, Address: c.controller.getAddress(2)}
	c.Heartbeat(&protocol.HeartbeatRequest{Server: 1, PeerReport: &protocol.PeerReport{PeerCount: 2, SilentPeers: []*protocol.SilentPeer{silent}}})
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{3}), "gets no answer")
	require.Equal(t, []string{silent.Address}, c.controller.GetClusterStatus().Servers[0].SilentPeers)
	c.unreachable[2] = true
	require.Empty(t, c.controller.GetClusterStatus().Servers[0].SilentPeers)
}
