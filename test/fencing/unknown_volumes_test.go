package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// mayLackVolumes reports whether "smalti ls" and "smalti backup" would count their results as incomplete.
func (c *cluster) mayLackVolumes() bool {
	c.t.Helper()
	listed, err := protocol.ListFiles.Call(c.t.Context(), c.admin, new(protocol.ListFilesRequest))
	require.NoError(c.t, err)
	require.Equal(c.t, listed.MayLackVolumes, c.metadata[0].AwaitsUnknownVolumes())
	return listed.MayLackVolumes
}

// The disks equal those of TestRebuildDeniesNoFileOfServersThatNoSourceKnows.
func TestRebuildWithEveryDiskLacksNoVolume(t *testing.T) {
	simulate(t, 1, []int{2, 2, 2}, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(repairTime)
		c.rebuildFromRunningServers()
		time.Sleep(repairTime)
		mayLackVolumes := c.mayLackVolumes()
		knownbug.ExpectFailure(c.t, "Every rebuild keeps unknown volume ids", "Should be false", func(t require.TestingT) {
			require.False(t, mayLackVolumes)
		})
		c.declareLoss()
		require.False(c.t, c.mayLackVolumes())
		c.expectEverywhere(http.StatusOK, id, "")
	})
}

func TestRebuildDeniesNoFileOfServersThatNoSourceKnows(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.sealImmediately(c.saveFiles(1)[0])
		time.Sleep(repairTime)
		outdatedServers, outdatedDisks := c.replaceAllServers()
		id := c.saveFiles(1)[0]
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(outdatedServers, outdatedDisks)
		for range 2 {
			plan := c.recoverMetadataWith(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()[:3]})
			require.Empty(c.t, plan.AbsentServers)
			time.Sleep(repairTime)
			require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, c.listServers()...))
			require.True(c.t, c.mayLackVolumes())
			c.wipeMetadataNodes(0, 1, 2)
		}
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

func TestSkippedVolumeIDsAwaitNoDiskThatWasRemovedBeforeTheRestart(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		time.Sleep(repairTime)
		removed := c.startReady(c.newAddress(), newDisk())
		require.NoError(c.t, c.drainServer(removed))
		time.Sleep(3 * time.Minute)
		c.powerOff(removed)
		c.waitUntil("the server is removed", func() bool {
			_, err := protocol.RemoveServer.Call(c.t.Context(), c.admin, &protocol.RemoveServerRequest{Server: removed.address})
			return err == nil
		})
		disks := c.powerOff(servers[2])
		for range 2 {
			c.restartMetadata()
			time.Sleep(20 * time.Second)
		}
		c.startReady(servers[2].address, disks...)
		time.Sleep(20 * time.Second)
		mayLackVolumes := c.mayLackVolumes()
		knownbug.ExpectFailure(c.t, "Skipped volume ids can wait for a disk that was removed earlier", "Should be false", func(t require.TestingT) {
			require.False(t, mayLackVolumes)
		})

		request := new(protocol.ConfirmWipedRequest)
		for _, removedDisk := range c.metadata[0].GetClusterStatus().Reclaim.RemovedDisks {
			request.Disks = append(request.Disks, removedDisk.Id)
		}
		_, err := protocol.ConfirmWiped.Call(c.t.Context(), c.admin, request)
		require.NoError(c.t, err)
		time.Sleep(20 * time.Second)
		require.False(c.t, c.mayLackVolumes())
	})
}
