package fencing

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func TestRebuiltEmptyVolumeIsDroppedOnceItsRetiredReplicaIsErased(t *testing.T) {
	for _, isFormerHolderPresent := range []bool{true, false} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id := c.saveFiles(1)[0]
			disks := c.powerOff(servers[0])
			c.sealImmediately(id)
			c.moveReplica(id, servers[0], c.startReady(c.newAddress(), newDisk()))
			returned := c.startReady(servers[0].address, disks...)
			time.Sleep(repairTime)
			if !isFormerHolderPresent {
				c.powerOff(returned)
			}
			c.recoverAfterPowerLoss()
			c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
			_, err := protocol.Pause.Call(c.t.Context(), c.admin, &protocol.PauseRequest{Compaction: new(bool)}) // A recovery pauses the drops.
			require.NoError(c.t, err)
			if !isFormerHolderPresent {
				require.False(c.t, c.isDroppedWithin(time.Minute, servers[1], id), "the absent disk may have a saved file")
				c.acceptLoss(id)
			}
			require.True(c.t, c.isDroppedWithin(time.Minute, servers[1], id))
		})
	}
}

// flipByte inverts the byte of a .data file that is at offset from the start of text.
func (c *cluster) flipByte(device disk, text string, offset int) {
	path := "/data/" + c.findDataFile(device, text)
	stored, err := vfs.ReadFile(device, path)
	require.NoError(c.t, err)
	file, err := device.OpenFile(path, 0)
	require.NoError(c.t, err)
	offset += bytes.Index(stored, []byte(text))
	_, err = file.WriteAt([]byte{^stored[offset]}, int64(offset))
	require.NoError(c.t, errors.Join(err, file.Sync(), file.Close()))
}

func TestRetiredTargetSuppliesAFileThatNoReplicaIdentifies(t *testing.T) {
	for name, test := range map[string]struct {
		format        version.Cluster
		corruptOffset int
		isRead        bool
	}{
		"corrupt content":                  {version.MaxCluster, 0, true},
		"unnoticed corrupt record headers": {version.MaxCluster, -20, false},
		"corrupt record headers":           {version.MaxCluster, -20, true},
		"volume of release 0.1.0":          {version.Cluster1, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateVolumeFormat(t, test.format, func(c *cluster, servers []*server) {
				const marker = "start of the content"
				id, content := c.assign(), marker+strings.Repeat("content ", 40000)
				c.expect(http.StatusCreated, http.MethodPut, servers[0], id, content)
				address, disks := c.rollBackMove(servers, id, marker)
				for _, s := range servers {
					c.flipByte(s.mounts[0].Load(), marker, test.corruptOffset)
				}
				if test.isRead {
					c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
				}
				target := c.startReady(address, disks...)
				if !test.isRead {
					c.waitUntilStoreIsErased(disks[0], marker) // The copy is fetched without a read.
				}
				isRepaired := pollUntil(90*time.Second, func() bool {
					time.Sleep(5 * time.Second)
					_, reply := c.send(http.MethodGet, servers[0].address, id, "")
					return reply == content
				})
				require.True(c.t, isRepaired)
				c.waitUntilStoreIsErased(disks[0], marker)
				keptNames := listFilesWith(disks[0], marker)
				require.Len(c.t, keptNames, 1)
				require.Regexp(c.t, "^displaced-", keptNames[0])
				c.powerOff(target)
				c.expectEverywhere(http.StatusOK, id, content)
			})
		})
	}
}

// rollBackMove returns the address and disks of a stopped target that has copied the volume of id.
func (c *cluster) rollBackMove(servers []*server, id, marker string) (string, []disk) {
	target := c.startReady(c.newAddress(), newDisk())
	time.Sleep(time.Second) // The target sends a heartbeat.
	_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: servers[0].address, Target: target.address})
	require.NoError(c.t, err)
	time.Sleep(repairTime)
	require.Equal(c.t, len(servers)+1, c.countCopies(marker))
	disks := c.powerOff(target)
	_, err = protocol.DrainServer.Call(c.t.Context(), c.admin, &protocol.DrainServerRequest{Server: target.address})
	require.NoError(c.t, err)
	c.waitUntil("the move is rolled back", func() bool { return len(c.getStatus().Moves) == 0 })
	return target.address, disks
}

func (c *cluster) waitUntilStoreIsErased(device disk, marker string) {
	c.waitUntil("the retired store is erased", func() bool {
		return !slices.ContainsFunc(listFilesWith(device, marker), func(name string) bool { return strings.HasSuffix(name, ".data") })
	})
}
