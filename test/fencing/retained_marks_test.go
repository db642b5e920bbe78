package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRestartedReplicaDropsItsMarksAfterTheSeal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(repairTime)
		restarted := c.startReady(servers[0].address, c.powerOff(servers[0])...)
		c.sealAndCompact(id)
		require.Empty(c.t, c.powerOffAndListMarkedVolumes(servers[1]))
		volumes := c.powerOffAndListMarkedVolumes(restarted)
		knownbug.ExpectFailure(c.t, "A server that crashes keeps the commit marks of its unsealed volumes", `but was \[\d+\]`, func(t require.TestingT) {
			require.Empty(t, volumes)
		})
	})
}

func (c *cluster) shutDown(s *server) []disk {
	s.stop()
	return c.powerOff(s)
}

func TestReplicaDropsItsMarksAfterCleanRestartsUnlessItsDiskWasRestored(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		restarted := servers[0]
		for range 2 {
			restarted = c.startReady(restarted.address, c.shutDown(restarted)...)
		}
		disks := c.shutDown(servers[1])
		backup := copyDisks(disks...)
		c.shutDown(c.startReady(servers[1].address, disks...))
		restored := c.startReady(servers[1].address, backup...)
		c.sealAndCompact(id)
		require.Empty(c.t, c.powerOffAndListMarkedVolumes(restarted))
		require.NotEmpty(c.t, c.powerOffAndListMarkedVolumes(restored))
	})
}

func TestPeerOfARestartedCoordinatorDropsItsMarksAfterTheSeal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.assign()
		time.Sleep(time.Second)
		restarted := c.startReady(servers[0].address, c.powerOff(servers[0])...)
		time.Sleep(time.Second)
		c.expect(http.StatusCreated, http.MethodPut, restarted, id, "saved")
		c.sealAndCompact(id)
		require.Empty(c.t, c.powerOffAndListMarkedVolumes(servers[1]))
	})
}

func (c *cluster) powerOffAndListMarkedVolumes(s *server) []uint32 {
	opened, _, err := catalog.Open(diskguard.New(c.powerOff(s)[0], "/data"), "/data")
	require.NoError(c.t, err)
	return opened.ListMarkedVolumes()
}
