package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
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

func TestFailingReplicaDoesNotBlockARequestedCompaction(t *testing.T) {
	s := newSimulation(t, 3)
	id := s.addSealedVolumes(1)[0]
	statuses := map[uint32]*protocol.ReplicaStatus{}
	for _, replica := range s.Volume(id).Replicas {
		statuses[replica.ID] = &protocol.ReplicaStatus{Volume: id, Replica: replica.ID, SizeBytes: 1000, GarbageBytes: 20}
	}
	const failingReplica = 1
	statuses[failingReplica].GarbageBytes = 500
	request, response := &protocol.CompactRequest{Volume: id, MinGarbageRatio: 0.01}, new(protocol.CompactResponse)
	for range time.Minute / roundPeriod {
		for replica, status := range statuses {
			if volume := s.Volume(id); volume.CompactingReplica == replica {
				if status.FinishedCompactionGrant = volume.CompactionGrant; replica != failingReplica {
					status.GarbageBytes = 0
				}
			}
			s.Report(status)
		}
		s.now = s.now.Add(roundPeriod)
		s.controllers[0].runRound(t.Context(), s.now)
		s.Finalize()
		var err error
		response, err = s.controllers[0].compact(t.Context(), request)
		require.NoError(t, err)
		if request.Targets = response.Targets; response.RemainingCount == 0 {
			break
		}
	}
	require.Zero(t, response.RemainingCount)
	require.Zero(t, statuses[2].GarbageBytes+statuses[3].GarbageBytes)
}
