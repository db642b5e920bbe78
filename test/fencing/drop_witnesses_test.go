package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// powerOffAndDrain drains servers without starting a move: each one's only target is powered off too.
func (c *cluster) powerOffAndDrain(servers ...*server) {
	for _, s := range servers {
		c.powerOff(c.startReady(c.newAddress(), newDisk()))
		c.powerOff(s)
		time.Sleep(10 * time.Second) // A move to a target that still counts as reachable would wait for the grace period.
		_, err := protocol.DrainServer.Call(c.t.Context(), c.admin, &protocol.DrainServerRequest{Server: s.address})
		require.NoError(c.t, err)
	}
}

func TestEmptyVolumeOfTwoDrainedDeadServersIsDroppedAfterItsRepair(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealAndCompact(id)
		c.powerOffAndDrain(servers[1:]...)
		for range 20 {
			c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, "")
			time.Sleep(500 * time.Millisecond)
		}
		for range 2 {
			c.startReady(c.newAddress(), newDisk())
		}
		c.waitUntil("the volume is dropped", func() bool {
			_, reply := c.send(http.MethodGet, servers[0].address, id, "")
			return strings.Contains(reply, "was dropped")
		})
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
	})
}
