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
		ids := c.saveBatch(2)
		id := ids[0]
		c.sealAndCompact(id)
		source, coordinator, target := servers[0], servers[1], c.startReady(c.newAddress(), newDisk())
		time.Sleep(time.Second)
		c.powerOff(servers[2])
		// The source gets the coordinator's call only after the end of the move, which takes about 500 ms of the delete's 700 ms.
		// The connection is opened before the cut, because a blocked dial is retried only every 100 ms.
		_, err := protocol.GetNodeVersion.Call(c.t.Context(), coordinator.environment.Peers.Client(source.address), new(protocol.Empty))
		require.NoError(c.t, err)
		c.network.cut(coordinator.endpoint, source.endpoint)
		var status int
		var reply string
		var request sync.WaitGroup
		request.Go(func() { status, reply = c.send(http.MethodDelete, coordinator.address, id, "") })
		_, err = protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: source.address, Target: target.address})
		require.NoError(c.t, err)
		for deadline := time.Now().Add(time.Second); len(c.getStatus().Moves) > 0; time.Sleep(time.Millisecond) {
			require.True(c.t, time.Now().Before(deadline), "the move has not ended")
		}
		c.send(http.MethodHead, source.address, ids[1], "") // The barrier of this read retires the source's replica, so it refuses the call.
		c.network.restoreLinks()
		request.Wait()
		require.Equal(c.t, http.StatusAccepted, status, reply)
	})
}
