package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loseSealedVolume replaces every server's disk. It returns a file of the old disks, and those disks.
func (c *cluster) loseSealedVolume() (id string, lostDisks [][]disk) {
	id = c.saveFiles(1)[0]
	c.sealAndCompact(id)
	servers, lostDisks := c.powerOffAll()
	for _, s := range servers {
		c.startReady(s.address, newDisk())
	}
	time.Sleep(repairTime)
	return id, lostDisks
}

func TestErrorOfALostVolumeNamesItsDisksUntilOneReturns(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id, lostDisks := c.loseSealedVolume()
		for _, method := range []string{http.MethodGet, http.MethodDelete} {
			reply := c.expect(http.StatusServiceUnavailable, method, c.listServers()[0], id, "")
			require.Contains(c.t, reply, "the disks of all replicas of volume")
			require.NotContains(c.t, reply, "majority")
		}
		require.Equal(c.t, id, c.expect(http.StatusOK, http.MethodGet, c.startReady(c.newAddress(), lostDisks[0]...), id, ""))
	})
}

func TestLostVolumeIsDroppedByItsWaiver(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id, _ := c.loseSealedVolume()
		require.ErrorContains(c.t, c.tryAcceptLoss(id), "--declare-loss")
		c.declareLoss()
		c.requireRefusedEverywhere(id)
		require.Contains(c.t, c.metadata[0].ListWaitingVolumes()["lost"], c.parseVolume(id))
		require.NoError(c.t, c.tryAcceptLoss(id))
		require.NoError(c.t, c.tryAcceptLoss(id), "a repeated waiver")
		c.expectEverywhere(http.StatusNotFound, id, "was dropped")
		c.expect(http.StatusAccepted, http.MethodDelete, c.listServers()[0], id, "")
		c.waitUntil("the file is no longer counted", func() bool { return c.getStatus().LiveFileCount == 0 })
	})
}
