package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/catalog"
	"github.com/mosaic-lens/smalti/internal/diskguard"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRestartedReplicaDropsItsMarksAfterTheSeal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(repairTime)
		restarted := c.startReady(servers[0].address, c.powerOff(servers[0])...)
		c.sealAndCompact(id)
		listMarkedVolumes := func(s *server) []uint32 {
			opened, _, err := catalog.Open(diskguard.New(c.powerOff(s)[0], "/data"), "/data")
			require.NoError(c.t, err)
			return opened.ListMarkedVolumes()
		}
		require.Empty(c.t, listMarkedVolumes(servers[1]))
		volumes := listMarkedVolumes(restarted)
		knownbug.ExpectFailure(c.t, "A restarted server keeps the commit marks of its unsealed volumes", func(t require.TestingT) {
			require.Empty(t, volumes)
		})
	})
}
