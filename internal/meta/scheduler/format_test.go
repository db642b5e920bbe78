package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestOutdatedVolumesAreReplacedGradually(t *testing.T) {
	f := newFixture(t, 6)
	outdated := f.createVolumes(0)
	require.Empty(t, f.step(outdated[0].ID, Ages{}))
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster2), CheckedIndex: f.Index()}))
	require.Empty(t, f.step(outdated[1].ID, Ages{}), "only the first is drained in this round")
	for _, volume := range outdated {
		f.createVolumes(0)
		require.Equal(t, []string{"DRAIN"}, f.step(volume.ID, Ages{}))
		require.GreaterOrEqual(t, len(f.WritableVolumes()), minWritableCount)
		require.Equal(t, version.Cluster1, f.Volume(volume.ID).Format)
	}
	for _, volume := range f.WritableVolumes() {
		require.Equal(t, version.Cluster2, volume.Format)
	}
}
