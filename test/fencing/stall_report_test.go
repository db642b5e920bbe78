package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// stallReportTime is the 30 s of docs/scheduling.md, with a margin for the start of the move.
const stallReportTime = 40 * time.Second

// simulateStalledMove starts a move whose target reaches no other volume server.
func simulateStalledMove(t *testing.T, test func(c *cluster)) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		target := c.startReady(c.newAddress(), newDisk())
		for _, s := range servers {
			c.network.cut(target.endpoint, s.endpoint)
		}
		time.Sleep(time.Second) // The target sends a heartbeat.
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: servers[0].address, Target: target.address})
		require.NoError(c.t, err)
		test(c)
	})
}

func TestStalledMoveIsReported(t *testing.T) {
	simulateStalledMove(t, func(c *cluster) {
		time.Sleep(stallReportTime)
		require.EqualValues(c.t, 1, c.getStatus().StalledMoveCount)
	})
}

func TestStalledMoveIsReportedByARestartedMetadataNode(t *testing.T) {
	simulateStalledMove(t, func(c *cluster) {
		time.Sleep(stallReportTime / 2)
		c.startMetadataNode(0, c.powerOffMetadataNode(0))
		time.Sleep(stallReportTime / 2)
		status := c.getStatus()
		require.Len(c.t, status.Moves, 1)
		knownbug.ExpectFailure(c.t, "A stalled move can be reported late", "Should not be zero", func(t require.TestingT) {
			require.NotZero(t, status.StalledMoveCount)
		})
		time.Sleep(stallReportTime / 2)
		require.EqualValues(c.t, 1, c.getStatus().StalledMoveCount)
	})
}
