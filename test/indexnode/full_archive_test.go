package indexnode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

const (
	// reserveFileBytes admits segments, but no checkpoint after fillDisks.
	reserveFileBytes = 100 << 10
	largeNameCount   = 150
)

// fillDisks archives largeNameCount objects, and then leaves only the reserve.
func (s *archivedSimulation) fillDisks() (bucketID uint64) {
	bucketID = s.client.createBucket(s.t)
	time.Sleep(archiveDelay)
	for number := range largeNameCount {
		s.putObject(bucketID, fmt.Sprintf("%01000d", number))
	}
	time.Sleep(archiveDelay)
	s.storage.setFaults(storageFaults{maxFileBytes: reserveFileBytes})
	return bucketID
}

func TestGarbageWaitsWhileNoSegmentFindsSpace(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		s.fillDisks()
		s.storage.setFaults(storageFaults{maxFileBytes: 1})
		s.makeGarbage()
		time.Sleep(30 * time.Second)
		require.Zero(t, s.storage.countDeletedFiles(), "a restore would bring back the file's owner")
		s.storage.setFaults(storageFaults{maxFileBytes: reserveFileBytes})
		time.Sleep(2 * archiveDelay)
		require.NotZero(t, s.storage.countDeletedFiles())
	})
}

func TestArchiveOfARestoredIndexAdvancesOnFullDisks(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.fillDisks()
		for restoreCount := range 3 {
			parent := s.getNewestPoint()
			s.restoreNodes(parent, s.hosts)
			require.Len(t, s.client.listValues(t, bucketID, ""), largeNameCount+restoreCount)
			deletedFileCount := s.storage.countDeletedFiles()
			s.makeGarbage()
			s.requireArchivedWithin(2*archiveDelay, s.putObject(bucketID, fmt.Sprint("photo", restoreCount)))
			require.Greater(t, s.getNewestPoint().HistoryID, parent.HistoryID)
			require.Greater(t, s.storage.countDeletedFiles(), deletedFileCount)
		}

		s.storage.setFaults(storageFaults{})
		time.Sleep(archiveDelay)
		point := s.getNewestPoint()
		require.NoError(t, nodeArchive{storage: s.storage}.DeleteFile(t.Context(), fileid.ID{MAC: 1}))
		require.Equal(t, point, s.getNewestPoint(), "the history has a checkpoint of its own once there is space")
	})
}

func TestLostSegmentIsReplacedWhileACheckpointWaitsForSpace(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.fillDisks()
		s.restoreNodes(s.getNewestPoint(), s.hosts)
		s.requireArchivedWithin(2*archiveDelay, s.putObject(bucketID, "first"))
		sequence := s.putObject(bucketID, "second")
		s.requireArchivedWithin(archiveDelay, sequence)
		files, err := s.storage.ListFiles(t.Context())
		require.NoError(t, err)
		s.storage.setFaults(storageFaults{maxFileBytes: reserveFileBytes, unavailableMAC: files[len(files)-1].ID.MAC})
		require.Less(t, s.getArchivedSequence(), sequence)
		s.requireArchivedWithin(30*time.Second, sequence)
	})
}

func TestNodeThatCopiedACheckpointContinuesTheArchiveOnFullDisks(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID, h := s.fillDisks(), s.hosts[0]
		h.crashNode(vfs.KeepUnsynced)
		time.Sleep(time.Minute) // The peers commit reports, which wait for the next segment.
		require.NoError(t, h.disk.Remove("/index/state-1/identity"))
		h.startNode()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, h.node.GetStatus().CopiedCheckpointCount)
		s.requireArchivedWithin(archiveDelay, s.putObject(bucketID, "photo"))
	})
}
