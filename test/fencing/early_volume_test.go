package fencing

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// simulateEarlyFormats is simulateVolumeFormat for each format whose files were stored without commit marks.
func simulateEarlyFormats(t *testing.T, test func(c *cluster, servers []*server)) {
	for _, format := range []version.Cluster{version.Cluster1, version.Cluster2} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { simulateVolumeFormat(t, format, test) })
	}
}

func TestRestoredDiskServesNoFailedUploadOfAnEarlyVolume(t *testing.T) {
	simulateEarlyFormats(t, func(c *cluster, servers []*server) {
		holder, id, backup := c.repairAfterFailedUpload(servers)
		c.powerOff(holder)
		require.Equal(c.t, "saved", c.expect(http.StatusOK, http.MethodGet, c.startReady(holder.address, backup), id, ""))
	})
}

func TestTwoRestoredHoldersOfAnEarlyVolumeDoNotServeTheirFailedUpload(t *testing.T) {
	simulateEarlyFormats(t, func(c *cluster, servers []*server) {
		c.expectUnavailableUntilDeleted(c.restoreFailedUploadOfTwoHolders(servers))
	})
}

func TestUnsealedEarlyVolumeRefutesOlderDataFiles(t *testing.T) {
	for name, isRunning := range map[string]bool{"under a running process": true, "beside a later catalog": false} {
		t.Run(name, func(t *testing.T) {
			simulateEarlyFormats(t, func(c *cluster, servers []*server) {
				holder, id, backup := c.repairAfterFailedUpload(servers)
				c.restoreDataFiles(holder, backup, isRunning)
				c.expectEverywhere(http.StatusOK, id, "saved")
			})
		})
	}
}

func TestTruncationBringsBackNoReplacedUploadOfAnEarlyVolume(t *testing.T) {
	for name, hasDisplacedCopy := range map[string]bool{"with the displaced copy": true, "without the displaced copy": false} {
		t.Run(name, func(t *testing.T) {
			simulateEarlyFormats(t, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				id := c.assign()
				c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "wrong")
				backup := servers[0].copyDisks()[0]
				c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
				c.network.restoreLinks()
				time.Sleep(repairTime)
				c.sealImmediately(id)
				time.Sleep(repairTime)
				c.recoverAfterPowerLoss()
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusOK, id, "saved")

				// An earlier release only appends a replacement, so the backup equals its data file after a truncation.
				running, disks := c.powerOffAll()
				c.overwriteFiles(disks[0][0], backup, c.findDataFile(backup, "wrong"))
				for _, name := range listFilesWith(disks[0][0], "wrong") {
					if strings.HasPrefix(name, "displaced-") && !hasDisplacedCopy {
						require.NoError(c.t, disks[0][0].Remove("/data/"+name))
						require.NoError(c.t, disks[0][0].SyncDir("/data"))
					}
				}
				c.restartAll(running, disks)
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusOK, id, "saved")
			})
		})
	}
}

func TestRebuildDeniesNoFileOfAnEarlyVolumeWithTwoCorruptHeaders(t *testing.T) {
	simulateEarlyFormats(t, func(c *cluster, servers []*server) {
		id := c.saveContent(servers[0])
		time.Sleep(6 * time.Second)
		intact := c.powerOff(servers[2])
		c.loseMetadataAndHeaders(false)
		require.EqualValues(c.t, 2, c.recoverMetadata().LiveFileCount, "also earlyCluster.savedID")
		c.recoverWith(servers[2].address, intact)
		c.waitUntilCopiesAreRepaired(id)
	})
}

func TestRetiredTargetOfAnEarlyVolumeIsErased(t *testing.T) {
	simulateEarlyFormats(t, func(c *cluster, servers []*server) {
		id := c.saveContent(servers[0])
		c.sealImmediately(id)
		target := c.startReady(c.newAddress(), newDisk())
		c.moveReplica(id, servers[0], target)
		require.NotEmpty(c.t, listFilesWith(target.mounts[0].Load(), savedContent))
		c.moveReplica(id, target, servers[0])
		require.Empty(c.t, listFilesWith(target.mounts[0].Load(), savedContent))
	})
}

// The power loss precedes the sync of the commit marks. Only the copy in an early volume then needs a second holder.
func TestLastUploadBeforeAPowerLossIsReadWithoutAnOperator(t *testing.T) {
	simulateEachClusterVersion(t, func(c *cluster, servers []*server, id string) {
		staleDisks := c.powerOff(servers[0])
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
		movedDisks, lastDisks := c.powerOff(servers[1]), c.powerOff(servers[2])
		target := c.startWithMovedDisks(servers[0].address, staleDisks[0], movedDisks[0])
		if c.migrates {
			require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, target, id, ""), "smalti admin accept-loss")
			c.startReady(servers[2].address, lastDisks...)
		}
		time.Sleep(repairTime)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}
