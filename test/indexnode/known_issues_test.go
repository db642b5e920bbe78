package indexnode

import (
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
