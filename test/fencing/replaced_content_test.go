package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplacedContentIsNotServedAfterARecovery(t *testing.T) {
	for name, returnsEarly := range map[string]bool{"it returns before the recovery": true, "it returns after the recovery": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				id := c.assign()
				c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "wrong")
				backup := servers[0].copyDisks()[0]
				c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
				c.network.restoreLinks()
				time.Sleep(repairTime)
				c.sealAndCompact(id)
				for _, isRecovered := range []bool{false, true} {
					running, disks := c.powerOffAll()
					if isRecovered != returnsEarly {
						c.overwriteFiles(backup, disks[0][0], "lineage.json", "volumes", "history")
						disks[0][0] = backup
					}
					if !isRecovered {
						c.wipeMetadataNodes(0, 1, 2)
					}
					c.restartAll(running, disks)
					if !isRecovered {
						require.Empty(c.t, c.recoverMetadata().UndecidedIds)
					}
					time.Sleep(repairTime)
					c.expectEverywhere(http.StatusOK, id, "saved")
				}
			})
		})
	}
}
