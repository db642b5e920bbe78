package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// loseSealedVolume replaces every server's disk, and declares the loss. It returns a file of the old disks, and those disks.
func (c *cluster) loseSealedVolume() (id string, lostDisks [][]disk) {
	id = c.saveFiles(1)[0]
	c.sealAndCompact(id)
	servers, lostDisks := c.powerOffAll()
	for _, s := range servers {
		c.startReady(s.address, newDisk())
	}
	_, err := protocol.DeclareLoss.Call(c.t.Context(), c.admin, new(protocol.Empty))
	require.NoError(c.t, err)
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

func TestLostVolumeIsDroppedWithItsLastFile(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id, _ := c.loseSealedVolume()
		s := c.listServers()[0]
		knownbug.ExpectFailure(c.t, "A volume whose disks are all lost cannot be removed", func(t require.TestingT) {
			require.True(t, pollUntil(time.Minute, func() bool {
				status, _ := c.send(http.MethodDelete, s.address, id, "")
				return status == http.StatusAccepted
			}), "the delete is accepted")
			require.True(t, c.isDroppedWithin(time.Minute, s, id), "the volume is dropped")
		})
	})
}
