package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// addCurrentServer registers a server that supports every cluster version.
func (f *fixture) addCurrentServer(zone, rack, host string) {
	f.Register(&protocol.RegisterRequest{
		Location: &protocol.Location{Address: host, Zone: zone}, Rack: rack, Host: host, ProcessId: []byte{1}, ObservedIndex: f.Index(),
		Disks: []*protocol.DiskStatus{{Disk: uint64(len(f.Servers()) + 1), CapacityBytes: diskSize}}, MaxClusterVersion: uint32(version.MaxCluster),
	})
}

// reportStripeGarbage reports that half of the first stripe is deleted.
func (f *stripeFixture) reportStripeGarbage() {
	f.reportReplicas(&protocol.ReplicaStatus{SizeBytes: indexSize, StripeNumber: 1, StripeGarbageBytes: volumeSize / 2})
}

// expectUnreclaimedStripe requires that the plans neither replace nor retire the first stripe.
func (f *stripeFixture) expectUnreclaimedStripe(title string) {
	nextStripe := f.Volume(f.volume).NextStripe
	for range 5 {
		f.now = f.now.Add(24 * time.Hour)
		f.completeMoves()
		f.planGroups()
		f.reportAllShards()
	}
	volume := f.Volume(f.volume)
	knownbug.ExpectFailure(f.t, title, "the stripe keeps its garbage", func(t require.TestingT) {
		require.True(t, volume.Stripe == nil || volume.Stripe.IsRetiring || volume.NextStripe > nextStripe, "the stripe keeps its garbage")
	})
}

func TestStripeIsReclaimedAfterASecondRackJoins(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	for index := range 5 {
		f.addCurrentServer("", "rack1", fmt.Sprint("added", index))
	}
	f.reportStripeGarbage()
	f.expectUnreclaimedStripe("Stripes that no longer fit the racks are never encoded again")
}

func TestStripeIsReclaimedOnFullDisks(t *testing.T) {
	f := newStripeFixture(t, 7, 1)
	f.convert(24 * time.Hour)
	headroomBytes := f.newPlanner().disks[0].headroomBytes
	require.Greater(t, headroomBytes, uint64(volumeSize/4), "a shard of the live files fits into the headroom")
	for _, server := range f.Servers() {
		f.reportFreeBytes(server.ID, headroomBytes)
	}
	f.reportStripeGarbage()
	f.expectUnreclaimedStripe("A full cluster does not reclaim deleted files in stripes")
}

func (f *stripeFixture) expectRetirement(title string) {
	actions := f.planVolume()
	knownbug.ExpectFailure(f.t, title, `should not contain "RETIRE_STRIPE"`, func(t require.TestingT) {
		require.NotContains(t, actions, "RETIRE_STRIPE")
	})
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
	f.expectRetirement("An outage under `pause repair` undoes encodings")
}

func TestStripeOutlastsANewServerOnTheSameMachine(t *testing.T) {
	const serverCount = 8
	f := &stripeFixture{fixture: newHostFixture(t, "a", "b", "c", "d", "e", "f", "g", "h"), now: time.Unix(1e9, 0)}
	f.config.EncodeAfter = encodeAfter
	f.RaiseVersion()
	f.volume = f.addSealedVolume(volumeSize, 1, 2, 3)
	f.convert(24 * time.Hour)
	f.reportMachineIDs(slices.Repeat([]uint64{1}, serverCount)...)
	require.Empty(t, f.planVolume())
	f.addCurrentServer("", "", "i")
	f.expectRetirement("A new server on a shared machine undoes encodings")
}

func TestVolumesAreCreatedInTheSingleRackOfTheRemainingZone(t *testing.T) {
	const lostServerCount, remainingServerCount = 4, 3
	f := newFixture(t, 0)
	for index := range lostServerCount + remainingServerCount {
		zone := "remaining"
		if index < lostServerCount {
			zone = "lost"
		}
		f.addCurrentServer(zone, fmt.Sprint("rack", min(index, lostServerCount)), fmt.Sprint("host", index))
	}
	require.NotEmpty(t, f.newPlanner().PlanCreations(0).GetVolumes())
	for _, server := range f.Servers()[:lostServerCount] {
		f.health[server.ID] = Unreachable // No server becomes dead while over half are unreachable.
	}
	volumes := f.newPlanner().PlanCreations(0).GetVolumes()
	knownbug.ExpectFailure(t, "With two zones, the loss of one can stop all uploads", `Should NOT be empty`, func(t require.TestingT) {
		require.NotEmpty(t, volumes)
	})
}

func TestEmptyClusterHasVolumesForManyTTLs(t *testing.T) {
	const ttlCount = 200
	f := newFixture(t, 0)
	f.AddServers(4, 50*gibibyte)
	f.RaiseVersion()
	servedCount := 0
	for ; servedCount < ttlCount; servedCount++ {
		command := f.newPlanner().PlanClassCreations(nil, []ClassDemand{{Class: collection.Class{TTLSeconds: uint32(3600 + servedCount)}, VolumeCount: 1}})
		if command == nil {
			break
		}
		for _, volume := range command.Volumes {
			volume.Secret = make([]byte, fileid.SecretSize)
		}
		require.NoError(t, f.Apply(command).(metadata.CreateResult).Err)
	}
	require.Positive(t, servedCount)
	knownbug.ExpectFailure(t, "Many distinct ttls make an empty cluster answer 507", "ttls have a volume", func(t require.TestingT) {
		require.Equal(t, ttlCount, servedCount, "only %d ttls have a volume", servedCount)
	})
}
