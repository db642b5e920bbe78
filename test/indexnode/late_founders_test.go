package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRestoredIndexServesWithThreeIntactNodes(t *testing.T) {
	require.NoError(t, checkReadyAfterTwoDiskLosses(t, true), "the late nodes have joined before the losses")
	readyErr := checkReadyAfterTwoDiskLosses(t, false)
	knownbug.ExpectFailure(t, "A restored index can stop with three intact nodes", "the node does not vote yet", func(t require.TestingT) {
		require.NoError(t, readyErr)
	})
}

// checkReadyAfterTwoDiskLosses restores five nodes, of which two start late, and replaces the disks of two others.
// It returns the readiness of a late node. With joinsBeforeLoss, the late nodes start before those disks are lost.
func checkReadyAfterTwoDiskLosses(t *testing.T, joinsBeforeLoss bool) (readyErr error) {
	runArchivedSimulationWithNodes(t, 5, func(t *testing.T, s *archivedSimulation) {
		b := &repeatedBootstrap{archivedSimulation: s, bucketID: s.client.createBucket(t)}
		time.Sleep(archiveDelay)
		b.point = s.getNewestPoint()
		b.bootstrapNodes(s.hosts)
		lost, late := s.hosts[1:3], s.hosts[3:]
		b.startNodes(s.hosts[:3])
		b.putObjects("later", 1)
		if joinsBeforeLoss {
			b.startNodes(late)
		}
		time.Sleep(5 * time.Second)
		for _, h := range lost {
			h.crashNode(vfs.KeepUnsynced)
		}
		if !joinsBeforeLoss {
			b.startNodes(late)
		}
		for _, h := range lost {
			h.restartOnDisk(vfs.NewMemory(1))
		}
		time.Sleep(30 * time.Second)
		readyErr = late[0].node.CheckReady(t.Context())
	})
	return readyErr
}
