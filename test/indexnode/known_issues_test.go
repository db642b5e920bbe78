package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRollbackOfUnarchivedWritesIsDetected(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		witnesses := s.addWitnesses()
		bucketID, copies := s.stopArchive()
		witnesses.setSilentServers(2, 3, 4, 5)
		s.putObject(bucketID, "photo")
		witnesses.setSilentServers(0) // The other server with the position returns with an empty disk.
		witnesses.registers[1] = history.PositionRegister{}
		s.restartOnDisks(copies)
		s.storage.setFaults(storageFaults{})
		time.Sleep(20 * time.Second)
		isServing := s.hosts[0].node.CheckReady(t.Context()) == nil
		isLost := isServing && len(s.client.listValues(t, bucketID, "")) == 0
		knownbug.ExpectFailure(t, "A rollback of the index by its last seconds is undetected", "lacks an acknowledged object", func(t require.TestingT) {
			require.False(t, isLost, "a listing lacks an acknowledged object")
		})
	})
}

func TestClockStepOnMostHostsLeavesTheWriteTimeRight(t *testing.T) {
	runClockSimulation(t, func(t *testing.T, s *clockSimulation) {
		s.setWitnessOffset(&s.offsets[0])
		for _, h := range s.hosts {
			h.restartOnDisk(h.disk)
		}
		s.requireRightWriteTimes()
		s.setOffsets(time.Hour, 0, 1, 2)
		time.Sleep(10 * time.Second)
		lead := time.Until(s.measureWriteTime()).Round(time.Minute)
		knownbug.ExpectFailure(t, "The index adopts a wrong time that most hosts share", `but was 1h0m0s`, func(t require.TestingT) {
			require.Zero(t, lead)
		})
	})
}

func TestGarbageIsFreedWhileTheArchiveHasNoSpace(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		s.client.createBucket(t)
		time.Sleep(archiveDelay)
		s.storage.setFaults(storageFaults{maxFileBytes: 1})
		s.makeGarbage()
		time.Sleep(time.Minute)
		deletedFileCount := s.storage.countDeletedFiles()
		s.storage.setFaults(storageFaults{})
		time.Sleep(3 * archiveDelay)
		require.NotZero(t, s.storage.countDeletedFiles(), "the garbage has waited only for the archive")
		const title = "Deleted objects are not freed while the index's archive cannot advance"
		knownbug.ExpectFailure(t, title, "Should not be zero", func(t require.TestingT) {
			require.NotZero(t, deletedFileCount)
		})
	})
}
