package fencing

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (c *cluster) parseVolume(id string) uint32 {
	parsed, err := fileid.Parse(id)
	require.NoError(c.t, err)
	return parsed.Volume
}

func (c *cluster) isDroppedWithin(timeout time.Duration, s *server, id string) bool {
	return pollUntil(timeout, func() bool {
		time.Sleep(time.Second)
		_, reply := c.send(http.MethodGet, s.address, id, "")
		return strings.Contains(reply, "was dropped")
	})
}

func TestEmptyVolumeIsDroppedOnceItsRetiredReplicaIsErased(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		disks := c.powerOff(servers[0])
		_, err := protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: c.parseVolume(id), Immediate: true})
		require.NoError(c.t, err)
		c.moveReplica(id, servers[0], c.startReady(c.newAddress(), newDisk()))
		c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
		require.False(c.t, c.isDroppedWithin(25*time.Second, servers[1], id), "the retired replica may have uncommitted files")
		c.startReady(servers[0].address, disks...)
		require.True(c.t, c.isDroppedWithin(time.Minute, servers[1], id))
	})
}

func TestEmptyVolumeIsDroppedWithoutCallsFromMetadataNodes(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		for _, s := range servers {
			for _, caller := range c.metadataEndpoints {
				c.network.blockCalls(caller, s.endpoint)
			}
		}
		c.sealAndCompact(id)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		require.True(c.t, c.isDroppedWithin(time.Minute, servers[0], id))
	})
}

func TestCorruptCopiesAreRepairedFromARetiredTarget(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		const marker = "this block becomes corrupt"
		id, content := c.assign(), strings.Repeat("content ", 40000)+marker
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, content)
		target := c.startReady(c.newAddress(), newDisk())
		time.Sleep(time.Second) // The target sends a heartbeat.
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: servers[0].address, Target: target.address})
		require.NoError(c.t, err)
		time.Sleep(repairTime)
		disks := c.powerOff(target)
		_, err = protocol.DrainServer.Call(c.t.Context(), c.admin, &protocol.DrainServerRequest{Server: target.address})
		require.NoError(c.t, err)
		c.waitUntil("the move is rolled back", func() bool { return len(c.getStatus().Moves) == 0 })
		for _, s := range servers {
			device := s.mounts[0].Load()
			path := "/data/" + listFilesWith(device, marker)[0]
			stored, err := vfs.ReadFile(device, path)
			require.NoError(c.t, err)
			file, err := device.OpenFile(path, 0)
			require.NoError(c.t, err)
			_, err = file.WriteAt([]byte("X"), int64(bytes.Index(stored, []byte(marker))))
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
		}
		target = c.startReady(target.address, disks...)
		require.True(c.t, pollUntil(3*time.Minute, func() bool { // The scrub finds the corruption.
			time.Sleep(time.Second)
			return c.countCopies(marker) == len(servers)+1
		}))
		require.Zero(c.t, strings.Compare(content, c.expect(http.StatusOK, http.MethodGet, servers[0], id, "")))

		require.NoError(c.t, disks[0].Remove("/data/"+listFilesWith(disks[0], marker)[0]))
		require.False(c.t, pollUntil(12*time.Second, func() bool {
			return target.service.CheckReady(c.t.Context()) != nil
		}), "the removal of a displaced copy has failed its disk")
	})
}
