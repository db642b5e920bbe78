package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestDropWithoutASecretOnADiskThatRelease030AdmittedGives503UntilItIsResolved(t *testing.T) {
	for _, keepsFiles := range []bool{false, true} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id := c.saveContent(servers[0])
			c.sealAndCompact(id)
			c.recoverAfterPowerLoss()
			time.Sleep(repairTime)
			servers, disks := c.powerOffAll()
			opened, positions, err := catalog.Open(diskguard.New(disks[2][0], "/data"), "/data")
			require.NoError(c.t, err)
			opened.PutVolume(metadata.EncodeDroppedVolume(c.parseVolume(id)))
			require.NoError(c.t, opened.SyncNow(func() *history.Position { return positions[0] }))
			c.removeSecretOfDrop(disks[2][0], c.parseVolume(id))
			c.restartAll(servers, disks)
			time.Sleep(5 * time.Second)
			c.expectEverywhere(http.StatusServiceUnavailable, id, "smalti admin move")
			require.ErrorContains(c.t, c.tryFinalize(), "smalti admin move")

			if servers = c.listServers(); keepsFiles {
				c.moveReplica(id, servers[2], c.startReady(c.newAddress(), newDisk()))
				c.expect(http.StatusOK, http.MethodGet, servers[0], id, "")
			} else {
				c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
				c.expectEverywhere(http.StatusNotFound, id, "")
			}
			require.NoError(c.t, c.tryFinalize())
		})
	}
}
