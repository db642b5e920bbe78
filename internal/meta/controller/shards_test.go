package controller

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

const testShardBytes = 1 << 20

// encodedCluster has volume 1 in RS(4,2), with its index replicas on the servers 4 to 6 and its shards on 7 to 12. Volume 2 is writable.
type encodedCluster struct {
	*metadatatest.Cluster
	controller  *Controller
	unreachable map[uint32]bool
}

func newEncodedCluster(t *testing.T) *encodedCluster {
	c := &encodedCluster{Cluster: metadatatest.New(t), unreachable: map[uint32]bool{}}
	c.AddServers(13, 1<<30)
	c.RaiseVersion()
	keys := c.Save(c.CreateVolume(1, 1, 2, 3), 2)
	c.CreateVolume(1, 1, 2, 3)
	c.Seal(1)
	require.NoError(t, c.TryBeginStripe(1, 0, testShardBytes, 7, 8, 9, 10, 11, 12))
	require.NoError(t, c.TryActivate(1, c.Volume(1).PendingStripe, 1))
	for source := uint32(1); source <= 3; source++ {
		require.NoError(t, c.TryChange(1, &metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: source, Target: c.Place(source + 3), IsIndex: true}))
		c.Hold(1, source+3, keys...)
		c.Report(&protocol.ReplicaStatus{Volume: 1, Replica: source + 3, FileCount: 2, SizeBytes: 100, StripeNumber: 1, StripeGarbageBytes: testShardBytes})
		c.Change(1, metadata.VolumeChange_REMOVE_REPLICA, source)
	}
	for server := uint32(7); server <= 12; server++ {
		c.ReportShards(server)
	}
	var err error
	c.controller, err = New(Config{}, c.State, c.Cluster, func(server uint32) bool { return !c.unreachable[server] }, node.Environment{
		Version: new(version.Active), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), RPC: rpc.NewServer("test", nil),
	})
	require.NoError(t, err)
	return c
}

func TestStatusCountsShardsInsteadOfIndexReplicas(t *testing.T) {
	c := newEncodedCluster(t)
	status := c.controller.GetClusterStatus()
	require.Zero(t, status.DegradedVolumeCount)
	require.Equal(t, []uint64{0, 0, 1}, status.Encoding.VolumeCountsByTolerance)
	require.EqualValues(t, 6*testShardBytes+300, status.StoredBytes)

	c.unreachable[7] = true
	require.EqualValues(t, 1, c.controller.GetClusterStatus().Redundancy.TwoCopyVolumeCount)
	c.ReportShards(8, &protocol.IncompleteMember{Group: 1, Disk: 8, MissingCount: 1, Volumes: []uint32{1}})
	require.EqualValues(t, 1, c.controller.GetClusterStatus().Redundancy.OneCopyVolumeCount)
	c.unreachable[9] = true
	status = c.controller.GetClusterStatus()
	require.EqualValues(t, 1, status.Redundancy.NoCopyVolumeCount)
	require.EqualValues(t, 3, status.Encoding.UnavailableShardCount)
}

func TestStopIsRefusedUnlessASpareShardRemains(t *testing.T) {
	c := newEncodedCluster(t)
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{7}))
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{7, 8}), "no spare shard")
	c.unreachable[12] = true
	require.ErrorContains(t, c.controller.checkAbsence(t.Context(), []uint32{7}), "no spare shard")
	require.NoError(t, c.controller.checkAbsence(t.Context(), []uint32{13}))
}

func TestServerWithOnlyShardsIsDrainedBeforeItsRemoval(t *testing.T) {
	c := newEncodedCluster(t)
	c.unreachable[7] = true
	_, err := c.controller.removeServer(t.Context(), &protocol.RemoveServerRequest{Server: "7"})
	require.ErrorContains(t, err, "still has shards")
	plan, err := c.controller.drainServer(t.Context(), &protocol.DrainServerRequest{Server: "7"})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, testShardBytes}, []uint64{uint64(plan.Moves[0].Group), plan.TotalBytes})
	require.EqualValues(t, 1, c.controller.GetClusterStatus().Servers[6].Drain.RemainingCount)
}

func TestEncodedFilesCountForQuotasAndBackups(t *testing.T) {
	status, _ := newEncodedCluster(t).GetVolumeStatus(1)
	require.EqualValues(t, 3*testShardBytes, usage{}.addVolume(status).byteCount)
	require.EqualValues(t, 4*testShardBytes, status.SizeBytes())
}

func TestCompactionRequestsOneMoreEncoding(t *testing.T) {
	c := newEncodedCluster(t)
	response, err := c.controller.compact(t.Context(), &protocol.CompactRequest{Volume: 1, MinGarbageRatio: 0.5})
	require.NoError(t, err)
	require.Empty(t, response.Targets)
	response, err = c.controller.compact(t.Context(), &protocol.CompactRequest{Volume: 1})
	require.NoError(t, err)
	require.True(t, c.Volume(1).IsEncodingRequested)

	require.NoError(t, c.TryBeginStripe(1, 1, testShardBytes, 7, 8, 9, 10, 11, 12))
	require.NoError(t, c.TryActivate(1, c.Volume(1).PendingStripe, 1))
	c.Report(&protocol.ReplicaStatus{Volume: 1, Replica: 4, StripeNumber: 2, StripeGarbageBytes: 1})
	response, err = c.controller.compact(t.Context(), &protocol.CompactRequest{Targets: response.Targets})
	require.NoError(t, err)
	require.Empty(t, response.Targets, "later deletes must not prolong the pass")
}

