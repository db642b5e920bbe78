package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// reportStripeGarbage reports that half of the first stripe is deleted.
func (f *stripeFixture) reportStripeGarbage() {
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, StripeNumber: 1, StripeGarbageBytes: volumeSize / 2})
}

// addCurrentServer registers a server that supports every cluster version.
func (f *fixture) addCurrentServer(zone, rack, host string) {
	f.Register(&protocol.RegisterRequest{
		Location: &protocol.Location{Address: host, Zone: zone}, Rack: rack, Host: host, ProcessId: []byte{1}, ObservedIndex: f.Index(),
		Disks: []*protocol.DiskStatus{{Disk: uint64(len(f.Servers()) + 1), CapacityBytes: diskSize}}, MaxClusterVersion: uint32(version.MaxCluster),
	})
}

func (f *stripeFixture) addRack(rack string, serverCount int) {
	for index := range serverCount {
		f.addCurrentServer("", rack, fmt.Sprint(rack, "-host", index))
	}
}

// requireEncodingInOwnGroup requires that half of the stripe as garbage leads to a new stripe on the same disks, and to no further one.
func (f *stripeFixture) requireEncodingInOwnGroup() {
	group := f.Volume(f.volume).Stripe.Group.ID
	f.reportStripeGarbage()
	require.Contains(f.t, f.planVolume(), "BEGIN_STRIPE")
	require.NotContains(f.t, f.planVolume(), "REMOVE_STRIPE")
	f.activateStripe()
	require.Equal(f.t, group, f.Volume(f.volume).Stripe.Group.ID)
	require.NotContains(f.t, f.planVolume(), "BEGIN_STRIPE")
}

func TestStripeReturnsToReplicasAfterRacksJoin(t *testing.T) {
	for _, serverCounts := range [][]int{{5}, {1}, {1, 1}} {
		t.Run(fmt.Sprint(serverCounts), func(t *testing.T) {
			f := newStripeFixture(t, 7, 1)
			f.convert(24 * time.Hour)
			f.Apply(&metadata.ConfigureCluster{EncodingPaused: new(true)}) // The index replicas are spread first.
			for index, serverCount := range serverCounts {
				f.addRack(fmt.Sprint("rack", 1+index), serverCount)
			}
			f.completeMoves()
			f.Apply(&metadata.ConfigureCluster{EncodingPaused: new(false)})
			f.completeMoves()
			require.Nil(t, f.Volume(f.volume).Stripe)
			require.Equal(t, 3, f.countFullReplicas())
			require.Equal(t, 1+len(serverCounts), f.countRacks(f.Volume(f.volume)))
		})
	}
}

func TestRetiredVolumeIsEncodedOnceTheRacksHaveACode(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	f.addRack("rack1", 4)
	f.completeMoves()
	require.Nil(t, f.Volume(f.volume).Stripe)
	f.addRack("rack2", 4)
	require.Contains(t, f.planVolume(), "BEGIN_STRIPE")
}

func TestFewStripesAreRetiredAtATime(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	volumes := []uint32{f.volume}
	for range minEncodingLimit + 1 {
		volumes = append(volumes, f.addSealedVolume(volumeSize, 1, 2, 3))
	}
	for _, f.volume = range volumes {
		f.convert(24 * time.Hour)
	}
	f.addRack("rack1", 4)
	retiringCount := 0
	for _, f.volume = range volumes {
		if slices.Contains(f.planVolume(), "RETIRE_STRIPE") {
			retiringCount++
		}
	}
	require.Equal(t, minEncodingLimit, retiringCount)
}

func TestStripeIsReclaimedIfASecondRackHasNoRoomForReplicas(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	f.addRack("rack1", 1)
	f.reportFreeBytes(8, 0)
	require.Empty(t, f.planVolume())
	f.requireEncodingInOwnGroup()
}

func TestStripeIsReclaimedOnFullDisks(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	headroomBytes := f.newPlanner().disks[0].headroomBytes
	require.Greater(t, headroomBytes, uint64(volumeSize/4), "a shard of the live files fits into the headroom")
	for _, server := range f.Servers() {
		f.reportFreeBytes(server.ID, headroomBytes)
	}
	f.reportAllShards()
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, ReadsPerHour: 2 * popularReadsPerHour})
	require.Empty(t, f.planVolume(), "a retirement could not end, and would prevent an encoding")
	f.requireEncodingInOwnGroup()
}

