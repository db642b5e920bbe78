package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestUploadThatASealRefusedIsDeniedAfterAMetadataRestart(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		savedID, id := c.saveFiles(1)[0], c.assign()
		disks := c.powerOff(servers[2])
		c.cutFromMetadata(servers[:2]...) // The replicas store the upload, since they miss the seal.
		c.sealImmediately(id)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "refused upload")
		require.Equal(c.t, 2, c.countCopies("refused upload"))
		c.network.restoreLinks()
		// After its restart, the third replica cannot show that it has not acknowledged the upload.
		c.startReady(servers[2].address, disks...)
		c.waitForOnlyStatus(http.StatusNotFound, id)

		c.restartMetadata()
		time.Sleep(10 * time.Second)
		c.expectKnown503("An id that was never saved can get 503 until it is deleted", http.StatusNotFound, id)
		c.expectEverywhere(http.StatusOK, savedID, savedID)
		c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
		c.expectEverywhere(http.StatusNotFound, id, "deleted")
	})
}

func TestFileOfAnEarlyVolumeIsServedWithOneHolderDown(t *testing.T) {
	simulateEarlyFormats(t, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		staleDisks := c.powerOff(servers[0])
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
		// The power loss precedes the sync of the commit marks.
		firstDisks, secondDisks := c.powerOff(servers[1]), c.powerOff(servers[2])
		c.waitUntilReady(c.start(servers[0].address, staleDisks...), c.start(servers[1].address, firstDisks...))
		time.Sleep(repairTime)
		c.expectKnown503("A file in a volume of 0.1.0 or 0.2.0 can get 503 with one server down", http.StatusOK, id)
		c.startReady(servers[2].address, secondDisks...)
		time.Sleep(repairTime)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}

// sealAllVolumes requires a cluster of three servers. It waits for new volumes, whose ids exceed lastVolume.
func (c *cluster) sealAllVolumes() (lastVolume uint32) {
	listing, err := protocol.ListVolumes.Call(c.t.Context(), c.admin, &protocol.ListVolumesRequest{Server: c.getServerID(c.listServers()[0])})
	require.NoError(c.t, err)
	require.NotEmpty(c.t, listing.Volumes)
	for _, volume := range listing.Volumes {
		lastVolume = max(lastVolume, volume.Id)
		_, err = protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: volume.Id, Immediate: true})
		require.NoError(c.t, err)
	}
	time.Sleep(5 * time.Second)
	return lastVolume
}

func TestNewVolumeGetsNoReplicaOnAFencedDisk(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		fencedID := c.getServerID(servers[2])
		disks := c.powerOff(servers[2])
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadata()
		c.startFenced(protocol.MissedRebuild, servers[2].address, disks...)
		lastVolume := c.sealAllVolumes()
		id := c.assign()
		require.Greater(c.t, c.parseVolume(id), lastVolume)
		var serverIDs []uint32
		for _, replica := range c.getVolume(id).Replicas {
			serverIDs = append(serverIDs, replica.Server)
		}
		knownbug.ExpectFailure(c.t, "A new volume can get a replica on a fenced disk", `should not contain`, func(t require.TestingT) {
			require.NotContains(t, serverIDs, fencedID)
		})
	})
}
