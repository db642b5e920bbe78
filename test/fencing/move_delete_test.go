package fencing

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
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

// The source's disk could return, and confirm the volume together with the absent replica. Neither knows of the move.
func TestTargetAtTheAddressOfItsSourceAcknowledgesNoDelete(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		disks := c.powerOff(servers[2])
		target := c.replaceDisk(servers[0])
		for _, s := range []*server{target, servers[1]} {
			require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, s, id, ""), "repeat the delete")
		}
		c.startReady(servers[2].address, disks...)
		time.Sleep(2 * time.Second)
		for _, s := range c.listServers() {
			c.expect(http.StatusAccepted, http.MethodDelete, s, id, "")
		}
	})
}

// replaceDisk restarts s with an empty disk, and returns once that has the targets of moves.
func (c *cluster) replaceDisk(s *server) *server {
	c.powerOff(s)
	s = c.startReady(s.address, newDisk())
	c.waitUntil("the moves have started", func() bool { return len(c.getStatus().Moves) > 0 })
	time.Sleep(2 * time.Second)
	return s
}

func TestTargetOfAMoveAcknowledgesNoRecordedDelete(t *testing.T) {
	for _, sharesAddress := range []bool{false, true} {
		t.Run(fmt.Sprintf("sharesAddress=%t", sharesAddress), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.startMigration()
				var disks []disk
				if sharesAddress {
					disks = c.powerOff(servers[2]) // Before it can learn of the move.
					c.replaceDisk(servers[0])
				} else {
					target := c.startReady(c.newAddress(), newDisk())
					time.Sleep(time.Second)
					move := &protocol.MoveReplicaRequest{Volume: c.getFirstPart(), Source: servers[0].address, Target: target.address}
					_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, move)
					require.NoError(c.t, err)
					time.Sleep(2 * time.Second)
					c.powerOff(servers[1])
					disks = c.powerOff(servers[2])
				}
				record := &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: sourceWithPart, NeedleKey: 2}
				_, err := protocol.ChangeImport.Call(c.t.Context(), c.admin, record)
				require.ErrorContains(c.t, err, "fewer than two replicas")
				c.startReady(servers[2].address, disks...)
				time.Sleep(2 * time.Second)
				_, err = protocol.ChangeImport.Call(c.t.Context(), c.admin, record)
				require.NoError(c.t, err)
			})
		})
	}
}

func TestTargetThatTheCoordinatorDoesNotKnowAcknowledgesNoDelete(t *testing.T) {
	for seed := range uint64(4) {
		simulate(t, seed, threeServers, func(c *cluster, servers []*server) {
			id := c.saveFiles(1)[0]
			c.powerOff(servers[0])
			c.powerOff(servers[2])
			time.Sleep(time.Duration(seed) * 130 * time.Millisecond)
			c.start(servers[0].address, newDisk())
			for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
				c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[1], id, "")
			}
			require.NotZero(c.t, c.getStatus().MoveCount)
		})
	}
}

// A move can start after a metadata node has chosen the servers to call.
func TestTargetRefusesToPersistAnImportForItsSource(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.startMigration()
		target := c.replaceDisk(servers[0])
		pool := rpc.NewPool(rpc.Dialer{Connect: servers[1].connect})
		defer pool.Close()
		const otherDisk = 1
		_, err := protocol.PersistImport.Call(c.t.Context(), pool.Client(target.address), &protocol.PersistImportRequest{Part: c.getFirstPart(), ExpectedDisk: otherDisk})
		require.ErrorContains(c.t, err, "is the target of a move")
	})
}

func (c *cluster) getFirstPart() uint32 {
	listed, err := protocol.ListImports.Call(c.t.Context(), c.admin, new(protocol.ListImportsRequest))
	require.NoError(c.t, err)
	return listed.Imports[0].Parts[0]
}
