package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRestoredIndexServesWithThreeIntactNodes(t *testing.T) {
	for name, start := range map[string]lateStart{"restore": {}, "empty start": {startsEmpty: true}, "late bootstrap": {bootstrapsLate: true}} {
		readyErr := checkReadyAfterTwoDiskLosses(t, start)
		knownbug.ExpectFailure(t, "A restored index can stop with three intact nodes", "the node does not vote yet", func(t require.TestingT) {
			require.NoError(t, readyErr, name)
		})
		start.joinsBeforeLoss = true
		require.NoError(t, checkReadyAfterTwoDiskLosses(t, start), name)
	}
}

type lateStart struct {
	startsEmpty bool
	// bootstrapsLate bootstraps the late nodes after the others have served.
	bootstrapsLate bool
	// joinsBeforeLoss starts the late nodes before the disks are lost.
	joinsBeforeLoss bool
}

// checkReadyAfterTwoDiskLosses restores five nodes, of which two start late, and replaces the disks of two others.
// It returns the readiness of a late node.
func checkReadyAfterTwoDiskLosses(t *testing.T, start lateStart) (readyErr error) {
	runArchivedSimulationWithNodes(t, 5, func(t *testing.T, s *archivedSimulation) {
		b := &repeatedBootstrap{archivedSimulation: s, bucketID: s.client.createBucket(t)}
		if time.Sleep(archiveDelay); !start.startsEmpty {
			b.point = s.getNewestPoint()
		}
		b.bootstrapNodes(s.hosts)
		lost, late := s.hosts[1:3], s.hosts[3:]
		startLateNodes := func() {
			for _, h := range late {
				h.startNode()
			}
		}
		b.startNodes(s.hosts[:3])
		b.putObjects("later", 1)
		if time.Sleep(archiveDelay); start.bootstrapsLate {
			for _, h := range late {
				b.bootstrapNode(h)
			}
		}
		if start.joinsBeforeLoss {
			startLateNodes()
		}
		time.Sleep(5 * time.Second)
		for _, h := range lost {
			h.crashNode(vfs.KeepUnsynced)
		}
		if !start.joinsBeforeLoss {
			startLateNodes()
		}
		for _, h := range lost {
			h.restartOnDisk(vfs.NewMemory(1))
		}
		time.Sleep(30 * time.Second)
		if readyErr = late[0].node.CheckReady(t.Context()); readyErr == nil {
			b.current = s.hosts
			b.requireObjectCount(1)
		}
	})
	return readyErr
}

func TestRepeatedRestoreIgnoresAStaleNodeWhileOnlyTwoFoundersRun(t *testing.T) {
	for name, earlier := range map[string]struct {
		nodeCount int
		faults    storageFaults
	}{
		"the waivers differ":                   {nodeCount: 3},
		"the waivers are equal":                {nodeCount: 3, faults: storageFaults{refusesUploads: true}},
		"the stale node has seen the founders": {nodeCount: 5, faults: storageFaults{refusesUploads: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulationWithNodes(t, 5, func(t *testing.T, s *archivedSimulation) {
				b := &repeatedBootstrap{archivedSimulation: s, stale: s.hosts[0], current: s.hosts[1:], bucketID: s.client.createBucket(t)}
				time.Sleep(archiveDelay)
				s.storage.setFaults(earlier.faults)
				b.point = s.getNewestPoint()
				b.bootstrapNodes(s.hosts)
				b.startNodes(s.hosts[:earlier.nodeCount])
				b.putObjects("earlier", 3)
				time.Sleep(archiveDelay)
				b.bootstrapNodes(b.current)
				b.startNodes([]*host{b.stale, s.hosts[3], s.hosts[4]})
				time.Sleep(10 * time.Second)
				b.startNodes(s.hosts[1:3])
				b.putObjects("later", 1)
				b.requireObjectCount(1)
			})
		})
	}
}

func TestRepeatedRestoreServesAfterAStaleNodeHasArchived(t *testing.T) {
	var readyErr error
	runArchivedSimulationWithNodes(t, 5, func(t *testing.T, s *archivedSimulation) {
		b := &repeatedBootstrap{archivedSimulation: s, stale: s.hosts[0], current: s.hosts[1:], bucketID: s.client.createBucket(t)}
		time.Sleep(archiveDelay)
		s.storage.setFaults(storageFaults{refusesUploads: true})
		b.point = s.getNewestPoint()
		b.bootstrapNodes(s.hosts)
		b.startNodes(s.hosts)
		b.putObjects("earlier", 3)
		b.bootstrapNodes(b.current)
		s.storage.setFaults(storageFaults{})
		b.stale.startNode()
		time.Sleep(archiveDelay)
		require.NotEqual(t, b.point, s.getNewestPoint(), "the stale node archives its journal")
		b.startNodes(b.current)
		time.Sleep(30 * time.Second)
		readyErr = b.current[0].node.CheckReady(t.Context())
	})
	knownbug.ExpectFailure(t, "A stale node can block a repeated restore of the index", "the archive has history .*, which this index lacks", func(t require.TestingT) {
		require.NoError(t, readyErr)
	})
}
