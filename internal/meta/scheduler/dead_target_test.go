package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestDeadTargetDoesNotStopRepair(t *testing.T) {
	f := newFixture(t, 8)
	require.Nil(t, f.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.MinServing), CheckedIndex: f.Index()}))
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	for _, source := range []uint32{1, 2} {
		f.copySecondFile(volume, f.StartMove(volume, source, source+3)) // File 0 is lost.
	}
	f.reportFiles(volume, f.StartMove(volume, 3, 6), 1, 2)
	for _, server := range []uint32{1, 2, 3, 6} {
		f.health[server] = Dead
	}
	require.Equal(t, 2, f.newPlanner().CountAvailableReplicas(f.Volume(volume)))
	f.settle(volume)
	require.Equal(t, 3, f.newPlanner().CountAvailableReplicas(f.Volume(volume)))
}
