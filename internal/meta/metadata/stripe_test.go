package metadata_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const shardSize = 1000

// memberServers have no replica.
var memberServers = []uint32{4, 5, 6, 7}

// newStripeCluster returns nine servers, and the sealed volumes 1 and 2 on the first three.
func newStripeCluster(t *testing.T) *metadatatest.Cluster {
	c := metadatatest.New(t)
	c.AddServers(9, 1<<30)
	c.RaiseVersion()
	for range 2 {
		volume := c.CreateVolume(0, 1, 2, 3)
		c.Save(volume, 2)
		c.Seal(volume)
	}
	return c
}

func encodeVolume(t *testing.T, c *metadatatest.Cluster, volume, group uint32) {
	require.NoError(t, c.TryBeginStripe(volume, group, shardSize, memberServers...))
	require.NoError(t, c.TryActivate(volume, c.Volume(volume).PendingStripe, 1))
}

// reopenDisk registers the disk of a server at address, as a process does that has just opened it.
func reopenDisk(c *metadatatest.Cluster, address string, disks ...uint64) *metadata.Server {
	request := &protocol.RegisterRequest{
		Location: &protocol.Location{Address: address}, ProcessId: c.NewStripeID(0), ObservedIndex: c.Index(), MaxClusterVersion: uint32(version.MaxCluster),
	}
	for _, disk := range disks {
		request.Disks = append(request.Disks, &protocol.DiskStatus{Disk: disk, CapacityBytes: 1 << 30})
		request.Offers = append(request.Offers, &protocol.DiskOffer{Disk: disk, Generations: []uint64{c.Index()}})
	}
	return c.Register(request)
}

func getUsage(c *metadatatest.Cluster, server uint32) [2]int {
	disk := c.Server(server).Disks[0]
	return [2]int{disk.ShardCount, int(disk.ReservedBytes)}
}

func TestStripeBeginsOnlyOnceTheSealIsFinal(t *testing.T) {
	c := newStripeCluster(t)
	volume := c.CreateVolume(0, 1, 2, 3)
	c.Change(volume, metadata.VolumeChange_SEAL, 0)
	require.ErrorIs(t, c.TryBeginStripe(volume, 0, shardSize, memberServers...), metadata.ErrInvalid, "a commit may still be chosen")
	c.Finalize()
	require.NoError(t, c.TryBeginStripe(volume, 0, shardSize, memberServers...))
}

func TestStripeBeginRefusals(t *testing.T) {
	c := newStripeCluster(t)
	require.ErrorIs(t, c.TryBeginStripe(1, 0, shardSize, 4, 5, 6, 6), metadata.ErrInvalid)
	require.ErrorIs(t, c.TryBeginStripe(1, 0, 2<<30, memberServers...), metadata.ErrNoSpace)
	require.ErrorIs(t, c.TryBeginStripe(1, 9, shardSize, memberServers...), metadata.ErrConflict)
	require.Empty(t, c.ListGroups())
	require.NoError(t, c.TryBeginStripe(1, 0, shardSize, memberServers...))
	require.ErrorIs(t, c.TryBeginStripe(1, 0, shardSize, memberServers...), metadata.ErrInvalid)
	require.ErrorIs(t, c.TryBeginStripe(2, 1, shardSize, 5, 4, 6, 7), metadata.ErrConflict)
}

func TestPausedEncoderCannotActivateAfterItsSuccessorBegan(t *testing.T) {
	c := newStripeCluster(t)
	require.NoError(t, c.TryBeginStripe(1, 0, shardSize, memberServers...))
	first := c.Volume(1).PendingStripe
	require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_STRIPE, Stripe: &metadata.StripeChange{Id: first.ID[:]}}))
	require.NoError(t, c.TryBeginStripe(1, 0, shardSize, memberServers...))
	second := c.Volume(1).PendingStripe

	require.ErrorIs(t, c.TryActivate(1, first, 1), metadata.ErrConflict)
	require.Nil(t, c.Apply(&metadata.FinishStripe{Volume: 1, Id: first.ID[:], IsAborted: true}))
	require.Equal(t, second, c.Volume(1).PendingStripe)
	encoded := c.EncodeVolume(c.Volume(1))
	require.True(t, encoded.HasRemovedStripe(first.Number))
	require.False(t, encoded.HasRemovedStripe(second.Number))
	require.False(t, encoded.HasRemovedStripe(second.Number+1))
}

