package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestDrainedServerReportsItsUncommittedCopyUntilThatIsDeleted(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.assign()
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "uncommitted")
		c.restartAll(c.powerOffAll())
		c.startReady(c.newAddress(), newDisk())
		require.NoError(c.t, c.drainServer(servers[0]))
		listContent := func() *protocol.RemainingContent {
			peer := c.metadataNodes[0].environment.Peers.Client(servers[0].address)
			content, err := protocol.ListRemainingContent.Call(c.t.Context(), peer, new(protocol.ListRemainingContentRequest))
			require.NoError(c.t, err)
			require.Zero(c.t, content.PendingCount)
			return content
		}
		time.Sleep(90 * time.Second)
		kept := listContent().Kept
		require.Len(c.t, kept, 1)
		require.Contains(c.t, kept[0], "smalti ls --uncommitted")
		c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
		time.Sleep(erasureTime)
		require.Empty(c.t, listContent().Kept)
	})
}