func TestPlanOfARebalanceHasTheMovesOfShards(t *testing.T) {
	c := newEncodedCluster(t)
	for range 2 { // Each new group has the members of the first.
		volume := c.CreateVolume(1, 1, 2, 3)
		c.Save(volume, 1)
		c.Seal(volume)
		require.NoError(t, c.TryBeginStripe(volume, 0, testShardBytes, 7, 8, 9, 10, 11, 12))
		require.NoError(t, c.TryActivate(volume, c.Volume(volume).PendingStripe, 1))
	}
	for server := uint32(7); server <= 12; server++ {
		c.ReportShards(server)
	}
	plan, err := c.controller.rebalance(t.Context(), &protocol.RebalanceRequest{DryRun: true})
	require.NoError(t, err)
	require.NotEmpty(t, plan.Moves)
	for _, move := range plan.Moves {
		require.NotZero(t, move.Group)
		require.EqualValues(t, testShardBytes, move.SizeBytes)
	}
}

func TestListingsOfAnEncodedVolumeAreNoLargerThanThoseOfReplicas(t *testing.T) {
	c := newEncodedCluster(t)
	replicatedBytes, encodedBytes := 3*c.EncodeVolume(c.Volume(2)).SizeVT(), 3*c.EncodeVolume(c.Volume(1)).SizeVT()
	require.Positive(t, replicatedBytes)
	knownbug.ExpectFailure(t, "A restart of all volume servers loads more metadata in an encoded cluster", `Relative error is too high`, func(t require.TestingT) {
		require.InEpsilon(t, replicatedBytes, encodedBytes, 0.1)
	})
}

func TestStatusCountsStripesThatNewLabelsConcentrate(t *testing.T) {
	c := newEncodedCluster(t)
	requireCounts := func(misplacedCount, concentratedCount uint64) {
		encoding := c.controller.GetClusterStatus().Encoding
		require.Equal(t, []uint64{misplacedCount, concentratedCount}, []uint64{encoding.MisplacedVolumeCount, encoding.ConcentratedVolumeCount})
	}
	setZone := func(id uint32, zone string) {
		server := c.Server(id)
		c.Register(&protocol.RegisterRequest{
			Location: &protocol.Location{Address: server.Location.Address, Zone: zone}, ProcessId: []byte(zone),
			Disks:             []*protocol.DiskStatus{{Disk: server.Disks[0].ID, CapacityBytes: 1 << 30}},
			MaxClusterVersion: uint32(c.ClusterVersion()), ObservedIndex: c.Index(),
		})
	}
	requireCounts(0, 0)
	setZone(1, "b")
	setZone(7, "a")
	setZone(8, "a")
	requireCounts(1, 0)
	setZone(9, "a")
	requireCounts(1, 1)
}

func TestEncodedVolumeWithoutAReplicaSurvivesNoFailure(t *testing.T) {
	c := newEncodedCluster(t)
	c.unreachable[4], c.unreachable[5], c.unreachable[6] = true, true, true
	status := c.controller.GetClusterStatus()
	require.EqualValues(t, 1, status.Redundancy.NoCopyVolumeCount)
	require.Empty(t, status.Encoding.VolumeCountsByTolerance)
}

func TestUsableBytesOfTheRacksOmitUnreachableServers(t *testing.T) {
	c := newEncodedCluster(t)
	c.unreachable[13] = true
	status := c.controller.GetClusterStatus()
	rack := status.SummarizeRacks()[0]
	require.Equal(t, status.FreeBytes, rack.UsableBytes)
	require.Equal(t, rack.FreeBytes-1<<30, rack.UsableBytes)
}

func TestSharedFileSystemCountsOnceInEachRackAndZone(t *testing.T) {
	c := newEncodedCluster(t)
	for _, rack := range []string{"a", "a", "b"} {
		server := c.Register(&protocol.RegisterRequest{
			Location: &protocol.Location{Address: fmt.Sprint("shared:", c.Index()), Zone: "east"}, Rack: rack, Host: "shared", ProcessId: []byte{1},
			Disks:             []*protocol.DiskStatus{{Disk: 1000 + c.Index(), CapacityBytes: 1000}},
			MaxClusterVersion: uint32(c.ClusterVersion()), ObservedIndex: c.Index(),
		})
		disk := &protocol.DiskStatus{Disk: server.Disks[0].ID, FreeBytes: 500, FileSystemDevice: 1, FileSystemFreeBytes: 500}
		c.Heartbeat(&protocol.HeartbeatRequest{Server: server.ID, Disks: []*protocol.DiskStatus{disk}})
	}
	racks := c.controller.GetClusterStatus().SummarizeRacks()[1:]
	require.Equal(t, []uint64{500, 500, 500}, []uint64{racks[0].UsableBytes, racks[1].UsableBytes, racks[0].ZoneUsableBytes + racks[1].ZoneUsableBytes})
}
