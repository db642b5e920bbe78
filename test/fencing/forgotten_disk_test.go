package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The repair of its last replica removes a missing disk from its server.
func TestEveryRebuildRemembersAFencedDiskThatRepairHasReplaced(t *testing.T) {
	for name, isLost := range map[string]bool{"it returns": false, "it is lost": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id := c.assign()
				time.Sleep(7 * time.Second)
				listing, listErr := protocol.ListVolumes.Call(c.t.Context(), c.admin, &protocol.ListVolumesRequest{Server: c.getServerID(servers[0])})
				require.NoError(c.t, listErr)
				var initialVolumes []uint32
				for _, volume := range listing.Volumes {
					initialVolumes = append(initialVolumes, volume.Id)
				}
				backup, outdated := servers[1].copyDisks(), c.powerOff(servers[2])
				c.expect(http.StatusCreated, http.MethodPut, servers[0], id, savedContent)
				_, disks := c.powerOffAll()
				c.wipeMetadataNodes(0, 1, 2)
				c.restartAll(servers, [][]disk{{newDisk()}, backup, outdated})
				for range 2 {
					c.wipeMetadataNodes(0, 1, 2)
					c.recoverMetadata()
					time.Sleep(time.Minute)
					c.expectEverywhere(http.StatusServiceUnavailable, id, "")
				}
				if !isLost {
					require.Zero(c.t, c.recoverWith(c.newAddress(), disks[0]).PartialVolumeCount)
					c.waitUntilCopiesAreRepaired(id)
					return
				}
				c.declareLoss()
				// The lost disk had a replica of every volume of the first log, and of no other.
				waiting := c.metadata[0].ListWaitingVolumes()
				require.Len(c.t, waiting, 1)
				require.ElementsMatch(c.t, initialVolumes, waiting["incomplete"])
				_, err := protocol.AcceptLoss.Call(c.t.Context(), c.admin, &protocol.AcceptLossRequest{Volumes: initialVolumes, IsConfirmed: true})
				require.NoError(c.t, err)
				c.waitForOnlyStatus(http.StatusNotFound, id)
				time.Sleep(7 * time.Second) // The disks store the server list.
				c.wipeMetadataNodes(0, 1, 2)
				plan := c.planRecovery(new(protocol.PlanRecoveryRequest))
				require.Empty(c.t, plan.Refusal)
				require.Zero(c.t, plan.PartialVolumeCount)
			})
		})
	}
}

// The only disk that saw the new servers loses power as soon as it has supplied a file.
func TestRebuildFromDisksThatPredateTheAbsentServersNeedsAnInventory(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.sealImmediately(c.saveFiles(1)[0])
		time.Sleep(repairTime)
		disks := [][]disk{c.powerOff(servers[0]), c.powerOff(servers[1])}
		added := c.startReady(c.newAddress(), newDisk())
		c.waitUntil("a drain has a target", func() bool { return c.drainServer(servers[0]) == nil })
		c.waitUntil("the new server has the file", func() bool { return added.countFetchedFiles() > 0 })
		disks = append(disks, c.powerOff(servers[2]))
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		c.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "absent or lack a disk: "+added.address)
	})
}