func TestAbortAndActivationExcludeEachOther(t *testing.T) {
	for _, isAbortFirst := range []bool{false, true} {
		c := newStripeCluster(t)
		require.NoError(t, c.TryBeginStripe(1, 0, shardSize, memberServers...))
		stripe := c.Volume(1).PendingStripe
		abort := &metadata.FinishStripe{Volume: 1, Id: stripe.ID[:], IsAborted: true}
		if isAbortFirst {
			require.Nil(t, c.Apply(abort))
			require.ErrorIs(t, c.TryActivate(1, stripe, 1), metadata.ErrConflict)
			require.Equal(t, [2]int{}, getUsage(c, 4))
		} else {
			require.NoError(t, c.TryActivate(1, stripe, 1))
			require.Nil(t, c.Apply(abort))
			require.NoError(t, c.TryActivate(1, stripe, 1), "a repeat")
			removal := &metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_STRIPE, Stripe: &metadata.StripeChange{Id: stripe.ID[:]}}
			require.ErrorIs(t, c.TryChange(1, removal), metadata.ErrInvalid)
			require.Equal(t, [2]int{1, shardSize}, getUsage(c, 4))
		}
		require.Equal(t, isAbortFirst, c.EncodeVolume(c.Volume(1)).HasRemovedStripe(stripe.Number))
	}
}

func TestDiskReopenedAfterTheBeginPreventsActivation(t *testing.T) {
	for server, isActivated := range map[uint32]bool{1: false, 2: false, 3: true, 6: false, 8: true} {
		c := newStripeCluster(t)
		require.NoError(t, c.TryBeginStripe(1, 0, shardSize, memberServers...))
		reopenDisk(c, c.Server(server).Location.Address, uint64(server))
		require.Equal(t, isActivated, c.TryActivate(1, c.Volume(1).PendingStripe, 1) == nil, "server %d", server)
	}
}

func TestNoStripeIsActivatedDuringOrAfterAMoveOfItsGroup(t *testing.T) {
	c := newStripeCluster(t)
	encodeVolume(t, c, 1, 0)
	require.NoError(t, c.TryBeginStripe(2, 1, shardSize, memberServers...))
	stripe := c.Volume(2).PendingStripe
	require.NoError(t, c.TryChangeGroup(1, metadata.GroupChange_ADD_LEARNER, 2, 8))
	require.ErrorIs(t, c.TryActivate(2, stripe, 1), metadata.ErrConflict)
	require.ErrorIs(t, c.TryBeginStripe(1, 1, shardSize, memberServers...), metadata.ErrConflict)
	require.NoError(t, c.TryChangeGroup(1, metadata.GroupChange_PROMOTE_LEARNER, 2, 0))
	require.ErrorIs(t, c.TryActivate(2, stripe, 1), metadata.ErrConflict)
}

func TestMoveOfAMemberReachesVolumesAndServers(t *testing.T) {
	c := newStripeCluster(t)
	encodeVolume(t, c, 1, 0)
	encodeVolume(t, c, 2, 1)
	epoch, listing := c.Volume(1).Epoch, c.ListShardGroups(&protocol.ListShardGroupsRequest{Server: 6})
	require.Len(t, listing.Groups[0].Stripes, 2)
	require.True(t, c.ListShardGroups(&protocol.ListShardGroupsRequest{Server: 6, KnownIndex: listing.Index}).Groups[0].IsUnchanged)

	require.NoError(t, c.TryChangeGroup(1, metadata.GroupChange_ADD_LEARNER, 2, 8))
	require.ErrorIs(t, c.TryChangeGroup(1, metadata.GroupChange_ADD_LEARNER, 2, 9), metadata.ErrInvalid)
	require.Equal(t, [2]int{2, 2 * shardSize}, getUsage(c, 8))
	require.Greater(t, c.Volume(1).Epoch, epoch)
	require.True(t, c.EncodeVolume(c.Volume(1)).Stripe.Members[4].IsLearner)
	require.False(t, c.ListShardGroups(&protocol.ListShardGroupsRequest{Server: 6, KnownIndex: listing.Index}).Groups[0].IsUnchanged)

	require.NoError(t, c.TryChangeGroup(1, metadata.GroupChange_PROMOTE_LEARNER, 2, 0))
	for _, server := range []uint32{4, 6, 8} {
		require.Equal(t, c.Index(), c.GetGroupSlot(server))
	}
	require.Equal(t, [2]int{}, getUsage(c, 6))
	require.Empty(t, c.ListServerGroups(6))
	require.Equal(t, "server8:9400", c.EncodeVolume(c.Volume(2)).Stripe.Members[2].Address)
}

func TestShardsFollowTheirDiskAndItsAddress(t *testing.T) {
	c := newStripeCluster(t)
	encodeVolume(t, c, 1, 0)
	epoch := c.Volume(1).Epoch
	reopenDisk(c, "relocated:9400", 4)
	require.Greater(t, c.Volume(1).Epoch, epoch)
	require.Equal(t, "relocated:9400", c.EncodeVolume(c.Volume(1)).Stripe.Members[0].Address)

	target := reopenDisk(c, "server9:9400", 9, 5)
	require.Equal(t, target.ID, c.Volume(1).Stripe.Group.Members[1].Server)
	require.Equal(t, 1, c.Server(target.ID).FindDisk(5).ShardCount)
	require.Empty(t, c.ListServerGroups(5))
	require.True(t, c.Server(5).IsEmpty())
}

