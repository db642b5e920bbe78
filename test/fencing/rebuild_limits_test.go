package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestSecondRebuildFindsTheMovesThatTheFirstMissed(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveBatch(2)
		time.Sleep(2 * time.Second)
		outdated := c.powerOff(servers[0])
		c.sealImmediately(ids[0])
		for _, source := range servers[1:] {
			c.moveReplica(ids[0], source, c.startReady(c.newAddress(), newDisk()))
		}
		c.expect(http.StatusAccepted, http.MethodDelete, c.listServers()[3], ids[0], "")
		stopped, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.start(servers[0].address, outdated...)
		c.recoverMetadata()
		c.restartAll(stopped[2:], disks[2:])
		require.NotContains(c.t, c.rebuildFromRunningServers().IncompleteVolumes, c.parseVolume(ids[0]))
		time.Sleep(5 * time.Second)
		require.Subset(c.t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, c.listStatuses(ids[0], c.listServers()...))
		c.requireRefusedEverywhere(ids[1]) // The two sources of the moves are absent.
		c.acceptLoss(ids[0])
		c.expectEverywhere(http.StatusNotFound, ids[0], "")
		c.expectEverywhere(http.StatusOK, ids[1], ids[1])
	})
}

// expectKnown503 requires that id gets 503 instead of rightStatus.
func (c *cluster) expectKnown503(title string, rightStatus int, id string) {
	statuses := c.listStatuses(id, c.listServers()...)
	require.Contains(c.t, statuses, http.StatusServiceUnavailable)
	require.Subset(c.t, []int{rightStatus, http.StatusServiceUnavailable}, statuses)
	knownbug.ExpectFailure(c.t, title, `actual +: .*503`, func(t require.TestingT) {
		require.Equal(t, []int{rightStatus}, statuses)
	})
}

func TestRebuildWithoutOneServerServesTheLastUpload(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		c.sleepPastTick()
		id := c.saveContent(servers[0])
		_, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers[:2], disks[:2])
		c.recoverMetadata()
		time.Sleep(5 * time.Second)
		listed, err := protocol.ListFiles.Call(c.t.Context(), c.admin, new(protocol.ListFilesRequest))
		require.NoError(c.t, err)
		require.Contains(c.t, listed.UndecidedVolumes, c.parseVolume(id))
		c.expectKnown503("A rebuild can leave files undecided", http.StatusOK, id)
	})
}

func TestRebuildDeniesTheFilesOfADroppedVolumeThatNoDiskRemembers(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveContent(servers[0])
		c.sealAndCompact(id)
		c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
		time.Sleep(5 * time.Second)
		var inventory []string
		for range servers {
			inventory = append(inventory, c.startReady(c.newAddress(), newDisk()).address)
		}
		for _, s := range servers {
			require.NoError(c.t, c.drainServer(s))
		}
		time.Sleep(3 * time.Minute)
		for _, s := range servers {
			c.powerOff(s)
			c.waitUntil("the server is removed", func() bool {
				_, err := protocol.RemoveServer.Call(c.t.Context(), c.admin, &protocol.RemoveServerRequest{Server: s.address})
				return err == nil
			})
		}
		c.saveFiles(1)
		time.Sleep(5 * time.Second)
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: inventory})
		time.Sleep(5 * time.Second)
		c.expectKnown503("Every rebuild keeps unknown volume ids", http.StatusNotFound, id)
		c.declareLoss()
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}

func TestRebuildDuringAMigrationToleratesALostDisk(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		early := newEarlyCluster(c, version.Cluster2)
		c.migrates = true
		c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
		time.Sleep(10 * time.Second)
		c.powerOff(c.listServers()[2])
		c.wipeMetadataNodes(0, 1, 2)
		plan := c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()})
		knownbug.ExpectFailure(c.t, "No rebuild is accepted during a migration without every disk", `have not completed the migration`, func(t require.TestingT) {
			require.Empty(t, plan.Refusal)
		})
	})
}

func TestRebuildFindsAServerThatHasNeverRegistered(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		c.wipeMetadataNodes(0, 1, 2)
		c.start(c.newAddress(), newDisk())
		plan := c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()})
		knownbug.ExpectFailure(c.t, "A rebuild can report a running server as absent", `but was \[v4:1\]`, func(t require.TestingT) {
			require.Empty(t, plan.AbsentServers)
		})
	})
}

func TestRebuildWithEveryDiskBeforeTheFinalizeLacksNoVolume(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, newCluster3Bootstrap(t), func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(repairTime)
		require.Empty(c.t, c.rebuildFromRunningServers().ExcludedSources)
		time.Sleep(time.Minute)
		c.waitForOnlyStatus(http.StatusOK, id)
		mayLackVolumes := c.mayLackVolumes()
		knownbug.ExpectFailure(c.t, "Every rebuild keeps unknown volume ids", "Should be false", func(t require.TestingT) {
			require.False(t, mayLackVolumes)
		})
	})
}

func TestRebuildWithEveryDiskCompletesAVolumeWhoseVoterGotAnotherReplica(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		ids := c.assignBatch(2)
		savedID, unusedID := ids[0], ids[1]
		c.expect(http.StatusCreated, http.MethodPut, servers[0], savedID, savedID)
		time.Sleep(repairTime)
		c.sealImmediately(savedID)
		added := c.startReady(c.newAddress(), newDisk())
		c.moveReplica(savedID, servers[0], added)
		c.moveReplica(savedID, added, servers[0])
		require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(unusedID, servers...))
		stopped, disks := c.powerOffAll()
		for _, serverDisks := range disks { // Release 0.3.0 records neither field.
			c.replaceCatalogEntry(serverDisks[0], c.parseVolume(savedID), func(entry *catalog.Entry) { entry.InitialDisks, entry.SavedKeys = nil, nil })
		}
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(stopped, disks)
		require.Empty(c.t, c.recoverMetadata().ExcludedSources)
		time.Sleep(time.Minute)
		c.powerOff(c.findServer(added.address)) // It has no replica, and redirects.
		c.waitForOnlyStatus(http.StatusOK, savedID)
		c.expectKnown503("A rebuild with every disk can leave a volume incomplete", http.StatusNotFound, unusedID)
	})
}
