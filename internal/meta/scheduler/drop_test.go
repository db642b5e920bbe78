package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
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
	require.Equal(t, []string{"ADD_REPLICA", "ADD_REPLICA"}, f.settle(volume), "a target permits no drop")
	f.reportFiles(volume, 4, 0, 0)
	require.Equal(t, []string{"REMOVE_REPLICA", "DROP"}, f.settle(volume))
}

func TestUnusedVolumeOfReplacedServersIsDropped(t *testing.T) {
	f := newFixture(t, 3)
	unused, used := f.CreateVolume(volumeSize, 1, 2, 3), f.CreateVolume(volumeSize, 1, 2, 3)
	f.reportFiles(used, 1, 1, 0)
	for server := uint32(1); server <= 3; server++ {
		f.health[server], f.observations[server] = Dead, Observation{Silence: DefaultRepairGracePeriod, IsReplaced: true}
	}
	for server := uint32(1); server <= 3; server++ {
		require.Empty(t, f.settle(unused), "server %d has sent no final report", server)
		f.Heartbeat(&protocol.HeartbeatRequest{Server: server, Leaving: true})
	}
	require.Equal(t, []string{"DRAIN"}, f.settle(unused))
	f.Seal(unused)
	f.Seal(used)
	require.Equal(t, []string{"DROP"}, f.settle(unused))
	require.Empty(t, f.settle(used))
}
