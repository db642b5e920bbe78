package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const (
	diskSize   = 1000
	volumeSize = 100
)

// newCluster returns five servers, with volume 1 on the first three.
func newCluster(t testing.TB) *metadatatest.Cluster {
	c := metadatatest.New(t)
	c.AddServers(5, diskSize)
	c.CreateVolume(volumeSize, 1, 2, 3)
	return c
}

func newRegistration(address string, processID byte, disks ...uint64) *protocol.RegisterRequest {
	request := &protocol.RegisterRequest{Location: &protocol.Location{Address: address}, ProcessId: []byte{processID}}
	for _, disk := range disks {
		request.Disks = append(request.Disks, &protocol.DiskStatus{Disk: disk, CapacityBytes: diskSize})
	}
	return request
}

func TestRestartRaisesKeyFloorOfOpenVolumes(t *testing.T) {
	c := newCluster(t)
	sealed := c.CreateVolume(volumeSize, 1, 2, 3)
	c.Grant(1, 50)
	c.Grant(sealed, 50)
	c.Seal(sealed)
	sealedEpoch := c.Volume(sealed).Epoch

	registration := c.Restart(2, false).Registration
	require.Equal(t, c.Index(), registration)
	require.EqualValues(t, 0, c.Volume(1).FindReplica(1).KeyFloor)
	require.EqualValues(t, 50, c.Volume(1).FindReplica(2).KeyFloor)
	require.EqualValues(t, 50, c.Volume(1).KeyFloor())
	require.Equal(t, sealedEpoch, c.Volume(sealed).Epoch)
}

func TestRepeatedRegistrationChangesNothing(t *testing.T) {
	c := newCluster(t)
	first := c.Register(newRegistration("server1:9400", 2, 1))
	c.Grant(1, 50)
	require.Same(t, first, c.Register(newRegistration("server1:9400", 2, 1)))
	require.Zero(t, c.Volume(1).KeyFloor())
}

func TestDiskThatReturnsRaisesKeyFloor(t *testing.T) {
	c := newCluster(t)
	c.Grant(1, 50)
	require.False(t, c.Register(newRegistration("server1:9400", 1)).HasDisk(1))
	require.Zero(t, c.Volume(1).KeyFloor())
	require.True(t, c.Register(newRegistration("server1:9400", 1, 1)).HasDisk(1))
	require.EqualValues(t, 50, c.Volume(1).KeyFloor())
}

func TestServerKeepsItsIDAtANewAddress(t *testing.T) {
	c := newCluster(t)
	c.Seal(1)
	epoch := c.Volume(1).Epoch
	require.EqualValues(t, 1, c.Register(newRegistration("moved:9400", 2, 1)).ID)
	encoded := c.EncodeVolume(c.Volume(1))
	require.Greater(t, encoded.Epoch, epoch)
	require.Equal(t, "moved:9400", encoded.Replicas[0].Location.Address)
	require.Len(t, c.Servers(), 5)
}

func TestDisksOfTwoServersAreRefused(t *testing.T) {
	c := newCluster(t)
	err, _ := c.Apply(&metadata.RegisterServer{Request: newRegistration("server1:9400", 2, 1, 2)}).(error)
	require.ErrorContains(t, err, "belong to two servers, server1:9400 and server2:9400")
}

func TestWipedDiskIsKeptUntilItsReplicasAreReplaced(t *testing.T) {
	c := newCluster(t)
	require.Equal(t, protocol.HashReplica(1, 1), c.Server(1).ReplicaDigest())
	server := c.Restart(1, true)
	require.EqualValues(t, 1, server.ID)
	require.True(t, server.FindDisk(1).Missing)
	require.Zero(t, server.ReplicaDigest())

	replacement := c.StartMove(1, 1, 1)
	c.Seal(1)
	c.Change(1, metadata.VolumeChange_REMOVE_REPLICA, 1)
	require.Nil(t, c.Server(1).FindDisk(1))
	require.Equal(t, protocol.HashReplica(1, replacement), c.Server(1).ReplicaDigest())
	volumes, _ := c.ListServerVolumes(1, 0, 10)
	require.Len(t, volumes, 1)
}

func TestRacingCreationsOnTheEmptiestDisksSucceedOnce(t *testing.T) {
	c := newCluster(t)
	command := &metadata.CreateVolumes{ExpectedNextVolume: 2, Volumes: []*metadata.NewVolume{c.NewVolume(volumeSize, 3, 4, 5)}}
	require.Equal(t, metadata.CreateResult{FirstVolume: 2, CreatedCount: 1}, c.Apply(command))
	for range 4 {
		require.ErrorIs(t, c.Apply(command).(metadata.CreateResult).Err, metadata.ErrConflict)
	}
	require.EqualValues(t, volumeSize, c.Server(5).Disks[0].ReservedBytes)
}

