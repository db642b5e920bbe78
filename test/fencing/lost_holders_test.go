package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFileWhoseHoldersAreLostNamesTheCommandsThatEndItsRefusal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		keptID, lostID := c.saveFiles(1)[0], c.assign()
		disks := c.powerOff(servers[2])
		c.expect(http.StatusCreated, http.MethodPut, servers[0], lostID, "lost")
		c.powerOffAll()
		survivor := c.startReady(servers[2].address, disks...)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, survivor, lostID, ""), "smalti admin accept-loss")

		c.acceptLoss(lostID)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, survivor, lostID, ""), "smalti rm")

		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, survivor, lostID, ""), "the file is deleted")
		c.startReady(c.newAddress(), newDisk())
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(time.Second)
		c.waitUntilRepaired()
		c.expectEverywhere(http.StatusNotFound, lostID, "")
		c.expectEverywhere(http.StatusOK, keptID, keptID)
	})
}
