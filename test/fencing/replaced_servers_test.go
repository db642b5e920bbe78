package fencing

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// replacedSite is a cluster that was rebuilt from two servers whose replicas were replaced while they were down.
type replacedSite struct {
	*cluster
	deletedID, liveID string
	// absentServers have the tombstone of deletedID, and absentDisks are theirs.
	absentServers []*server
	absentDisks   [][]disk
}

func simulateReplacedSite(t *testing.T, test func(s replacedSite)) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.assignBatch(2)
		for _, id := range ids {
			c.expect(http.StatusCreated, http.MethodPut, servers[2], id, id)
		}
		time.Sleep(2 * time.Second)
		c.sealImmediately(ids[0])
		time.Sleep(repairTime)
		outdatedDisks := [][]disk{c.powerOff(servers[0]), c.powerOff(servers[1])}
		c.startReady(c.newAddress(), newDisk())
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(6 * time.Minute)
		c.waitUntilRepaired()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[2], ids[0], "")
		s := replacedSite{cluster: c, deletedID: ids[0], liveID: ids[1]}
		s.absentServers, s.absentDisks = c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers[:2], outdatedDisks)
		require.NotZero(c.t, c.recoverMetadata().UnprovenVolumeCount)
		time.Sleep(repairTime)
		c.requireRefusedEverywhere(s.deletedID)
		test(s)
	})
}

func (s replacedSite) requireOnlyLiveFile() {
	s.t.Helper()
	time.Sleep(repairTime)
	replicas := slices.DeleteFunc(s.listServers(), func(other *server) bool {
		status, _ := s.send(http.MethodGet, other.address, s.liveID, "")
		return status == http.StatusTemporaryRedirect
	})
	require.GreaterOrEqual(s.t, len(replicas), 2)
	require.Equal(s.t, []int{http.StatusNotFound}, s.listStatuses(s.deletedID, replicas...))
	require.Equal(s.t, []int{http.StatusOK}, s.listStatuses(s.liveID, replicas...))
}

func TestRebuildFromReplacedServersWaitsForTheAbsentOnes(t *testing.T) {
	simulateReplacedSite(t, func(s replacedSite) {
		s.restartMetadata()
		time.Sleep(repairTime)
		s.requireRefusedEverywhere(s.deletedID)

		s.start(s.absentServers[0].address, s.absentDisks[0]...)
		s.wipeMetadataNodes(0, 1, 2)
		s.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "absent or lack a disk: v4:1, v5:1.")
		require.Zero(s.t, s.recoverWith(s.absentServers[1].address, s.absentDisks[1]).UnprovenVolumeCount)
		s.requireOnlyLiveFile()
	})
}

// No present disk has ever heard of v4 and v5.
func TestRebuildRemembersTheAbsentServersOfAnInventory(t *testing.T) {
	simulateReplacedSite(t, func(s replacedSite) {
		s.wipeMetadataNodes(0, 1, 2)
		s.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "absent or lack a disk: v3:1, v4:1, v5:1.")
	})
}

func TestRebuildFromReplacedServersNeedsAWaiverAfterADeclaration(t *testing.T) {
	simulateReplacedSite(t, func(s replacedSite) {
		require.ErrorContains(s.t, s.tryAcceptLoss(s.deletedID), "--declare-loss")
		s.declareLoss()
		time.Sleep(repairTime)
		s.requireRefusedEverywhere(s.deletedID)

		s.wipeMetadataNodes(0, 1, 2)
		s.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: []string{"v1:1", "v2:1"}})
		time.Sleep(repairTime)
		s.requireRefusedEverywhere(s.deletedID)

		s.expect(http.StatusAccepted, http.MethodDelete, s.listServers()[0], s.deletedID, "")
		s.acceptLoss(s.liveID)
		s.requireOnlyLiveFile()
	})
}

// The lost disks name only each other, and all of them are present.
func TestRebuildFromLostDisksAloneServesNoDeletedFile(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(repairTime)
		_, lostDisks := c.powerOffAll()
		for range servers {
			c.startReady(c.newAddress(), newDisk())
		}
		c.acceptLoss(id)
		c.expectEverywhere(http.StatusNotFound, id, "")
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, lostDisks)
		c.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "--inventory")
		c.recoverMetadata()
		time.Sleep(repairTime)
		c.requireRefusedEverywhere(id)
		c.cutFromMetadata(c.listServers()...)
		c.expectEverywhere(http.StatusServiceUnavailable, id, "")
	})
}
