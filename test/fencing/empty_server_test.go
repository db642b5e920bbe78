package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Only the inventory of the first rebuild names v4 and v5, so no source knows the ids of their disks.
func TestEmptyServersAtAbsentAddressesDoNotEndTheWaitForDeletes(t *testing.T) {
	simulateReplacedSite(t, func(s replacedSite) {
		outdatedServers := s.listServers()
		for _, absent := range s.absentServers {
			s.startReady(absent.address, newDisk())
		}
		time.Sleep(repairTime)
		require.Equal(s.t, []int{http.StatusServiceUnavailable}, s.listStatuses(s.deletedID, outdatedServers...))

		s.wipeMetadataNodes(0, 1, 2)
		s.recoverMetadata()
		time.Sleep(repairTime)
		statuses := s.listStatuses(s.deletedID, s.listServers()...)
		require.NotContains(s.t, statuses, http.StatusOK)

		s.declareLoss()
		s.acceptLoss(s.liveID)
		time.Sleep(repairTime)
		s.wipeMetadataNodes(0, 1, 2)
		require.Empty(s.t, s.planRecovery(new(protocol.PlanRecoveryRequest)).AbsentServers)
	})
}

// At the third rebuild, the disks of the empty servers are older than the last log.
func TestEmptyServersThatMissedARebuildDoNotEndTheWaitForDeletes(t *testing.T) {
	simulateReplacedSite(t, func(s replacedSite) {
		var servers []*server
		for _, absent := range s.absentServers {
			servers = append(servers, s.startReady(absent.address, newDisk()))
		}
		time.Sleep(repairTime)
		disks := [][]disk{s.powerOff(servers[1]), s.powerOff(servers[2])}
		require.NotZero(s.t, s.rebuildFromRunningServers().UnprovenVolumeCount)
		time.Sleep(repairTime)
		s.restartAll(servers[1:], disks)
		plan := s.rebuildFromRunningServers()
		require.Equal(s.t, []string{"v4:1", "v5:1"}, plan.InventoryOnlyServers)
		require.NotZero(s.t, plan.UnprovenVolumeCount)
	})
}

func TestRebuildNoLongerAwaitsUnusedAddresses(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id, mistyped := c.saveFiles(1)[0], []string{"x1:1", "x2:1"}
		time.Sleep(repairTime)
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: append(c.listAllAddresses(), mistyped...), AbsentServers: mistyped})
		time.Sleep(repairTime)
		c.requireRefusedEverywhere(id)

		c.wipeMetadataNodes(0, 1, 2)
		require.Equal(c.t, mistyped, c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()}).InventoryOnlyServers)
		c.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses(), UnusedAddresses: mistyped})
		time.Sleep(repairTime)
		c.expectEverywhere(http.StatusOK, id, "")

		c.wipeMetadataNodes(0, 1, 2)
		require.Empty(c.t, c.planRecovery(new(protocol.PlanRecoveryRequest)).AbsentServers)
	})
}
