package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// removeSecretOfDrop leaves the entry that a rewrite by release 0.2.0 does.
func (c *cluster) removeSecretOfDrop(device disk, volume uint32) {
	opened, positions, err := catalog.Open(diskguard.New(device, "/data"), "/data")
	require.NoError(c.t, err)
	require.True(c.t, opened.GetVolume(volume).IsDropped())
	opened.PutVolume(&protocol.Volume{Id: volume, Epoch: 1, Replicas: []*protocol.VolumeMember{{}}})
	opened.PutVolume(metadata.EncodeDroppedVolume(volume))
	require.NoError(c.t, opened.SyncNow(func() *history.Position { return positions[0] }))
}

// recoverWithoutDrop rebuilds the metadata from two replicas that missed the drop of the volume of id. It returns the disks of the third.
func (c *cluster) recoverWithoutDrop(servers []*server, hasSecret bool) (id string, witnessDisks []disk) {
	id = c.saveContent(servers[0])
	c.sealAndCompact(id)
	outdated := [][]disk{servers[0].copyDisks(), servers[1].copyDisks()}
	c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
	time.Sleep(5 * time.Second)
	_, disks := c.powerOffAll()
	if !hasSecret {
		c.removeSecretOfDrop(disks[2][0], c.parseVolume(id))
	}
	c.wipeMetadataNodes(0, 1, 2)
	c.restartAll(servers[:2], outdated)
	c.recoverMetadata()
	return id, disks[2]
}

func TestRecoveryWithAReplicaThatSawTheDropEndsTheReadsOfItsVolume(t *testing.T) {
	for hasSecret, expectedStatus := range map[bool]int{true: http.StatusNotFound, false: http.StatusServiceUnavailable} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id, disks := c.recoverWithoutDrop(servers, hasSecret)
			c.recoverWith(servers[2].address, disks)
			require.Equal(c.t, []int{expectedStatus}, c.listStatuses(id, c.listServers()...))

			disks = c.powerOff(c.listServers()[2])
			c.restartAll(c.powerOffAll())
			time.Sleep(5 * time.Second)
			require.Equal(c.t, []int{expectedStatus}, c.listStatuses(id, c.listServers()...))
			if hasSecret {
				return
			}
			c.startReady(servers[2].address, disks...)
			time.Sleep(erasureTime)
			for _, s := range c.listServers()[:2] {
				require.NotEmpty(c.t, listFilesWith(s.mounts[0].Load(), savedContent), "a drop without a secret erases nothing")
			}
			require.NotZero(c.t, c.sumUnknownBytes())
			c.expectEverywhere(http.StatusServiceUnavailable, id, "--declare-loss")
			c.declareLoss()
			c.waitForOnlyStatus(http.StatusNotFound, id)
		})
	}
}

func (c *cluster) sumUnknownBytes() (byteCount uint64) {
	for _, described := range c.getStatus().Servers {
		for _, device := range described.Disks {
			byteCount += device.UnknownBytes
		}
	}
	return byteCount
}
