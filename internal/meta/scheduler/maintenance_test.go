package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// setMaintenance ends the maintenance of servers if endUnix is 0.
func (f *fixture) setMaintenance(endUnix int64, servers ...uint32) {
	require.Nil(f.t, f.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_SET_MAINTENANCE, MaintainedServers: servers, TimeUnix: endUnix}))
}

func TestMoveDoesNotEndWithAMajorityInMaintenance(t *testing.T) {
	f := newFixture(t, 4)
	f.RaiseVersion()
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.copyFiles(volume, f.StartMove(volume, 1, 4))
	f.setMaintenance(1, 2, 4)
	for range 3 {
		require.NotContains(t, f.step(volume, Ages{State: 2 * comparisonTimeout}), "REMOVE_REPLICA")
	}
	f.setMaintenance(0, 2)
	require.Equal(t, []string{"REMOVE_REPLICA"}, f.step(volume, Ages{State: 2 * comparisonTimeout}))
	require.Equal(t, []uint32{2, 3, 4}, f.ListServers(volume))
}

func TestPendingStripeIsRemovedWithoutASpareShardOutsideMaintenance(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.beginStripe()
	group := f.Volume(f.volume).PendingStripe.Group
	for _, member := range group.Members[:group.Code.ParityCount] {
		require.Empty(t, f.planVolume())
		f.setMaintenance(1, member.Server)
	}
	require.Equal(t, []string{"REMOVE_STRIPE"}, f.planVolume())
}

func TestFullReplicasStayWhileShardsAreInMaintenance(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.beginStripe()
	f.activateStripe()
	servers := f.listShardOnlyServers()[:4]
	f.setMaintenance(1, servers...)
	f.now = f.now.Add(maxLastReplicaDelay)
	f.completeMoves()
	require.Equal(t, 3, f.countFullReplicas())
	f.setMaintenance(0, servers...)
	f.completeMoves()
	require.Zero(t, f.countFullReplicas())
}

func TestLearnerInMaintenanceDoesNotTakeTheLastSpareShard(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.convert(maxLastReplicaDelay)
	group, isMember := f.Volume(f.volume).Stripe.Group, map[uint32]bool{}
	for _, member := range group.Members {
		isMember[member.Server] = true
	}
	target := uint32(1)
	for isMember[target] {
		target++
	}
	require.NoError(t, f.TryChangeGroup(group.ID, metadata.GroupChange_ADD_LEARNER, 0, target))
	f.reportAllShards()
	f.setMaintenance(1, target, group.Members[1].Server, group.Members[2].Server, group.Members[3].Server)
	require.Empty(t, f.planGroups())
	f.setMaintenance(0, group.Members[1].Server)
	require.Equal(t, []string{"PROMOTE_LEARNER"}, f.planGroups())
}

// "admin ok-to-stop" does not count the source of a move to a selected server, so such a move must not wait for the end of the maintenance.
func TestConversionsAreRolledBackWhileAShardIsInMaintenance(t *testing.T) {
	f := newStripeFixture(t, 18, 6)
	f.beginStripe()
	f.activateStripe()
	servers, shardServer := f.ListServers(f.volume), f.listShardOnlyServers()[0]
	for range 2 {
		require.Equal(t, []string{"ADD_REPLICA"}, f.planVolume())
	}
	f.setMaintenance(1, shardServer)
	f.completeMoves()
	require.Equal(t, servers, f.ListServers(f.volume))
	require.Equal(t, 3, f.countFullReplicas())

	f.setMaintenance(0, shardServer)
	f.completeMoves()
	require.Equal(t, 1, f.countFullReplicas())
}
