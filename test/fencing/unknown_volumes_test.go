package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// mayLackVolumes reports whether "smalti ls" and "smalti backup" would count their results as incomplete.
func (c *cluster) mayLackVolumes() bool {
	c.t.Helper()
	listed, err := protocol.ListFiles.Call(c.t.Context(), c.admin, new(protocol.ListFilesRequest))
	require.NoError(c.t, err)
	require.Equal(c.t, listed.MayLackVolumes, c.metadata[0].AwaitsUnknownVolumes())
	return listed.MayLackVolumes
}

func TestRebuildWithEveryDiskLacksNoVolume(t *testing.T) {
	simulate(t, 1, []int{2, 2, 2}, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		for range 2 {
			time.Sleep(repairTime)
			require.Zero(c.t, c.rebuildFromRunningServers().UnknownVolumeCount)
			time.Sleep(repairTime)
			require.False(c.t, c.mayLackVolumes())
		}

		disks := c.powerOff(c.findServer(servers[2].address))
		c.rebuildFromRunningServers()
		time.Sleep(repairTime)
		require.True(c.t, c.mayLackVolumes())
		c.recoverWith(servers[2].address, disks)
		time.Sleep(repairTime)
		require.False(c.t, c.mayLackVolumes())
	})
}

func TestSkippedVolumeIDsAreReleasedAfterASecondRestart(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		disks := c.powerOff(servers[2])
		for range 2 {
			c.restartMetadata()
			time.Sleep(20 * time.Second)
			require.True(c.t, c.mayLackVolumes())
		}
		c.startReady(servers[2].address, disks...)
		time.Sleep(20 * time.Second)
		require.False(c.t, c.mayLackVolumes())
	})
}

func TestSkippedVolumeIDsAreReleasedWhileTheReturnedDiskHasDeletedFiles(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.sendToAny(http.StatusAccepted, http.MethodDelete, c.saveFiles(20)[0], "")
		time.Sleep(time.Minute)
		disks := c.powerOff(servers[2])
		for range 2 {
			c.restartMetadata()
			time.Sleep(time.Minute)
		}
		require.True(c.t, c.mayLackVolumes())
		c.startReady(servers[2].address, disks...)
		time.Sleep(time.Minute)
		require.False(c.t, c.mayLackVolumes())
	})
}
