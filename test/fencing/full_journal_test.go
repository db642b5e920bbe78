package fencing

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartWithJournalSpace restarts the servers with a disk capacity that allows a journal.
func (c *cluster) restartWithJournalSpace(servers []*server) {
	c.extraCapacityBytes = 40 << 20
	for index, s := range servers {
		servers[index] = c.startReady(s.address, c.powerOff(s)...)
	}
	c.saveFiles(1)
}

// saveJournaledFile uploads files until the journals open, and returns the last id and an unused one of its volume.
func (c *cluster) saveJournaledFile(s *server) (savedID, unusedID string) {
	for range 10 {
		ids := c.assignBatch(250)
		for _, id := range ids[1:] {
			c.expect(http.StatusCreated, http.MethodPut, s, id, id)
		}
		if savedID = ids[len(ids)-1]; slices.Equal(listFilesWith(s.copyDisks()[0], savedID), []string{"journal"}) {
			return savedID, ids[0]
		}
	}
	require.FailNow(c.t, "no journal has opened")
	return "", ""
}

// failJournaledUpload leaves a failed upload in the journal of the first server alone, which it cuts off from the others.
// It tries again if the journal happens to sync its logs meanwhile.
func (c *cluster) failJournaledUpload(servers []*server) (savedID, failedID string) {
	for range 3 {
		c.network.restoreLinks()
		savedID, failedID = c.saveJournaledFile(servers[0])
		content := "failed upload " + failedID
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		go c.send(http.MethodPut, servers[0].address, failedID, content)
		time.Sleep(100 * time.Millisecond)
		if slices.Equal(listFilesWith(servers[0].copyDisks()[0], content), []string{"journal"}) {
			break
		}
	}
	return savedID, failedID
}

// fillAfterPowerLoss returns the disk of s without free space. Only its journal has content.
func (c *cluster) fillAfterPowerLoss(s *server, content string) disk {
	device := c.powerOff(s)[0]
	require.Equal(c.t, []string{"journal"}, listFilesWith(device, content))
	device.SetCapacity(0)
	return device
}

func TestFullDiskServesFilesFromItsRetainedJournal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.restartWithJournalSpace(servers)
		outdatedDisk := c.powerOff(servers[2])[0]
		outdatedDisk.SetCapacity(0)
		id, _ := c.saveJournaledFile(servers[0])
		fullDisk := c.fillAfterPowerLoss(servers[0], id)
		c.powerOff(servers[1])
		c.startReady(servers[0].address, fullDisk)
		c.startReady(servers[2].address, outdatedDisk)
		c.expectEverywhere(http.StatusOK, id, id)
		time.Sleep(time.Minute)
		c.expectEverywhere(http.StatusOK, id, id)
		c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
		c.expectEverywhere(http.StatusNotFound, id, "")
	})
}

func TestFailedUploadIsNotServedFromARetainedJournal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.restartWithJournalSpace(servers)
		savedID, id := c.failJournaledUpload(servers)
		fullDisk := c.fillAfterPowerLoss(servers[0], "failed upload "+id)
		c.sendToAny(http.StatusCreated, http.MethodPut, id, "saved upload")
		restarted := c.startReady(servers[0].address, fullDisk)
		c.expectEverywhere(http.StatusOK, id, "saved upload")
		c.powerOff(servers[1])
		c.powerOff(servers[2])
		c.expect(http.StatusServiceUnavailable, http.MethodGet, restarted, id, "")
		c.expectEverywhere(http.StatusOK, savedID, savedID)
	})
}
