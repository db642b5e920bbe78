package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// tryAcceptLoss calls the waiver for the volume of id.
func (c *cluster) tryAcceptLoss(id string) error {
	_, err := protocol.AcceptLoss.Call(c.t.Context(), c.admin, &protocol.AcceptLossRequest{Volumes: []uint32{c.parseVolume(id)}, IsConfirmed: true})
	return err
}

// acceptLoss declares the absent disks lost, and waives the promises for the volumes of ids.
func (c *cluster) acceptLoss(ids ...string) {
	c.t.Helper()
	c.declareLoss()
	for _, id := range ids {
		require.NoError(c.t, c.tryAcceptLoss(id))
	}
	time.Sleep(time.Second)
}

// requireRefusedEverywhere requires that a lookup of id and its reads get a 503 that names the waiver.
func (c *cluster) requireRefusedEverywhere(id string) {
	c.t.Helper()
	status, reply := c.send(http.MethodGet, c.metadataAddresses[0], "dir/lookup?fileId="+id, "")
	require.Equal(c.t, http.StatusServiceUnavailable, status, reply)
	require.Contains(c.t, reply, "smalti admin accept-loss")
	c.expectEverywhere(http.StatusServiceUnavailable, id, "smalti admin accept-loss")
}

func TestOnlyAWaiverEndsTheRefusalsAfterARebuildWithoutTwoReplicas(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveBatch(2)
		keptID, deletedID := ids[0], ids[1]
		c.sealImmediately(keptID)
		time.Sleep(repairTime)
		disks := c.powerOff(servers[2])
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], deletedID, "")
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.start(servers[2].address, disks...)
		c.recoverMetadata()
		c.requireRefusedEverywhere(deletedID)

		// Neither new copies, a declaration nor a further rebuild replaces the witnesses.
		c.copyToNewServers(deletedID, servers[:2])
		c.declareLoss()
		time.Sleep(repairTime)
		c.requireRefusedEverywhere(deletedID)
		c.recoverAfterPowerLoss()
		c.requireRefusedEverywhere(deletedID)

		c.send(http.MethodDelete, servers[2].address, deletedID, "")
		c.acceptLoss(keptID)
		c.expectEverywhere(http.StatusNotFound, deletedID, "deleted")
		c.expectEverywhere(http.StatusOK, keptID, keptID)
		c.waitUntil("the lost replicas are replaced", func() bool { return len(c.getVolume(keptID).Replicas) == 3 })
	})
}

func (c *cluster) getVolume(id string) *protocol.Volume {
	c.t.Helper()
	listing, err := protocol.ListVolumes.Call(c.t.Context(), c.admin, &protocol.ListVolumesRequest{Volumes: []uint32{c.parseVolume(id)}})
	require.NoError(c.t, err)
	return listing.Volumes[0]
}

func TestDeleteInAnUnconfirmedVolumeTakesEffectThroughEveryNode(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		ids := c.saveBatch(2)
		time.Sleep(time.Second)
		servers, disks := c.powerOffAll()
		c.restartMetadata()
		last, other := c.startReady(servers[2].address, disks[2]...), c.startReady(c.newAddress(), newDisk())
		time.Sleep(2 * time.Second)
		for _, address := range []string{other.address, c.metadataAddresses[0]} {
			status, reply := c.send(http.MethodDelete, address, ids[0], "")
			require.Equal(c.t, http.StatusTemporaryRedirect, status, reply)
		}
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, last, ids[0], ""), "the file is deleted")
		c.powerOff(other)
		c.requireRefusedEverywhere(ids[1])
		c.acceptLoss(ids[1])
		c.expectEverywhere(http.StatusNotFound, ids[0], "deleted")
		c.expectEverywhere(http.StatusOK, ids[1], ids[1])
	})
}

