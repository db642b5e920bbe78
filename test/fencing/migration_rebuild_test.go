package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestRebuildDuringAMigrationNeedsEveryDisk(t *testing.T) {
	for name, test := range map[string]struct {
		wipedNodes      []int
		restartsServers bool
	}{
		"running servers":   {[]int{0, 1, 2}, false},
		"restarted servers": {[]int{0, 1, 2}, true},
		"one surviving log": {[]int{1, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
				c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
				c.requireClientsRefused(early, "smalti admin finalize")
				time.Sleep(10 * time.Second) // Every disk syncs a position of cluster version 4.
				absent := c.listServers()[2]
				absentDisks := c.powerOff(absent)
				c.wipeMetadataNodes(test.wipedNodes...)
				if test.restartsServers {
					c.restartAll(c.powerOffAll())
				}
				request := &protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses(), AbsentServers: c.listAllAddresses()}
				require.Contains(c.t, c.planRecovery(request).Refusal, "needs every disk")

				c.start(absent.address, absentDisks...)
				require.Empty(c.t, c.planRecovery(request).Refusal)
			})
		})
	}
}

func TestRebuildAcceptsAnAbsentServerAsSoonAsTheFinalizeHasReturned(t *testing.T) {
	simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
		c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
		c.finalizeMigration()
		c.powerOff(c.listServers()[2])
		c.recoverAfterPowerLoss()
		c.waitForOnlyStatus(http.StatusNotFound, early.deletedID)
		c.waitForOnlyStatus(http.StatusNotFound, early.droppedID)
		c.expectEverywhere(http.StatusServiceUnavailable, early.savedID, "smalti admin accept-loss") // No replica has marked it yet.
		c.acceptLoss(early.savedID)
		c.requireEarlyFiles(early)
	})
}

func TestRebuildKnowsADropWhoseReplicasWereErasedBeforeTheFinalize(t *testing.T) {
	simulateEarlyClusters(t, func(c *cluster, early *earlyCluster) {
		c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
		time.Sleep(10 * time.Second) // Every server erases its replica of the dropped volume.
		c.finalizeMigration()
		c.recoverAfterPowerLoss()
		c.requireEarlyFiles(early)
	})
}
