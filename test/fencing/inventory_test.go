package fencing

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (c *cluster) requireRecoveryRefused(request *protocol.PlanRecoveryRequest, reason string) {
	c.t.Helper()
	plan := c.planRecovery(request)
	require.Contains(c.t, plan.Refusal, reason)
	_, err := protocol.ApplyRecovery.Call(c.t.Context(), c.admin, &protocol.ApplyRecoveryRequest{Plan: plan.Id})
	require.ErrorContains(c.t, err, reason)
}

func TestRebuildWithoutTwoReplicasServesNoDeletedFile(t *testing.T) {
	for name, isLost := range map[string]bool{"a replica returns": false, "both are lost": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				ids := c.assignBatch(2)
				deleted, live := ids[0], ids[1]
				for _, id := range ids {
					c.expect(http.StatusCreated, http.MethodPut, servers[2], id, id)
				}
				time.Sleep(2 * time.Second)
				outdated := c.powerOff(servers[2])
				c.expect(http.StatusAccepted, http.MethodDelete, servers[0], deleted, "")
				_, disks := c.powerOffAll()
				c.start(c.newAddress(), newDisk()) // Repair has targets, which are no witnesses.
				c.start(c.newAddress(), newDisk())
				for round := range 2 { // The second rebuild must not have forgotten the absent replicas.
					if c.wipeMetadataNodes(0, 1, 2); round == 0 {
						c.start(servers[2].address, outdated...)
					}
					require.NotEmpty(c.t, c.recoverMetadata().IncompleteVolumes)
					time.Sleep(repairTime)
					require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(deleted, c.findServer(servers[2].address)))
				}
				if isLost {
					c.send(http.MethodDelete, servers[2].address, deleted, "") // It takes effect without an acknowledgment.
					c.acceptLoss(live)
				} else {
					// Only the operator knows that the new servers have not replaced disks with the delete.
					c.start(servers[0].address, disks[0]...)
					time.Sleep(2 * time.Second)
					c.wipeMetadataNodes(1, 2)
					c.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses(), UnusedAddresses: []string{"v4:1", "v5:1"}})
				}
				time.Sleep(repairTime)
				holder := c.findServer(servers[2].address)
				require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(deleted, holder))
				require.Equal(c.t, live, c.expect(http.StatusOK, http.MethodGet, holder, live, ""))
			})
		})
	}
}

func (c *cluster) findServer(address string) *server {
	servers := c.listServers()
	return servers[slices.IndexFunc(servers, func(s *server) bool { return s.address == address })]
}

func TestRebuildFromServersThatMissedTheirReplacementIsRefused(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		time.Sleep(repairTime)
		disks := [][]disk{c.powerOff(servers[0]), c.powerOff(servers[1])}
		c.startReady(c.newAddress(), newDisk())
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(6 * time.Minute)
		c.waitUntilRepaired()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[2], id, "")
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers[:2], disks)
		c.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "--inventory")
		c.requireRecoveryRefused(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()[2:]}, "the inventory lacks them: v1:1, v2:1.")
		c.requireRecoveryRefused(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses(), AbsentServers: []string{"v3:1"}}, "--absent v3:1,v4:1,v5:1")
		require.Regexp(c.t, "--absent v3:1,v4:1,v5:1$", c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()}).Refusal, "no punctuation may follow the list")
	})
}

// All replicas that the present volumes name are present, so only the disks' server lists show the absence.
func TestRebuildNoticesAbsentServersThatNoPresentVolumeNames(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		time.Sleep(repairTime)
		backups := [][]disk{servers[0].copyDisks(), servers[1].copyDisks(), servers[2].copyDisks()}
		for _, source := range servers[:2] {
			c.moveReplica(id, source, c.startReady(c.newAddress(), newDisk()))
		}
		c.expect(http.StatusAccepted, http.MethodDelete, servers[2], id, "")
		unrelated := c.startReady(c.newAddress(), newDisk())
		time.Sleep(7 * time.Second)
		device := c.powerOff(unrelated)[0]
		require.NoError(c.t, vfs.WriteFileAtomic(device, "/data/volumes", nil))
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, backups)
		c.start(unrelated.address, device)
		c.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "absent or lack a disk: v4:1, v5:1.")
	})
}

// It may still have the copies of its removed replicas.
func TestEveryRebuildRemembersAnAbsentServerWithoutReplicas(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		time.Sleep(repairTime)
		drained := c.startReady(c.newAddress(), newDisk())
		require.NoError(c.t, c.drainServer(drained))
		time.Sleep(repairTime)
		c.waitUntilRepaired()
		c.powerOff(drained)
		for range 2 {
			time.Sleep(7 * time.Second) // The disks store the server list.
			c.wipeMetadataNodes(0, 1, 2)
			c.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "absent or lack a disk: v4:1.")
			require.Positive(c.t, c.recoverMetadata().PartialVolumeCount)
		}
	})
}

func TestRebuildWithEveryServerNeedsAnInventoryOnlyIfAllRestartedWithoutALog(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		time.Sleep(repairTime)
		survivingLog := c.backUpMetadata()[0]
		c.wipeMetadataNodes(0, 1, 2)
		require.Empty(c.t, c.planRecovery(new(protocol.PlanRecoveryRequest)).Refusal)
		_, disks := c.powerOffAll()
		for _, devices := range disks {
			c.start(c.newAddress(), devices...)
		}
		c.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "--inventory")
		plan := c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()[3:]})
		require.Empty(c.t, plan.Refusal)
		require.Zero(c.t, plan.PartialVolumeCount+plan.UnprovenVolumeCount)

		c.powerOffMetadataNode(0)
		c.startMetadataNode(0, survivingLog)
		require.Empty(c.t, c.planRecovery(new(protocol.PlanRecoveryRequest)).Refusal)
	})
}

func TestRebuildServesASingleCopyThatBothOtherReplicasLack(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "single")
		require.Empty(c.t, c.recoverAfterPowerLoss().UndecidedIds)
		c.expectEverywhere(http.StatusOK, id, "single")
	})
}

func TestRebuildServesNoFailedUploadAfterTheHolderIsReplaced(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, disks := c.outvoteSavedContent(servers)
		c.powerOff(servers[1])
		c.wipeMetadataNodes(0, 1, 2)
		c.start(servers[0].address, disks[0]...)
		c.start(servers[2].address, disks[2]...)
		c.recoverMetadata()
		c.startReady(servers[1].address, newDisk())
		time.Sleep(repairTime)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, ""), "smalti admin accept-loss")
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.expect(http.StatusNotFound, http.MethodGet, servers[0], id, "")
	})
}