func TestReservationsLeaveHeadroom(t *testing.T) {
	c := newCluster(t)
	command := &metadata.CreateVolumes{ExpectedNextVolume: 2}
	for range 10 {
		volume := c.NewVolume(volumeSize, 3, 4, 5)
		volume.Replicas[0].HeadroomBytes = 200
		command.Volumes = append(command.Volumes, volume)
	}
	result := c.Apply(command).(metadata.CreateResult)
	require.ErrorIs(t, result.Err, metadata.ErrNoSpace)
	require.Equal(t, 7, result.CreatedCount)
	require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_RESERVE, SizeBytes: 10}))
	require.EqualValues(t, 710, c.Server(3).Disks[0].ReservedBytes)
}

func TestVolumeNeedsThreeServers(t *testing.T) {
	c := newCluster(t)
	for _, servers := range [][]uint32{{1, 2}, {1, 2, 2}} {
		command := &metadata.CreateVolumes{ExpectedNextVolume: 2, Volumes: []*metadata.NewVolume{c.NewVolume(volumeSize, servers...)}}
		require.ErrorIs(t, c.Apply(command).(metadata.CreateResult).Err, metadata.ErrInvalid)
	}
}

func TestGrantsAreDisjointAndBounded(t *testing.T) {
	c := newCluster(t)
	drained := c.CreateVolume(volumeSize, 1, 2, 3)
	c.Change(drained, metadata.VolumeChange_DRAIN, 0)
	epoch := c.Volume(1).Epoch
	require.Equal(t, []metadata.KeyRange{
		{Volume: 1, FirstKey: 0, Count: 10}, {Volume: 1, FirstKey: 10, Count: 5}, {Volume: 1, FirstKey: 15, Count: fileid.KeyLimit - 15},
	}, c.Apply(&metadata.GrantKeyRanges{Requests: []*metadata.KeyRequest{
		{Volume: 1, Count: 10},
		{Volume: 1, Count: 10, KeyLimit: 15},
		{Volume: 1, Count: 10, KeyLimit: 15},
		{Volume: drained, Count: 10},
		{Volume: 99, Count: 10},
		{Volume: 1, Count: 1 << 31, KeyLimit: 1 << 30},
		{Volume: 1, Count: 1},
	}}))
	require.Equal(t, epoch, c.Volume(1).Epoch)
}

func TestChangeAtAnOldEpochFails(t *testing.T) {
	c := newCluster(t)
	change := &metadata.VolumeChange{Action: metadata.VolumeChange_START_COMPACTION, Volume: 1, Epoch: 1, Replica: 2}
	require.Equal(t, []error{nil, metadata.ErrConflict}, c.Apply(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change, change}}))
	require.EqualValues(t, 1, c.Volume(1).CompactionGrant)
	require.Len(t, c.BusyVolumes(), 1)
	c.Change(1, metadata.VolumeChange_FINISH_COMPACTION, 0)
	require.Empty(t, c.BusyVolumes())
}

func TestReplicaIsRemovedOnlyAsPartOfAMove(t *testing.T) {
	c := newCluster(t)
	remove := func(replica uint32) error {
		return c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_REPLICA, Replica: replica})
	}
	require.ErrorContains(t, remove(1), "has no replacement")
	require.NoError(t, remove(c.StartMove(1, 1, 4)), "a move can be rolled back at any time")

	target := c.StartMove(1, 1, 4)
	require.EqualValues(t, 5, target, "replica ids are never reused")
	require.Equal(t, metadata.Draining, c.Volume(1).State)
	require.EqualValues(t, fileid.KeyLimit, c.Volume(1).FindReplica(target).KeyFloor)
	c.Change(1, metadata.VolumeChange_SEAL, 0)
	require.ErrorContains(t, remove(1), "before the seal is final")
	c.Finalize()
	require.NoError(t, remove(1))
	require.ErrorContains(t, remove(target), "has no replacement")
	require.Equal(t, []uint32{2, 3, 4}, c.ListServers(1))
}

func TestDroppedVolumeStaysDeleted(t *testing.T) {
	c := newCluster(t)
	c.Delete(1, c.Save(1, 3)...)
	require.ErrorIs(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_DROP}), metadata.ErrInvalid)
	c.Seal(1)
	c.Change(1, metadata.VolumeChange_DROP, 0)
	for range 2 {
		require.Equal(t, metadata.Deleted, c.FileState(1, 0))
		require.ErrorIs(t, c.CheckDelete(1, 0), metadata.ErrVolumeDropped)
		require.Zero(t, c.Server(1).Disks[0].DiskUsage)
		c.Finalize()
	}
	require.EqualValues(t, 2, c.CreateVolume(volumeSize, 1, 2, 3), "volume ids are never reused")
	require.ErrorIs(t, c.CheckDelete(3, 0), metadata.ErrUnknownVolume)
}

