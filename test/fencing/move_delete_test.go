package fencing

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

// The two absent replicas could confirm the volume after a restore of the metadata.
func TestTargetOfAMoveAcknowledgesNoDelete(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		source, target := servers[0], c.startReady(c.newAddress(), newDisk())
		time.Sleep(time.Second)
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: source.address, Target: target.address})
		require.NoError(c.t, err)
		time.Sleep(2 * time.Second)
		c.powerOff(servers[1])
		disks := c.powerOff(servers[2])
		for _, s := range []*server{source, target} {
			require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, s, id, ""), "repeat the delete")
		}
		c.startReady(servers[2].address, disks...)
		time.Sleep(2 * time.Second)
		for _, s := range c.listServers() {
			c.expect(http.StatusAccepted, http.MethodDelete, s, id, "")
		}
	})
}

func TestVolumeInAMoveIsServedAfterAPowerLossWithoutAnyOneServer(t *testing.T) {
	for absentIndex := range 4 {
		simulate(t, 1, threeServers, func(c *cluster, originals []*server) {
			id := c.saveFiles(1)[0]
			target := c.startReady(c.newAddress(), newDisk())
			time.Sleep(time.Second)
			_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: originals[0].address, Target: target.address})
			require.NoError(c.t, err)
			time.Sleep(2 * time.Second)
			servers, disks := c.powerOffAll()
			c.restartMetadata()
			for index, s := range servers {
				if index != absentIndex {
					c.startReady(s.address, disks[index]...)
				}
			}
			c.waitForOnlyStatus(http.StatusOK, id)
			for _, s := range c.listServers() {
				c.expect(http.StatusAccepted, http.MethodDelete, s, id, "")
			}
		})
	}
}

func TestTargetOfAMovePermitsNoDrop(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealAndCompact(id)
		source, target := servers[0], c.startReady(c.newAddress(), newDisk())
		target.mounts[0].Load().SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationWrite && strings.HasSuffix(name, ".data") {
				return syscall.ENOMEM // The move does not end.
			}
			return nil
		})
		time.Sleep(time.Second)
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: source.address, Target: target.address})
		require.NoError(c.t, err)
		time.Sleep(2 * time.Second)
		c.powerOff(servers[1])
		disks := c.powerOff(servers[2])
		for range 12 {
			c.expect(http.StatusServiceUnavailable, http.MethodDelete, source, id, "")
			time.Sleep(500 * time.Millisecond)
		}
		c.startReady(servers[2].address, disks...)
		c.waitUntil("the volume is dropped", func() bool {
			_, reply := c.send(http.MethodGet, source.address, id, "")
			return strings.Contains(reply, "was dropped")
		})
	})
}
