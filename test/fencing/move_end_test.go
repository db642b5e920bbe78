package fencing

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestDeleteSucceedsWithoutOneServerWhenAMoveEnds(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveBatch(2)[0]
		c.sealAndCompact(id)
		source, coordinator, target := servers[0], servers[1], c.startReady(c.newAddress(), newDisk())
		time.Sleep(time.Second)
		c.powerOff(servers[2])
		// The source gets the coordinator's call only after the end of the move.
		c.network.cut(coordinator.endpoint, source.endpoint)
		var status int
		var reply string
		var request sync.WaitGroup
		request.Go(func() { status, reply = c.send(http.MethodDelete, coordinator.address, id, "") })
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: source.address, Target: target.address})
		require.NoError(c.t, err)
		c.waitUntil("the move has ended", func() bool { return len(c.getStatus().Moves) == 0 })
		c.network.restoreLinks()
		request.Wait()
		require.Equal(c.t, http.StatusAccepted, status, reply)
	})
}