func TestServerIsRemovedOnlyWithoutReplicas(t *testing.T) {
	c := newCluster(t)
	err, _ := c.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_REMOVE, Server: 1}).(error)
	require.ErrorContains(t, err, "drain it first")
	require.Nil(t, c.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_REMOVE, Server: 5}))
	require.Len(t, c.Servers(), 4)
	c.Restart(5, false)
	require.Len(t, c.Servers(), 5)
}

func TestValidation(t *testing.T) {
	c := newCluster(t)
	c.Grant(1, 10)
	require.NoError(t, c.CheckCommit(1, 9, 1, 3))
	require.ErrorIs(t, c.CheckCommit(1, 10, 1, 3), metadata.ErrKeyNotGranted)
	require.ErrorIs(t, c.CheckCommit(1, 9, 1, 1), metadata.ErrInvalid)
	require.ErrorIs(t, c.CheckCommit(1, 9, 1, 4), metadata.ErrUnknownReplica)
	require.ErrorIs(t, c.CheckCommit(2, 0, 1, 2), metadata.ErrUnknownVolume)
	require.ErrorIs(t, c.CheckHeld(&protocol.HeldKeys{Volume: 1, Replica: 1, Keys: []uint32{10}}), metadata.ErrKeyNotGranted)

	c.StartMove(1, 1, 4)
	c.Seal(1)
	c.Change(1, metadata.VolumeChange_REMOVE_REPLICA, 1)
	require.ErrorIs(t, c.CheckCommit(1, 9, 2, 3), metadata.ErrVolumeSealed)
	require.NoError(t, c.CheckDelete(1, 9))
	require.ErrorIs(t, c.CheckHeld(&protocol.HeldKeys{Volume: 1, Replica: 1}), metadata.ErrReplicaRetired)

	retired, current, future := &protocol.ReplicaStatus{Volume: 1, Replica: 1}, &protocol.ReplicaStatus{Volume: 1, Replica: 2}, &protocol.ReplicaStatus{Volume: 2, Replica: 1}
	heartbeat := &protocol.HeartbeatRequest{Replicas: []*protocol.ReplicaStatus{retired, current, future, {Volume: 1 << 31}}}
	require.Equal(t, []*protocol.ReplicaStatus{current, future}, c.FilterHeartbeat(heartbeat).Replicas)
	require.Len(t, heartbeat.Replicas, 4)
}

func TestConflictKeys(t *testing.T) {
	state := metadata.New(1)
	deletes, commits := new(metadata.DeleteFiles), new(metadata.CommitFiles)
	deletes.Add(7, 3)
	deletes.Add(7, 4)
	deletes.Add(8, 700)
	commits.Add(7, 3, 1, 2)
	require.Equal(t, []uint64{7<<32 | 3, 7<<32 | 4, 8<<32 | 700}, state.AppendConflictKeys(nil, metadata.Encode(deletes)))
	require.Empty(t, state.AppendConflictKeys(nil, metadata.Encode(commits)))
	require.Equal(t, []uint64{metadata.VolumeConflictKey(2)}, state.AppendConflictKeys(nil, metadata.Encode(&metadata.ChangeVolumes{
		Changes: []*metadata.VolumeChange{{Action: metadata.VolumeChange_DRAIN, Volume: 1}, {Action: metadata.VolumeChange_REMOVE_REPLICA, Volume: 2}},
	})))
}

func TestUnknownCommandStopsTheNode(t *testing.T) {
	for description, command := range map[string][]byte{
		"command 9a0600":     []byte("\x9a\x06\x00"),
		"cluster version 99": metadata.Encode(&metadata.RaiseVersion{ClusterVersion: 99}),
		"server action 99":   metadata.Encode(&metadata.ConfigureServer{Server: 1, Action: 99}),
	} {
		c := newCluster(t)
		c.ApplyOrdered(c.Index()+1, [16]byte{}, command)
		require.ErrorContains(t, c.Err(), "the log has the "+description)
		c.Apply(&metadata.ConfigureCluster{RepairPaused: new(true)})
		require.False(t, c.Settings().RepairPaused, "no later command is applied")
	}
}

func TestListingsArePaged(t *testing.T) {
	c := newCluster(t)
	for range 4 {
		c.CreateVolume(volumeSize, 1, 4, 5)
	}
	volumes, more := c.ListServerVolumes(4, 2, 2)
	require.Equal(t, []*metadata.Volume{c.Volume(3), c.Volume(4)}, volumes)
	require.True(t, more)
	_, more = c.ListServerVolumes(4, 4, 2)
	require.False(t, more)
	require.Equal(t, volumes, c.ListVolumes(2, 2))
}
