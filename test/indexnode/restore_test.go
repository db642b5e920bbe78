package indexnode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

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

func TestNodesOfAnEarlierRestoreHaltAlone(t *testing.T) {
	for name, laterCount := range map[string]int{"with a longer log": 1, "with a shorter log": 100} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulationWithNodes(t, 5, func(t *testing.T, s *archivedSimulation) {
				bucketID := s.client.createBucket(t)
				time.Sleep(archiveDelay)
				point := s.getNewestPoint()
				s.restoreNodes(point, s.hosts)
				for number := range 50 {
					s.putObject(bucketID, fmt.Sprint("earlier", number))
				}
				s.restoreNodes(point, s.hosts[2:])
				for number := range laterCount {
					s.putObject(bucketID, fmt.Sprint("later", number))
				}
				s.hosts[0].startNode()
				s.hosts[1].startNode()
				s.putObject(bucketID, "photo")
				time.Sleep(20 * time.Second)
				require.NoError(t, s.hosts[2].node.CheckReady(t.Context()))
				for _, h := range s.hosts[:2] {
					require.ErrorContains(t, h.node.CheckReady(t.Context()), "has halted")
					h.restartOnDisk(vfs.NewMemory(1))
					h.waitForPhase(indexrpc.NodeStatus_SERVING)
				}
				for index := range s.hosts {
					require.Len(t, s.client.selectNode(index).listValues(t, bucketID, ""), laterCount+1)
				}
			})
		})
	}
}
