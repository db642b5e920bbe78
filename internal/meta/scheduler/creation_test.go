package scheduler

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestConfigNamesTheFieldOutOfRange(t *testing.T) {
	for _, threshold := range []float64{-0.1, 1.5, math.NaN()} {
		_, err := Config{GarbageThreshold: threshold}.Resolve()
		require.ErrorContains(t, err, "garbage threshold")
	}
	_, err := Config{RepairGracePeriod: -1}.Resolve()
	require.ErrorContains(t, err, "repair grace period")
}

func TestLargeClusterGetsDisjointCopysets(t *testing.T) {
	f := newFixture(t, 600)
	require.Len(t, f.createVolumes(0), 175)
	for _, server := range f.Servers() {
		require.LessOrEqual(t, f.countReplicas(server.ID), 1)
	}
	require.Empty(t, f.createVolumes(0))
}

func TestTinyVolumesOfALargeClusterShareCopysets(t *testing.T) {
	f := newFixture(t, 600)
	f.config.VolumeSizeBytes = 1 << 20
	countServers := func(volumes []*metadata.Volume) int {
		servers := make(map[uint32]bool)
		for _, volume := range volumes {
			for _, server := range f.ListServers(volume.ID) {
				servers[server] = true
			}
		}
		return len(servers)
	}
	volumes := f.createVolumes(0)
	require.Len(t, volumes, minGroupCount*maxGroupLength)
	require.Equal(t, minGroupCount*replicaset.VoterCount, countServers(volumes))
	require.Empty(t, f.createVolumes(0))

	// Later groups go to the emptiest disks.
	spares := f.createVolumes(305)
	require.Len(t, spares, 3*maxGroupLength)
	require.Equal(t, (minGroupCount+3)*replicaset.VoterCount, countServers(slices.Concat(volumes, spares)))
}

func TestGroupIsNoLargerThanAVolumeMayBe(t *testing.T) {
	f := newFixture(t, 0)
	f.AddServers(600, 48<<20)
	f.config.VolumeSizeBytes = 1 << 20
	f.createVolumes(0)
	for _, server := range f.Servers() {
		require.Contains(t, []int{0, 3}, f.countReplicas(server.ID))
	}
}

func TestServersThatRegisterLaterGetVolumes(t *testing.T) {
	f := newFixture(t, 2)
	require.Empty(t, f.createVolumes(0))
	require.False(t, f.newPlanner().IsOutOfSpace())
	for range 5 {
		server := f.AddServer("", "", diskSize)
		require.NotEmpty(t, f.createVolumes(0))
		require.Positive(t, f.countReplicas(server))
	}
}

func TestServersThatRegisterOneByOneGetDisjointCopysets(t *testing.T) {
	f := newFixture(t, 0)
	for serverCount := 1; serverCount <= 21; serverCount++ {
		f.AddServer("", "", diskSize)
		f.createVolumes(0)
		require.Empty(t, f.createVolumes(0))
		var used []uint32
		for _, volume := range f.WritableVolumes() {
			servers := f.ListServers(volume.ID)
			if !slices.ContainsFunc(servers, func(server uint32) bool { return slices.Contains(used, server) }) {
				used = append(used, servers...)
			}
		}
		require.Len(t, used, serverCount/replicaset.VoterCount*replicaset.VoterCount)
	}
}

func TestRequiredRackGetsAWritableVolume(t *testing.T) {
	f := newFixture(t, 48)
	f.createVolumes(0)
	server := f.AddServer("new", "", diskSize)
	f.createVolumes(0)
	require.Zero(t, f.countReplicas(server), "an eighth of the disks may be idle")
	require.Len(t, f.createVolumes(0, "unknown", "new"), 1)
	require.Equal(t, 1, f.countReplicas(server))
	require.Empty(t, f.createVolumes(0, "unknown", "new"))
}

func TestPoolGrowsWithDemand(t *testing.T) {
	f := newFixture(t, 6)
	f.config.VolumeSizeBytes = 300 << 10
	require.Len(t, f.createVolumes(0), minWritableCount)
	require.Len(t, f.createVolumes(1000), maxCreationsPerRound)
	f.createVolumes(1000)
	require.Len(t, f.WritableVolumes(), minWritableCount+1000)
}

