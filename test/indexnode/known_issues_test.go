package indexnode

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRollbackOfUnarchivedWritesIsDetected(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		time.Sleep(archiveDelay)
		s.storage.setFaults(storageFaults{refusesUploads: true}) // No upload falls between the copies and the restart.
		copies := s.copyDisks()
		s.putObject(bucketID, "photo")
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

// expectTimeError requires that a write gets a time that is ahead by at least a minute.
func (s *clockSimulation) expectTimeError(title string) {
	time.Sleep(10 * time.Second)
	writeTime := s.measureWriteTime()
	timeError := time.Until(writeTime)
	knownbug.ExpectFailure(s.t, title, `is not less than "1m0s"`, func(t require.TestingT) { require.Less(t, timeError, time.Minute) })
}

func TestClockStepOnMostHostsLeavesTheLogTimeRight(t *testing.T) {
	runClockSimulation(t, func(_ *testing.T, s *clockSimulation) {
		for _, h := range s.hosts {
			// The clocks of the volume servers step with that of the first node.
			h.config.HaveClocksReached = func(_ context.Context, reported time.Time) (bool, error) {
				return time.Until(reported) <= time.Duration(s.offsets[0].Load()), nil
			}
			h.restartOnDisk(h.disk)
		}
		s.requireRightWriteTimes()
		s.setOffsets(48*time.Hour, 0, 1, 2)
		s.expectTimeError("A clock step on most hosts expires objects early")
	})
}

func TestRestartedNodesWithCloseWrongClocksLeaveTheLogTimeRight(t *testing.T) {
	runClockSimulation(t, func(_ *testing.T, s *clockSimulation) {
		s.stopNodes(0, 1, 2, 3, 4)
		s.setOffsets(4*time.Minute, 0, 1)
		for _, h := range s.hosts[:3] {
			h.startNode()
		}
		s.expectTimeError("The index's time can be off by 5 minutes after a restart")
	})
}
