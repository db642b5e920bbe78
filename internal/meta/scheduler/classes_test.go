package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestCollectionGetsAVolumeWhileOthersHaveRoom(t *testing.T) {
	f := newFixture(t, 3)
	countPlannedVolumes := func() int {
		return len(f.newPlanner().PlanClassCreations(nil, []ClassDemand{{Class: collection.Class{Collection: "albums"}, VolumeCount: 1}}).GetVolumes())
	}
	require.Positive(t, countPlannedVolumes())
	for f.newPlanner().CheckCreation() == nil {
		f.CreateVolume(volumeSize, 1, 2, 3) // It is empty, and reserves its space.
	}
	require.False(t, f.newPlanner().IsOutOfSpace())
	require.Positive(t, countPlannedVolumes())
	require.False(t, f.newPlanner().LacksVolumeSpace())

	for _, server := range f.Servers() {
		f.reportFreeBytes(server.ID, f.newPlanner().disks[0].headroomBytes)
	}
	require.Zero(t, countPlannedVolumes())
	require.True(t, f.newPlanner().LacksVolumeSpace())
}

func TestEmptyClusterHasVolumesForManyTTLs(t *testing.T) {
	const ttlCount = 200
	f := newFixture(t, 0)
	f.AddServers(4, 50*gibibyte)
	f.RaiseVersion()
	for _, server := range f.Servers() {
		f.reportFreeBytes(server.ID, 50*gibibyte)
	}
	for index := range uint32(ttlCount) {
		demands := []ClassDemand{{Class: collection.Class{TTLSeconds: 3600 + index}, VolumeCount: 1}}
		command := f.newPlanner().PlanClassCreations(nil, demands)
		require.NotNil(t, command, "only %d ttls have a volume", index)
		for _, volume := range command.Volumes {
			volume.Secret = make([]byte, fileid.SecretSize)
		}
		require.NoError(t, f.Apply(command).(metadata.CreateResult).Err)
		require.Nil(t, f.newPlanner().PlanClassCreations(nil, demands))
	}
	require.False(t, f.newPlanner().IsOutOfSpace())
	require.NotEmpty(t, f.createVolumes(0), "the zero class gets no volume")
	require.Empty(t, f.createVolumes(0))
}
