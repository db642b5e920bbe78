package fencing

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

func TestRebuildDuringTwoMovesToleratesAStoppedServer(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids, shared := c.assignBatch(3), servers[0]
		for _, id := range ids[1:] {
			c.expect(http.StatusCreated, http.MethodPut, shared, id, strings.Repeat("saved", 40_000))
		}
		time.Sleep(time.Second)
		c.cutFromMetadata(servers...)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, shared, ids[0], strings.Repeat("failed", 30_000))
		stopped, disks := c.powerOffAll()
		c.network.restoreLinks()
		c.restartAll(stopped, disks)
		shared = c.findServer(shared.address)
		time.Sleep(5 * time.Second)
		c.sealImmediately(ids[0])
		added := c.startReady(c.newAddress(), newDisk())
		c.moveReplica(ids[0], shared, added)
		require.NotEmpty(c.t, listFilesWith(shared.copyDisks()[0], "failed"), "the retired replica keeps the failed upload")

		c.options.editServerConfig = func(config *volumeserver.Config) { config.Maintenance.RepairRate = 1 << 10 }
		shared = c.startReady(shared.address, c.powerOff(shared)[0], newDisk())
		time.Sleep(2 * time.Second)
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin,
			&protocol.MoveReplicaRequest{Volume: c.parseVolume(ids[0]), Source: servers[1].address, Target: shared.address})
		require.NoError(c.t, err)
		time.Sleep(4 * time.Second)
		require.Len(c.t, c.getVolume(ids[0]).Replicas, 4)

		c.wipeMetadataNodes(0, 1, 2)
		_, err = protocol.ApplyRecovery.Call(c.t.Context(), c.admin, &protocol.ApplyRecoveryRequest{Plan: c.planRecovery(new(protocol.PlanRecoveryRequest)).Id})
		require.NoError(c.t, err)
		time.Sleep(time.Second)
		c.powerOff(shared)
		stopped, disks = c.powerOffAll()
		c.restartMetadata()
		c.restartAll(stopped, disks)
		c.waitUntilReady(c.listServers()...)
		time.Sleep(20 * time.Second)
		require.False(c.t, slices.ContainsFunc(c.listServers(), func(s *server) bool { return len(listFilesWith(s.copyDisks()[0], "savedsaved")) == 0 }))
		require.Equal(c.t, []int{http.StatusOK}, c.listStatuses(ids[1], c.listServers()...))
	})
}
