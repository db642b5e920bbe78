package scheduler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// newRackFixture returns a server, on a host of its own, for each of racks.
func newRackFixture(t *testing.T, racks ...string) *fixture {
	f := newFixture(t, 0)
	for index, rack := range racks {
		f.AddServer(rack, fmt.Sprint(index), diskSize)
	}
	return f
}

func TestRebalanceKeepsBothOfTwoRacks(t *testing.T) {
	f := newRackFixture(t, "a", "a", "b")
	for range 10 {
		f.addSealedVolume(volumeSize, 1, 2, 3)
	}
	for index := range 8 {
		f.AddServer("a", fmt.Sprint("new-", index), diskSize)
	}
	planner := f.newPlanner()
	planner.IgnoreJobLimits()
	moves, _ := planner.PlanRebalance()
	require.NotEmpty(t, moves)
	for _, move := range moves {
		require.NotEqualValues(t, 3, move.Replica)
	}
}

func TestReplacementWaitsForTheBusyDiskOfTheSecondRack(t *testing.T) {
	f := newRackFixture(t, "a", "a", "b", "b", "a")
	for range largeCopiesPerDisk + 2 {
		f.addSealedVolume(volumeSize, 1, 2, 3)
	}
	f.health[3] = Dead
	for volume := range uint32(largeCopiesPerDisk + 2) {
		f.settle(volume + 1)
	}
	require.Equal(t, largeCopiesPerDisk, f.countReplicas(4))
	require.Zero(t, f.countReplicas(5))
	f.reportFreeBytes(4, 0)
	f.settle(largeCopiesPerDisk + 2)
	require.Equal(t, 1, f.countReplicas(5), "three copies in one rack are better than two")
}

func TestVolumeInOneOfTwoRacksIsSpread(t *testing.T) {
	f := newRackFixture(t, "a", "a", "a", "a", "b")
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.settle(volume)
	require.Equal(t, []uint32{1, 2, 3, 5}, f.ListServers(volume))
}

func TestNewVolumesUseAnUnreachableSecondRack(t *testing.T) {
	f := newRackFixture(t, "a", "a", "a", "b")
	f.health[4] = Unreachable
	require.Len(t, f.createVolumes(0), minWritableCount)
	require.Equal(t, minWritableCount, f.countReplicas(4))
}

func TestServerWithoutARackIsNoThirdRack(t *testing.T) {
	f := newRackFixture(t, "a", "a", "b", "b", "")
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3), CheckedIndex: f.Index()}))
	require.Equal(t, "host", GetFailureDomain(f.State, f.Servers()))
	f.reportFreeBytes(5, 0)
	require.NotEmpty(t, f.createVolumes(0))
}

func TestDeadServerBesideANearlyFullDiskCreatesBoundedVolumes(t *testing.T) {
	f := newRackFixture(t, "a", "b", "c", "c")
	f.health[3] = Dead
	f.reportFreeBytes(4, volumeSize+volumeSize/8) // The first term is the headroom.
	for range 5 {
		for _, volume := range f.createVolumes(0) {
			f.ReportSize(volume.ID, 0, 0)
			f.settle(volume.ID)
			require.Equal(t, metadata.Writable, f.Volume(volume.ID).State)
		}
	}
	require.Len(t, f.WritableVolumes(), minWritableCount)
}

func TestAbsentServersOfARecoveryAreNoHosts(t *testing.T) {
	f := newFixture(t, 0)
	for range replicaset.VoterCount {
		f.AddServer("", "host", diskSize)
		f.health[f.AddServer("", "", 0)] = Unreachable
	}
	require.NotEmpty(t, f.createVolumes(0))
}

func TestNewVolumesLeaveARackThatWasSilentForTheGracePeriod(t *testing.T) {
	f := newRackFixture(t, "a", "a", "a", "b")
	f.health[4], f.observations[4] = Unreachable, Observation{Silence: DefaultRepairGracePeriod}
	require.Len(t, f.createVolumes(0), minWritableCount)
	require.Zero(t, f.countReplicas(4))
}
