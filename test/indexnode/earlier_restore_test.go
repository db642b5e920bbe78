package indexnode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeOfAnEarlierRestoreLeavesTwoOfThreeNodesRunning(t *testing.T) {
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
		require.NoError(t, s.hosts[1].node.CheckReady(t.Context()))
	})
}
