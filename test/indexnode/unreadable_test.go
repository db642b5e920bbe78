package indexnode

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

func TestNodeWithAnUnreadableFileRepairsItself(t *testing.T) {
	for _, name := range []string{"journal", "store/0", "store/MANIFEST", "identity"} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
				h, w := s.hosts[0], startWorkload(t, s.client, 30*time.Millisecond)
				s.waitUntilTrimmed(nil)
				h.crashNode(vfs.KeepUnsynced)
				h.disk.SetHook(failFiles(vfs.OperationRead, "/state-1/"+name, syscall.EIO))
				h.startNode()
				h.waitForPhase(indexrpc.NodeStatus_SERVING)
				w.stopAndVerify()
				require.Positive(t, h.node.GetStatus().CopiedCheckpointCount)
			})
		})
	}
}

func TestIndexContinuesAfterTransientReadErrorsOnAllNodes(t *testing.T) {
	runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
		bucketID := s.client.createBucket(t)
		for _, h := range s.hosts {
			h.crashNode(vfs.KeepUnsynced)
			h.disk.SetHook(failFiles(vfs.OperationRead, "/state-1/journal/", syscall.EIO))
		}
		for _, h := range s.hosts {
			h.startNode()
		}
		time.Sleep(10 * time.Second)
		for _, h := range s.hosts {
			require.ErrorContains(t, h.node.CheckReady(t.Context()), syscall.EIO.Error())
			h.disk.SetHook(nil)
		}
		require.Empty(t, s.client.listValues(t, bucketID, ""))
	})
}
