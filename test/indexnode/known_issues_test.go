package indexnode

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/schema"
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

func TestNodeWithAnUnreadableJournalRepairsItself(t *testing.T) {
	runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
		h := s.hosts[0]
		s.client.createBucket(t)
		time.Sleep(time.Second)
		h.crashNode(vfs.KeepUnsynced)
		h.disk.SetHook(failFiles(vfs.OperationRead, "/state-1/journal/", syscall.EIO))
		h.startNode()
		time.Sleep(30 * time.Second)
		err := h.stopNode()
		knownbug.ExpectFailure(t, "An index node does not repair an unreadable sector", syscall.EIO.Error(), func(t require.TestingT) {
			require.NoError(t, err)
		})
	})
}

// restoreNodes stops all nodes, and starts hosts on new disks from point.
func (s *archivedSimulation) restoreNodes(point archive.Point, hosts []*host) {
	for _, h := range s.hosts {
		h.crashNode(vfs.KeepUnsynced)
	}
	for _, h := range hosts {
		h.disk = vfs.NewMemory(1)
		h.config.FS, h.config.RestorePoint = h.disk, point
		require.NoError(s.t, indexnode.Bootstrap(s.t.Context(), h.config))
	}
	for _, h := range hosts {
		h.startNode()
	}
}

func TestNodeOfAnEarlierRestoreLeavesTheIndexRunning(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		time.Sleep(archiveDelay)
		point := s.getNewestPoint()
		s.restoreNodes(point, s.hosts)
		for number := range 50 {
			s.putObject(bucketID, fmt.Sprint(number))
		}
		s.restoreNodes(point, s.hosts[1:])
		s.putObject(bucketID, "photo")
		time.Sleep(archiveDelay)
		require.NoError(t, s.hosts[1].node.CheckReady(t.Context()))
		s.hosts[0].startNode()
		time.Sleep(20 * time.Second)
		err := s.hosts[1].node.CheckReady(t.Context())
		knownbug.ExpectFailure(t, "A node of an earlier restore halts the index", "has halted", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestHoldOfABackupOutlastsAnOutageOfTheIndex(t *testing.T) {
	const holdDuration = 2 * time.Minute // That of package indexcopy.
	runSimulation(t, 1, 3, indexnode.Limits{}, func(t *testing.T, s *simulation) {
		acquisition := &schema.Operation_AcquireHold{AcquireHold: &schema.AcquireHold{DurationMs: holdDuration.Milliseconds()}}
		results, err := s.client.openSession(t).submitBatch(t.Context(), &schema.Operation{Kind: acquisition})
		require.NoError(t, err)
		require.Equal(t, schema.Status_OK, results[0].Status)
		for _, h := range s.hosts {
			h.crashNode(vfs.KeepUnsynced)
		}
		time.Sleep(holdDuration + time.Minute)
		for _, h := range s.hosts {
			h.startNode()
		}
		time.Sleep(10 * time.Second) // A backup renews its hold at this interval.
		renewal := &schema.Operation_RenewHold{RenewHold: &schema.RenewHold{Id: results[0].Id, DurationMs: holdDuration.Milliseconds()}}
		results, err = s.client.openSession(t).submitBatch(t.Context(), &schema.Operation{Kind: renewal})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "An outage of the index ends a backup's hold", `actual +: "NO_SUCH_HOLD"`, func(t require.TestingT) {
			require.Equal(t, "OK", results[0].Status.String())
		})
	})
}