func TestReplicasAreInDistinctRacks(t *testing.T) {
	for _, rackCount := range []int{2, 3, 5} {
		f := newFixture(t, 0)
		for index := range 20 {
			// The first rack has more than half of the servers.
			f.AddServer(fmt.Sprint(max(index-20+rackCount, 0)), fmt.Sprint(index), diskSize)
		}
		volumes := f.createVolumes(0)
		require.GreaterOrEqual(t, len(volumes), minWritableCount)
		for _, volume := range volumes {
			require.Equal(t, min(rackCount, replicaset.VoterCount), f.countRacks(volume))
		}
	}
}

func TestFailureDomainFallsBackToHostThenServer(t *testing.T) {
	f := newFixture(t, 0)
	for index := range 4 {
		f.AddServer("a", fmt.Sprint(index/2), diskSize)
	}
	require.Equal(t, "server", GetFailureDomain(f.State, f.Servers()))
	lone := f.AddServer("a", "2", diskSize)
	require.Equal(t, "host", GetFailureDomain(f.State, f.Servers()))
	require.Equal(t, len(f.createVolumes(0)), f.countReplicas(lone))
}

func TestFailureDomainIsALevelThatServersName(t *testing.T) {
	for _, expected := range []string{"rack", "host", "server"} {
		f := newFixture(t, 0)
		for index := range replicaset.VoterCount {
			names := map[string]string{expected: fmt.Sprint(index)}
			f.AddServer(names["rack"], names["host"], diskSize)
		}
		require.Equal(t, expected, GetFailureDomain(f.State, f.Servers()))
	}
}

func TestUnreachableServerIsAvoided(t *testing.T) {
	f := newFixture(t, 4)
	f.createVolumes(0)
	f.health[1] = Unreachable
	replicaCount := f.countReplicas(1)
	require.Len(t, f.createVolumes(0), replicaCount)
	require.Equal(t, replicaCount, f.countReplicas(1))
}

func TestThreeServersWithOneDeadKeepGettingVolumes(t *testing.T) {
	for _, health := range []Health{Unreachable, Dead} {
		f := newFixture(t, 3)
		f.health[3] = health
		volumes := f.createVolumes(0)
		require.Len(t, volumes, minWritableCount)
		require.Empty(t, f.createVolumes(0))
		require.Empty(t, f.settle(volumes[0].ID), "without a target, the volume stays writable")

		f.ReportSize(volumes[0].ID, volumeSize, 0)
		require.Len(t, f.createVolumes(0), 1)
		f.health[2] = health
		require.Empty(t, f.createVolumes(100))
		require.False(t, f.newPlanner().IsOutOfSpace())
	}
}

func TestClusterFillsUpAndFreedSpaceIsReused(t *testing.T) {
	const smallDiskSize, largeDiskSize = 16 << 20, 256 << 20
	f := newFixture(t, 0)
	f.AddServers(2, smallDiskSize)
	f.AddServers(4, largeDiskSize)
	for volumes := f.createVolumes(0); len(volumes) > 0; volumes = f.createVolumes(0) {
		require.False(t, f.newPlanner().IsOutOfSpace())
		for _, volume := range volumes {
			f.ReportSize(volume.ID, volume.SizeLimitBytes, 0)
			require.Equal(t, []string{"DRAIN"}, f.settle(volume.ID))
		}
	}
	require.True(t, f.newPlanner().IsOutOfSpace())
	var reservedBytes uint64
	for _, server := range f.Servers() {
		disk := server.Disks[0]
		require.LessOrEqual(t, disk.ReservedBytes, disk.CapacityBytes/16*15, "a compaction needs room for one volume")
		reservedBytes += disk.ReservedBytes
	}
	require.Greater(t, float64(reservedBytes), 0.9*(2*smallDiskSize+4*largeDiskSize))

	for _, volume := range f.ListVolumes(0, math.MaxInt) {
		f.ReportSize(volume.ID, volume.SizeLimitBytes/2, 0)
		require.Equal(t, []string{"RESERVE"}, f.settle(volume.ID))
	}
	require.Len(t, f.createVolumes(0), minWritableCount)
}

func TestDiskThatOtherDataFilledIsAvoided(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	f.reportFreeBytes(1, 1<<20)
	require.Len(t, f.createVolumes(0), minWritableCount)
	require.Equal(t, 1, f.countReplicas(1))
	require.Equal(t, []string{"DRAIN"}, f.settle(volume))
}

func TestVolumeWithFewKeysLeftIsDrained(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.createVolumes(0)[0].ID
	f.Grant(volume, fileid.KeyLimit-1000)
	require.Len(t, f.createVolumes(0), 1)
	require.Equal(t, []string{"DRAIN"}, f.settle(volume))
}
