package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

func TestFailingCompactionsTakeTurnsOnAFullDisk(t *testing.T) {
	s := newSimulation(t, 3)
	volumes := s.addSealedVolumes(32)
	for range 3 * len(volumes) {
		for _, id := range volumes {
			volume := s.Volume(id)
			for _, replica := range volume.Replicas {
				if replica.Server == 1 {
					s.Report(&protocol.ReplicaStatus{Volume: id, Replica: replica.ID, SizeBytes: 1000, GarbageBytes: 500, FinishedCompactionGrant: volume.CompactionGrant})
				}
			}
		}
		s.Heartbeat(&protocol.HeartbeatRequest{Server: 1, Disks: []*protocol.DiskStatus{{Disk: s.Server(1).Disks[0].ID, FreeBytes: 0}}})
		s.now = s.now.Add(roundPeriod)
		s.controllers[0].runRound(t.Context(), s.now)
		s.Finalize()
	}
	for _, id := range volumes {
		require.GreaterOrEqual(t, s.Volume(id).CompactionGrant, uint64(2), "grants of volume %d", id)
	}
}
