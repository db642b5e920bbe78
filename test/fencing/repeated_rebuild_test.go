package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeclarationEndsTheUnknownVolumesOfRepeatedRebuilds(t *testing.T) {
	simulate(t, 1, []int{2, 2, 2}, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		for range 2 {
			time.Sleep(repairTime)
			c.rebuildFromRunningServers()
			time.Sleep(repairTime)
			c.declareLoss()
			require.False(c.t, c.mayLackVolumes())
		}

		disks := c.powerOff(c.findServer(servers[2].address))
		c.rebuildFromRunningServers()
		time.Sleep(repairTime)
		require.True(c.t, c.mayLackVolumes())
		c.recoverWith(servers[2].address, disks)
		time.Sleep(repairTime)
		c.declareLoss()
		require.False(c.t, c.mayLackVolumes())
		c.expectEverywhere(http.StatusOK, id, "")
	})
}
