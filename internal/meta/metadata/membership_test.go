package metadata_test

import (
	"maps"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func raiseToCluster4(t *testing.T, c *metadatatest.Cluster) {
	for _, next := range []version.Cluster{version.Cluster3, version.Cluster4} {
		require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(next), CheckedIndex: c.Index()}))
	}
}

func settleAt(c *metadatatest.Cluster, address string, cursor uint64) any {
	return c.Apply(&metadata.SettleMembership{Servers: []*metadata.ServerCursor{{Address: address, Cursor: cursor}}})
}

func TestPeerReadsWaitForTheDeletesFromBeforeTheFinalize(t *testing.T) {
	c := newCluster(t)
	c.StartMove(1, 1, 4)
	require.Nil(t, c.Volume(1).Membership, "release 0.3.0 would ignore it")
	require.NoError(t, c.CheckDeleteCoordinator(1, nil))
	require.False(t, c.PermitsPeerReads())

	raiseToCluster4(t, c)
	require.Error(t, c.CheckDeleteCoordinator(1, nil))
	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.False(t, c.PermitsPeerReads())
	c.Finalize()
	require.True(t, c.PermitsPeerReads())
}

func TestLearnerDeletesOnceAFormerServerHasPassedTheWindow(t *testing.T) {
	c := newCluster(t)
	raiseToCluster4(t, c)
	learner := &protocol.DeleteCoordinator{Replica: c.StartMove(1, 1, 4)}
	c.StartMove(1, 2, 5)
	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.Equal(t, 1, c.CountUnsettledVolumes())
	require.ErrorContains(t, c.CheckDeleteCoordinator(1, learner), protocol.ConfirmStoppedCommand+" server1:9400 server2:9400 server3:9400")
	require.NoError(t, c.CheckDeleteCoordinator(1, &protocol.DeleteCoordinator{Replica: 3}))

	finalSlot := c.Volume(1).Membership.Slot + metadatatest.Window
	require.Equal(t, 0, settleAt(c, "server3:9400", math.MaxUint64), "the command itself is within the window")
	c.Finalize()
	require.Equal(t, 0, settleAt(c, "server3:9400", finalSlot-1))
	require.Equal(t, 0, settleAt(c, "server4:9400", finalSlot))
	require.Equal(t, 1, settleAt(c, "server3:9400", finalSlot))
	require.NoError(t, c.CheckDeleteCoordinator(1, learner))
	require.Zero(t, c.CountUnsettledVolumes())
}

func TestOnlyANewAddressUnsettlesTheVolumesOfARestartedServer(t *testing.T) {
	c := newCluster(t)
	raiseToCluster4(t, c)
	restartAt := func(address string, processID byte) *protocol.DeleteCoordinator {
		request := newRegistration(address, processID, 1)
		request.ObservedIndex, request.MaxClusterVersion = c.Index(), uint32(version.MaxCluster)
		return &protocol.DeleteCoordinator{Replica: 1, Token: c.Register(request).Disks[0].Token}
	}
	restarted := restartAt("server1:9400", 2)
	require.True(t, c.Volume(1).Membership.IsSettled())
	require.NoError(t, c.CheckDeleteCoordinator(1, restarted))

	relocated := restartAt("elsewhere:9400", 3)
	require.ErrorIs(t, c.CheckDeleteCoordinator(1, restarted), metadata.ErrSuperseded)
	require.ErrorContains(t, c.CheckDeleteCoordinator(1, relocated), "server1:9400 server2:9400 server3:9400")
}
