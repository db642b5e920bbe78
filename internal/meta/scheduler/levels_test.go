package scheduler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVolumesAreCreatedInTheSingleRackOfTheRemainingZone(t *testing.T) {
	const lostServerCount, remainingServerCount = 4, 3
	f := newFixture(t, 0)
	f.RaiseVersion() // An earlier registration has no zone.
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
	volumes := f.createVolumes(0)
	require.NotEmpty(t, volumes)
	for _, volume := range volumes {
		require.Equal(t, 2, f.countRacks(volume), "the third replica waits in the lost zone")
		require.Empty(t, f.step(volume.ID, Ages{}))
	}
	require.Empty(t, f.createVolumes(0))

	clear(f.health)
	require.Contains(t, f.step(volumes[0].ID, Ages{}), "ADD_REPLICA", "the replicas get three racks")
}

func TestNoVolumeIsCreatedInOneOfSeveralRacksOfTheRemainingZone(t *testing.T) {
	f := newFixture(t, 0)
	f.RaiseVersion() // An earlier registration has no zone.
	for index := range 8 {
		f.addCurrentServer(fmt.Sprint("zone", index/4), fmt.Sprint("rack", index/2), fmt.Sprint("host", index))
	}
	for _, server := range f.Servers()[2:] {
		f.health[server.ID] = Unreachable
	}
	require.Empty(t, f.createVolumes(0))
}
