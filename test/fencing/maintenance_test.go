package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The cut is newer than any report in a heartbeat, so only the pings of the check can find it.
func TestStopIsRefusedWhileTheRemainingServersDoNotReachEachOther(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		checkStop := func() error {
			_, err := protocol.CheckStop.Call(c.t.Context(), c.admin, &protocol.ServerSelector{Server: servers[2].address})
			return err
		}
		c.waitUntil("the stop is accepted", func() bool { return checkStop() == nil })
		c.network.cut(servers[0].endpoint, servers[1].endpoint)
		require.ErrorContains(c.t, checkStop(), "gets no answer")
		c.network.restoreLinks()
		c.waitUntil("the stop is accepted again", func() bool { return checkStop() == nil })
	})
}

func TestMaintenanceDoesNotHideTheAddressesThatDeletesAwait(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		request := &protocol.MaintenanceRequest{Selector: &protocol.ServerSelector{Server: servers[2].address}, DurationSeconds: 3600}
		_, err := protocol.SetMaintenance.Call(c.t.Context(), c.admin, request)
		require.NoError(c.t, err)
		c.powerOff(servers[2])
		first, second := c.powerOff(servers[0]), c.powerOff(servers[1])
		moved := c.startReady(c.newAddress(), first...)
		c.startReady(c.newAddress(), second...)
		time.Sleep(10 * time.Second)
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, moved, id, "")
		require.Contains(c.t, c.metadata[0].ListAwaitedAddresses(), servers[2].address)
	})
}
