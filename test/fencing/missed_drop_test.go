package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// recordMissedDrop returns a file that release 0.3.0 has revived, and the stopped server whose disks alone have the drop of its volume.
func (c *cluster) recordMissedDrop() (id string, witness *server, disks []disk) {
	id = c.saveContent(c.listServers()[0])
	c.rebuildAsRelease030()
	time.Sleep(5 * time.Second)
	witness = c.listServers()[2]
	disks = c.powerOff(witness)
	c.replaceCatalogEntry(disks[0], c.parseVolume(id), func(entry *catalog.Entry) { entry.Volume = metadata.EncodeDroppedVolume(entry.Volume.Id) })
	c.restartAll(c.powerOffAll())
	time.Sleep(5 * time.Second)
	return id, witness, disks
}

func TestRepairKeepsTheOnlyWitnessOfAMissedDrop(t *testing.T) {
	simulateVolumeFormat(t, version.Cluster2, func(c *cluster, _ []*server) {
		id, witness, disks := c.recordMissedDrop()
		c.startReady(c.newAddress(), newDisk())
		require.NoError(c.t, c.drainServer(witness))
		time.Sleep(2 * repairTime)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, c.listServers()[0], id, "")

		c.startReady(witness.address, disks...)
		time.Sleep(2 * repairTime)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, c.listServers()[0], id, ""), "has recorded a drop")
		require.ErrorContains(c.t, c.tryFinalize(), "has recorded a drop")
	})
}

func TestLossOfTheOnlyWitnessOfAMissedDropNeedsAWaiver(t *testing.T) {
	for name, prepare := range map[string]func(c *cluster){
		"before the finalize":   func(*cluster) {},
		"after another rebuild": func(c *cluster) { c.rebuildFromRunningServers() },
	} {
		t.Run(name, func(t *testing.T) {
			simulateVolumeFormat(t, version.Cluster2, func(c *cluster, _ []*server) {
				id, witness, _ := c.recordMissedDrop()
				prepare(c)
				time.Sleep(5 * time.Second)
				plan, request := c.planLoss(witness)
				require.Contains(c.t, plan.PossiblyDroppedVolumes, c.parseVolume(id))
				require.ErrorContains(c.t, c.applyLoss(plan, request), "--keep-volumes")
				c.expectEverywhere(http.StatusServiceUnavailable, id, "start "+witness.address)

				request.KeptVolumes = plan.PossiblyDroppedVolumes
				require.NoError(c.t, c.applyLoss(plan, request))
				c.waitForOnlyStatus(http.StatusOK, id)
			})
		})
	}
}
