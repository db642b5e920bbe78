package fencing

import (
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestRebuildDeniesNoFileThatOnlyAReplacedDiskHas(t *testing.T) {
	for name, isDamaged := range map[string]bool{"damaged replicas": true, "intact replicas": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id := c.saveContent(servers[0])
				c.sealImmediately(id)
				time.Sleep(repairTime)
				replaced := servers[2].copyDisks()
				c.replaceDisk(servers[2])
				time.Sleep(2 * time.Minute) // The open volumes drain.
				c.waitUntilRepaired()
				time.Sleep(7 * time.Second) // The disks store the server list.
				if !isDamaged {
					require.Zero(c.t, c.recoverAfterPowerLoss().PartialVolumeCount)
					return
				}
				c.loseMetadataAndHeaders(true)
				c.recoverMetadata()
				time.Sleep(5 * time.Second)
				c.expectEverywhere(http.StatusServiceUnavailable, id, "smalti admin accept-loss")
				c.recoverWith(c.newAddress(), replaced)
				c.waitUntilCopiesAreRepaired(id)
			})
		})
	}
}

func TestRebuildAfterADeclarationStillNeedsTheWaiver(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.assign()
		time.Sleep(7 * time.Second)
		backup, outdated := servers[1].copyDisks(), c.powerOff(servers[2])
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, savedContent)
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, [][]disk{{newDisk()}, backup, outdated})
		c.recoverMetadata()
		time.Sleep(time.Minute)
		c.declareLoss()
		for range 2 {
			time.Sleep(7 * time.Second) // The disks store the server list.
			c.recoverAfterPowerLoss()
			time.Sleep(5 * time.Second)
			c.expectEverywhere(http.StatusServiceUnavailable, id, "smalti admin accept-loss")
		}
		c.declareLoss()
		c.acceptLoss(id)
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}

func TestRebuildNoticesServersThatJoinedWhileTheOnlyRunningDiskWasFull(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.sealImmediately(c.saveFiles(1)[0])
		time.Sleep(repairTime)
		disks := [][]disk{c.powerOff(servers[0]), c.powerOff(servers[1])}
		servers[2].mounts[0].Load().SetHook(func(operation vfs.Operation, path string) error {
			if name := filepath.Base(path); operation == vfs.OperationWrite && (strings.HasPrefix(name, "volumes") || strings.HasPrefix(name, "servers")) {
				return syscall.ENOSPC
			}
			return nil
		})
		c.startReady(c.newAddress(), newDisk())
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(7 * time.Second)
		disks = append(disks, c.powerOff(servers[2]))
		added, addedDisks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		for _, index := range []int{1, 0} {
			c.requireRecoveryRefused(new(protocol.PlanRecoveryRequest), "absent or lack a disk: "+added[index].address)
			c.start(added[index].address, addedDisks[index]...)
		}
		require.Empty(c.t, c.planRecovery(new(protocol.PlanRecoveryRequest)).AbsentServers)
		require.Empty(c.t, c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()}).Refusal)
	})
}

func TestRebuildAfterTheReplacementOfEveryDiskNeedsNoWaiver(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(3)
		for _, s := range servers {
			c.replaceDisk(s)
			time.Sleep(80 * time.Second) // The open volumes drain.
			c.waitUntilRepaired()
		}
		time.Sleep(7 * time.Second) // The disks store the server list.
		require.Zero(c.t, c.recoverAfterPowerLoss().PartialVolumeCount)
	})
}
