package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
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

// The volumes are all in the first rack, so only the index needs one of the two added racks.
func TestStopMustLeaveAQuorumOfIndexWitnesses(t *testing.T) {
	rack := "a"
	simulateWith(t, 1, threeServers, options{editServerConfig: func(config *volumeserver.Config) { config.Rack = rack }}, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		setMaintenance := func(s *server, durationSeconds uint32) {
			request := &protocol.MaintenanceRequest{Selector: &protocol.ServerSelector{Server: s.address}, DurationSeconds: durationSeconds}
			_, err := protocol.SetMaintenance.Call(c.t.Context(), c.admin, request)
			require.NoError(c.t, err)
		}
		checkStop := func(s *server) error {
			_, err := protocol.CheckStop.Call(c.t.Context(), c.admin, &protocol.ServerSelector{Server: s.address})
			return err
		}
		isPaused := true // Repair would spread the volumes over the added racks.
		_, err := protocol.Pause.Call(c.t.Context(), c.admin, &protocol.PauseRequest{Repair: &isPaused})
		require.NoError(c.t, err)
		rack = "b"
		first := c.startReady(c.newAddress(), newDisk())
		setMaintenance(first, 3600)
		rack = "c"
		second := c.startReady(c.newAddress(), newDisk())
		setMaintenance(second, 3600)
		time.Sleep(5 * time.Second)
		require.NoError(c.t, checkStop(second), "the cluster has no index")

		// Another node than the called one has --index, as while an index is being added.
		indexrpc.RegisterNodeList(c.metadataNodes[1].environment.RPC, []string{"index:1"})
		require.ErrorContains(c.t, checkStop(second), "need witnesses in 2 failure domains")
		setMaintenance(first, 0)
		require.NoError(c.t, checkStop(second))
	})
}