func TestRebuildWithoutOneReplicaRefusesOnlyUncommittedKeys(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		ids := c.assignBatch(2)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], ids[0], "saved")
		time.Sleep(repairTime)
		c.powerOff(servers[0])
		c.recoverAfterPowerLoss()
		c.expectEverywhere(http.StatusOK, ids[0], "saved")
		require.ErrorContains(c.t, c.tryAcceptLoss(ids[1]), "--declare-loss")
		c.declareLoss()
		c.requireRefusedEverywhere(ids[1])
		require.Contains(c.t, c.metadata[0].ListWaitingVolumes()["incomplete"], c.parseVolume(ids[1]))
		c.acceptLoss(ids[1])
		c.waitForOnlyStatus(http.StatusNotFound, ids[1])
	})
}

func TestLoneCopyIsDeniedAfterARestartIfBothOtherReplicasLackIt(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "failed")
		c.restartMetadata()
		c.waitForOnlyStatus(http.StatusNotFound, id)

		// The denials outlast the replicas that gave them.
		time.Sleep(70 * time.Second)
		c.requireSealed(id)
		c.waitForOnlyStatus(http.StatusNotFound, id)
		c.powerOff(servers[0])
		var target *server
		for _, source := range servers {
			target = c.startReady(c.newAddress(), newDisk())
			c.moveReplica(id, source, target)
		}
		require.True(c.t, c.getVolume(id).KeepsUncommitted)
		require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(id, target))
	})
}

func TestEmptyVolumeStaysWhileRemovedServersMayHaveAFileWithoutItsCommit(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		otherID, id := c.saveFiles(1)[0], c.assign()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], otherID, "")
		time.Sleep(10 * time.Second) // The creation of further volumes would sync the commit mark.
		c.loseLastCommands(func() { c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "saved") })
		running := c.listServers()
		c.network.cut(running[0].endpoint, running[1].endpoint) // The repeats of the upload fail.
		time.Sleep(70 * time.Second)
		c.powerOff(running[0])
		c.waitUntilReady(c.start(c.newAddress(), newDisk()), c.start(c.newAddress(), newDisk()))
		time.Sleep(2 * time.Second)
		for _, holder := range servers[:2] {
			require.NoError(c.t, c.drainServer(holder))
		}
		for _, holder := range servers[:2] {
			require.True(c.t, pollUntil(2*time.Minute, func() bool {
				time.Sleep(time.Second)
				_, err := protocol.RemoveServer.Call(c.t.Context(), c.admin, &protocol.RemoveServerRequest{Server: holder.address})
				return err == nil
			}))
		}
		require.False(c.t, c.isDroppedWithin(30*time.Second, servers[2], id))
		c.requireRefusedEverywhere(id)
		c.acceptLoss(id)
		require.True(c.t, c.isDroppedWithin(30*time.Second, servers[2], id))
	})
}

func TestEqualCopiesWithoutProofAreRefusedWhileADrainedReplicaIsSilent(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, disks := c.outvoteSavedContent(servers)
		c.powerOff(servers[1])
		c.wipeMetadataNodes(0, 1, 2)
		c.start(servers[0].address, disks[0]...)
		c.start(servers[2].address, disks[2]...)
		c.recoverMetadata()
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(2 * time.Second)
		require.NoError(c.t, c.drainServer(servers[1]))
		time.Sleep(repairTime)
		c.expectEverywhere(http.StatusServiceUnavailable, id, "smalti admin accept-loss")
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}

func TestUnusedIDIsDeniedOnceAReplacedReplicaReturnsWithoutIt(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		ids := c.assignBatch(2)
		savedID, unusedID := ids[0], ids[1]
		c.expect(http.StatusCreated, http.MethodPut, servers[0], savedID, savedID)
		time.Sleep(repairTime)
		disks := c.powerOff(servers[0])
		c.powerOff(servers[1])
		c.sealImmediately(savedID)
		c.copyToNewServers(savedID, servers[:2])
		c.waitUntil("the moves end", func() bool { return len(c.getVolume(savedID).Replicas) == 3 })
		c.restartMetadata()
		c.waitForOnlyStatus(http.StatusOK, savedID)
		c.requireRefusedEverywhere(unusedID)

		c.startReady(servers[0].address, disks...)
		time.Sleep(repairTime)
		require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(unusedID, servers[2]))
	})
}
