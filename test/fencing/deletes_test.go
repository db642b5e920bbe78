package fencing

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecoveryUndoesNoAcknowledgedDelete(t *testing.T) {
	for absentIndex := range 3 {
		t.Run(fmt.Sprint("without server ", absentIndex), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				ids := c.saveFiles(10)
				for _, id := range ids[1:] {
					c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
				}
				servers, disks := c.powerOffAll()
				c.wipeMetadataNodes(0, 1, 2)
				c.restartAll(slices.Delete(servers, absentIndex, absentIndex+1), slices.Delete(disks, absentIndex, absentIndex+1))
				c.recoverMetadata()
				for _, id := range ids[1:] {
					c.expectEverywhere(http.StatusNotFound, id, "deleted")
				}
			})
		})
	}
}

func TestDeleteNeedsTwoReplicasAndDoesNotWaitForTheThird(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(2)
		c.network.cut(servers[0].endpoint, servers[1].endpoint)
		startTime := time.Now()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[0], "")
		require.Less(c.t, time.Since(startTime), 200*time.Millisecond)

		disks := c.powerOff(servers[2])
		for range 2 { // The second attempt finds the tombstone committed.
			require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], ids[1], ""), "repeat the delete")
		}
		c.expect(http.StatusNotFound, http.MethodGet, servers[0], ids[1], "")
		c.startReady(servers[2].address, disks...)
		time.Sleep(time.Second)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[1], "")
	})
}

func TestDeletesAreDurableOnDisksWithoutAFreeByte(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		var unusedIDs []string // Their deletes use up the reserve of the catalogs.
		for range 10 {
			unusedIDs = append(unusedIDs, c.assignBatch(250)...)
		}
		tinyID := c.assign()
		c.expect(http.StatusCreated, http.MethodPut, servers[0], tinyID, "x")
		ids := append(c.saveFiles(150), tinyID, c.assign())
		for _, s := range servers {
			s.mounts[0].Load().SetCapacity(1)
		}
		for _, id := range append(unusedIDs, ids...) {
			c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		}
		servers, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		for index, s := range servers {
			disks[index][0].SetCapacity(1 << 40)
			c.start(s.address, disks[index]...)
		}
		c.recoverMetadata()
		for _, id := range ids {
			c.expectEverywhere(http.StatusNotFound, id, "")
		}
	})
}

func TestFileWhoseHoldersAreLostCanBeDeleted(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		ids := c.assignBatch(2)
		id, intactID := ids[0], ids[1]
		c.expect(http.StatusCreated, http.MethodPut, servers[0], intactID, "intact")
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
		for _, s := range servers[1:] {
			c.powerOff(s)
		}
		for _, s := range servers[1:] {
			c.startReady(s.address, newDisk())
		}
		time.Sleep(repairTime)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
		// The new disks have targets, whose moves end only after the delete of id.
		// One voter has recorded the moves, so the deletes take effect and are not acknowledged yet.
		for _, s := range c.listServers() {
			c.expect(http.StatusServiceUnavailable, http.MethodDelete, s, intactID, "")
			c.expect(http.StatusNotFound, http.MethodGet, s, intactID, "")
		}
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, "")
		c.expect(http.StatusNotFound, http.MethodGet, servers[0], id, "")
		time.Sleep(time.Minute) // A move ends after the seal, which waits until the assigned ids have expired.
		require.Empty(c.t, c.getStatus().Moves)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], intactID, "")
	})
}

func TestDropDoesNotAcknowledgeADeleteThatOneReplicaHas(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealAndCompact(id)
		disks := c.powerOff(servers[1])
		c.powerOff(servers[2])
		for range 8 {
			c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, "")
			time.Sleep(250 * time.Millisecond)
		}
		c.startReady(servers[1].address, disks...)
		c.waitUntil("the volume is dropped", func() bool {
			_, reply := c.send(http.MethodGet, servers[0].address, id, "")
			return strings.Contains(reply, "was dropped")
		})
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
	})
}
