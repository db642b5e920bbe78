package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestReplicaThatIsNeverCreatedIsReplaced(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.CreateVolume(volumeSize, 1, 2, 3)
	f.Save(volume, 2)
	for replica := range uint32(2) {
		f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: replica + 1, SizeBytes: volumeSize})
	}
	f.Seal(volume)
	require.Empty(t, f.settle(volume))
	status, _ := f.GetVolumeStatus(volume)
	require.Equal(t, []PendingCopy{{Replica: 3, Server: 3, HasSource: true}}, f.newPlanner().ListPendingCopies(status))
	require.Equal(t, []string{"ADD_REPLICA"}, f.step(volume, Ages{Stalls: map[uint32]time.Duration{3: DefaultRepairGracePeriod}}))
}

func TestVolumeWithALostFileKeepsThreeCopiesOfTheOthers(t *testing.T) {
	for _, failedReplicas := range [][]uint32{{1, 2, 3, 4, 5, 6}, {1, 4, 5}} {
		f := newFixture(t, 9)
		volume := f.addSealedVolume(volumeSize, 1, 2, 3)
		for _, failed := range failedReplicas {
			for _, replica := range f.Volume(volume).Replicas {
				f.Hold(volume, replica.ID, 1) // File 0 is corrupt on the first three replicas.
				f.Report(&protocol.ReplicaStatus{Volume: volume, Replica: replica.ID, SizeBytes: volumeSize, MissingCount: 1})
			}
			f.health[f.Volume(volume).FindReplica(failed).Server] = Dead
			f.settle(volume)
			require.Equal(t, 3, f.newPlanner().CountAvailableReplicas(f.Volume(volume)), "after the failure of replica %d", failed)
		}
		require.NotNil(t, f.Volume(volume).FindReplica(1), "a source may have the last copy")
	}
}