func TestStripeIsReclaimedWhileARunningRackIsInMaintenance(t *testing.T) {
	for _, serverCount := range []int{7, 12} {
		rackCount := map[int]int{7: 1, 12: 3}[serverCount]
		f := newStripeFixture(t, serverCount, rackCount)
		f.convert(24 * time.Hour)
		for _, server := range f.Servers() {
			if server.Rack == "rack0" {
				f.setMaintenance(1, server.ID)
			}
		}
		f.requireEncodingInOwnGroup()
	}
}

func TestStripeOutlastsARackOutageWhileRepairIsPaused(t *testing.T) {
	f := newStripeFixture(t, 18, 3)
	f.convert(24 * time.Hour)
	f.Apply(&metadata.ConfigureCluster{RepairPaused: new(true)})
	for _, server := range f.Servers() {
		if server.Rack == "rack0" {
			f.health[server.ID], f.observations[server.ID] = Dead, Observation{Silence: 16 * f.config.RepairGracePeriod}
		}
	}
	require.NotContains(t, f.planVolume(), "RETIRE_STRIPE")
	f.Apply(&metadata.ConfigureCluster{RepairPaused: new(false)})
	require.Contains(t, f.planVolume(), "RETIRE_STRIPE")
}

// newSharedMachineFixture has an encoded volume on eight servers whose hosts are one machine.
func newSharedMachineFixture(t *testing.T) *stripeFixture {
	f := &stripeFixture{fixture: newHostFixture(t, "a", "b", "c", "d", "e", "f", "g", "h"), now: time.Unix(1e9, 0)}
	f.config.EncodeAfter = encodeAfter
	f.RaiseVersion()
	f.volume = f.addSealedVolume(volumeSize, 1, 2, 3)
	f.convert(24 * time.Hour)
	f.reportMachineIDs(1, 1, 1, 1, 1, 1, 1, 1)
	require.Empty(t, f.planVolume())
	return f
}

func TestStripeOutlastsANewServerOnTheSameMachine(t *testing.T) {
	f := newSharedMachineFixture(t)
	f.addCurrentServer("", "", "i")
	require.NotContains(t, f.planVolume(), "RETIRE_STRIPE")
	f.reportMachineIDs(1, 1, 1, 1, 1, 1, 1, 1, 2)
	require.Contains(t, f.planVolume(), "RETIRE_STRIPE", "the server is on a second machine")
}

func TestStripeOutlastsTheRebootOfItsMachine(t *testing.T) {
	f := newSharedMachineFixture(t)
	f.health[7], f.health[8] = Unreachable, Unreachable
	f.reportMachineIDs(2, 2, 2, 2, 2, 2, 1, 1)
	require.NotContains(t, f.planVolume(), "RETIRE_STRIPE")
	clear(f.health)
	f.Restart(7, false)
	f.Restart(8, false)
	require.NotContains(t, f.planVolume(), "RETIRE_STRIPE", "the new processes have sent no heartbeat")
}

func TestStripeWithMoreShardsThanHostsReturnsToReplicas(t *testing.T) {
	f := newSharedMachineFixture(t)
	f.reportMachineIDs(1, 1, 2, 2, 3, 3, 4, 4)
	f.health[8] = Unreachable
	require.NotContains(t, f.planVolume(), "RETIRE_STRIPE")
	clear(f.health)
	require.Contains(t, f.planVolume(), "RETIRE_STRIPE")
}

func TestStripeIsReclaimedIfOneOfItsFullDisksHasNoHeadroom(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	for _, server := range f.Servers() {
		f.reportFreeBytes(server.ID, f.newPlanner().disks[0].headroomBytes)
	}
	f.reportFreeBytes(f.listShardOnlyServers()[0], 0)
	f.reportAllShards()
	f.reportStripeGarbage()
	actions := f.planVolume()
	knownbug.ExpectFailure(t, "A completely full disk keeps deleted files in its stripes", `does not contain "BEGIN_STRIPE"`, func(t require.TestingT) {
		require.Contains(t, actions, "BEGIN_STRIPE")
	})
}

func TestStripeIsReclaimedAfterASecondRackJoins(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	f.addRack("rack1", 5)
	f.reportStripeGarbage()
	f.now = f.now.Add(24 * time.Hour)
	f.completeMoves()
	require.Nil(t, f.Volume(f.volume).Stripe, "the stripe keeps its garbage")
}