func TestServerWithOnlyShardsIsNeitherRemovedNorForgotten(t *testing.T) {
	c := newStripeCluster(t)
	encodeVolume(t, c, 1, 0)
	removal := &metadata.ConfigureServer{Action: metadata.ConfigureServer_REMOVE, Server: 4}
	require.ErrorContains(t, c.Apply(removal).(error), "still has shards of 1 groups")
	reopenDisk(c, "server4:9400", 1<<32)
	require.True(t, c.Server(4).FindDisk(4).Missing)
	require.False(t, c.Server(4).Removed)
}

func TestIndexReplicaKeepsItsStripeAndItsOwnReservation(t *testing.T) {
	c := newStripeCluster(t)
	addIndex := &metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: 1, Target: c.Place(9), SizeBytes: 10, IsIndex: true}
	require.ErrorIs(t, c.TryChange(1, addIndex), metadata.ErrInvalid)
	encodeVolume(t, c, 1, 0)
	require.NoError(t, c.TryChange(1, addIndex))
	require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_RESERVE, SizeBytes: 5000}))
	require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_RESERVE, SizeBytes: 20, IsIndex: true}))
	require.Equal(t, [2][2]int{{0, 5000}, {0, 20}}, [2][2]int{getUsage(c, 1), getUsage(c, 9)})

	c.Change(1, metadata.VolumeChange_RETIRE_STRIPE, 0)
	removal := &metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_STRIPE, Stripe: &metadata.StripeChange{Id: c.Volume(1).Stripe.ID[:]}}
	require.ErrorIs(t, c.TryChange(1, removal), metadata.ErrInvalid)
	c.Change(1, metadata.VolumeChange_REMOVE_REPLICA, 4)
	require.NoError(t, c.TryChange(1, removal))
	require.Empty(t, c.ListGroups())
}

func TestSnapshotKeepsStripesAndGroups(t *testing.T) {
	c, snapshot := newStripeCluster(t), make(records)
	for _, step := range []func(){
		func() { encodeVolume(t, c, 1, 0) },
		func() { require.NoError(t, c.TryBeginStripe(1, 1, 2*shardSize, memberServers...)) },
		func() { require.NoError(t, c.TryBeginStripe(2, 0, shardSize, 9, 8, 7, 6)) },
		func() { require.NoError(t, c.TryChangeGroup(1, metadata.GroupChange_ADD_LEARNER, 0, 9)) },
		func() { c.Change(2, metadata.VolumeChange_DROP, 0) },
		func() { require.NoError(t, c.TryChangeGroup(1, metadata.GroupChange_PROMOTE_LEARNER, 0, 0)) },
	} {
		step()
		require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
		expected, expectedServers, expectedVolume := dumpState(t, c.State), c.Servers(), c.Volume(1)
		require.Equal(t, expected, snapshot)
		snapshot.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
		require.Equal(t, expected, dumpState(t, c.State))
		require.Equal(t, expectedVolume.Encoding, c.Volume(1).Encoding)
		for _, server := range expectedServers {
			require.Equal(t, server.Disks, c.Server(server.ID).Disks)
		}
	}
	require.Len(t, c.ListGroups(), 1)
}

func TestMemberReportCountsOnlyForItsRegistrationAndIndex(t *testing.T) {
	c := newStripeCluster(t)
	encodeVolume(t, c, 1, 0)
	hasShard := func(volume uint32) bool {
		return c.GetMemberReport(1, c.Volume(1).Stripe.Group.Members[0]).HasShard(c.Volume(volume))
	}
	require.False(t, hasShard(1))
	c.ReportShards(4)
	encodeVolume(t, c, 2, 1)
	require.Equal(t, []bool{true, false}, []bool{hasShard(1), hasShard(2)})
	c.ReportShards(4, &protocol.IncompleteMember{Group: 1, Disk: 4, MissingCount: 1, Volumes: []uint32{1}})
	require.Equal(t, []bool{false, true}, []bool{hasShard(1), hasShard(2)})
	c.ReportShards(4, &protocol.IncompleteMember{Group: 1, Disk: 4, MissingCount: 99})
	require.Equal(t, []bool{false, false}, []bool{hasShard(1), hasShard(2)})
	c.ReportShards(4)
	reopenDisk(c, "server4:9400", 4)
	require.False(t, hasShard(1))
}

func TestDropOfALostVolumeWithAnIndexLearnerIsListedAsWaived(t *testing.T) {
	c := newStripeCluster(t)
	encodeVolume(t, c, 1, 0)
	var disks []uint64
	for _, replica := range c.Volume(1).Replicas {
		disks = append(disks, replica.Disk)
	}
	require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: 1, Target: c.Place(9), IsIndex: true}))
	for step := metadata.DeclareLoss_BEGIN; step <= metadata.DeclareLoss_COMPLETE; step++ {
		require.Nil(t, c.Apply(&metadata.DeclareLoss{Step: step, Epoch: 1, CheckedIndex: c.Index(), Disks: disks}))
	}
	c.Change(1, metadata.VolumeChange_DROP, 0)
	require.Equal(t, []uint32{1}, c.GetBackupRecord().GetWaivedVolumes())
}
