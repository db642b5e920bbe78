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
	"github.com/mosaic-lens/smalti/test/knownbug"
)

const anonymousDropIssue = "A rebuild that sees only replicas which missed the deletes of a volume can serve its files again"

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

func TestReturningReplicaEndsTheReadsOfAVolumeThatItSawDropped(t *testing.T) {
	for hasSecret, expectedStatus := range map[bool]int{true: http.StatusNotFound, false: http.StatusServiceUnavailable} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id, disks := c.recoverWithoutDrop(servers, hasSecret)
			c.startReady(servers[2].address, disks...)
			time.Sleep(5 * time.Second)
			c.expectEverywhere(expectedStatus, id, "")

			c.restartAll(c.powerOffAll())
			time.Sleep(5 * time.Second)
			c.expectEverywhere(expectedStatus, id, "")

			c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
			c.expectEverywhere(http.StatusNotFound, id, "")
		})
	}
}

func TestFilesOfADropWithoutASecretAreKeptUntilItsReplicaIsMoved(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, disks := c.recoverWithoutDrop(servers, false)
		witness := c.startReady(servers[2].address, disks...)
		time.Sleep(repairTime)
		c.expectEverywhere(http.StatusServiceUnavailable, id, "smalti admin move")
		c.moveReplica(id, witness, c.startReady(c.newAddress(), newDisk()))
		require.Equal(c.t, savedContent, c.expect(http.StatusOK, http.MethodGet, servers[0], id, ""))
	})
}

func TestDropWithoutASecretOutlastsARestartWhileItsReplicaIsDown(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, disks := c.recoverWithoutDrop(servers, false)
		witness := c.startReady(servers[2].address, disks...)
		time.Sleep(5 * time.Second)
		c.powerOff(witness)
		c.restartAll(c.powerOffAll())
		time.Sleep(5 * time.Second)
		status, _ := c.send(http.MethodGet, servers[0].address, id, "")
		knownbug.ExpectFailure(c.t, anonymousDropIssue, func(t require.TestingT) {
			require.NotEqual(t, http.StatusOK, status)
		})
	})
}

func (c *cluster) sumUnknownBytes() (byteCount uint64) {
	for _, described := range c.getStatus().Servers {
		for _, device := range described.Disks {
			byteCount += device.UnknownBytes
		}
	}
	return byteCount
}

func TestStatusReportsADropWithoutASecretWhileItsFilesGet503(t *testing.T) {
	for _, isMoved := range []bool{true, false} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id, disks := c.recoverWithoutDrop(servers, false)
			witness := c.startReady(servers[2].address, disks...)
			time.Sleep(5 * time.Second)
			require.NotZero(c.t, c.sumUnknownBytes())
			if isMoved {
				c.moveReplica(id, witness, c.startReady(c.newAddress(), newDisk()))
			} else {
				c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
				time.Sleep(5 * time.Second)
			}
			require.Zero(c.t, c.sumUnknownBytes())
		})
	}
}

func TestFilesThatAMoveKeptAfterADropWithoutASecretOutlastAnotherRecovery(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, disks := c.recoverWithoutDrop(servers, false)
		c.moveReplica(id, c.startReady(servers[2].address, disks...), c.startReady(c.newAddress(), newDisk()))
		c.expect(http.StatusOK, http.MethodGet, servers[0], id, "")
		c.recoverAfterPowerLoss()
		status, _ := c.send(http.MethodGet, servers[0].address, id, "")
		knownbug.ExpectFailure(c.t, anonymousDropIssue, func(t require.TestingT) { require.Equal(t, http.StatusOK, status) })

		for _, s := range c.listServers() {
			if s.address == servers[2].address {
				c.powerOff(s)
			}
		}
		c.recoverAfterPowerLoss()
		c.expect(http.StatusOK, http.MethodGet, servers[0], id, "")
	})
}
