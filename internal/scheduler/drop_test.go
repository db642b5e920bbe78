package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVolumeIsNotDroppedWhileTwoReplicasMissItsDeletes(t *testing.T) {
	f := newFixture(t, 3)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.health[2], f.health[3] = Unreachable, Unreachable
	f.Delete(volume, 0, 1)
	require.Empty(t, f.settle(volume))
	f.health[2] = Reachable
	require.Equal(t, []string{"DROP"}, f.settle(volume))
}

func TestEmptyVolumeOnTwoDeadServersIsDroppedAfterAReplacement(t *testing.T) {
	f := newFixture(t, 5)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.health[2], f.health[3] = Dead, Dead
	f.Delete(volume, 0, 1)
	require.Equal(t, []string{"ADD_REPLICA", "DROP"}, f.settle(volume))
}
