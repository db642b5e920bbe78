package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/test/knownbug"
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
	knownbug.ExpectFailure(t, "A collection gets 507 while others still have room", `"0" is not positive`, func(t require.TestingT) {
		require.Positive(t, countPlannedVolumes())
	})
}
