package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestSourceOfARebuildRegistersAfterItsReplicasWereReplaced(t *testing.T) {
	simulate(t, 1, []int{2, 1, 1, 1}, func(c *cluster, servers []*server) {
		c.saveFiles(8)
		time.Sleep(5 * time.Second)
		c.wipeMetadataNodes(0, 1, 2)
		plan := c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()})
		_, err := protocol.ApplyRecovery.Call(c.t.Context(), c.admin, &protocol.ApplyRecoveryRequest{Plan: plan.Id})
		require.NoError(c.t, err)
		time.Sleep(time.Second)
		address, disks := servers[0].address, c.powerOff(servers[0])
		others, otherDisks := c.powerOffAll()
		c.restartMetadata()
		c.restartAll(others, otherDisks)
		partial := c.startReady(address, disks[0])
		time.Sleep(10 * time.Minute)
		c.waitUntilRepaired()

		c.startReady(address, c.powerOff(partial)[0], disks[1])
		time.Sleep(repairTime)
		require.NotContains(c.t, c.listDiskReasons(), protocol.MissedRebuild.Explain())
	})
}
