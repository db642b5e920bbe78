package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (c *cluster) listFilesWithoutHolder() (ids []string) {
	page, err := protocol.ListFiles.Call(c.t.Context(), c.admin, &protocol.ListFilesRequest{OmitsHeldFiles: true})
	require.NoError(c.t, err)
	for _, listed := range page.Volumes {
		for index, key := range listed.Keys {
			ids = append(ids, fileid.ID{Volume: listed.Volume, BaseKey: key, BatchCount: 1, MAC: listed.Macs[index]}.String())
		}
	}
	return ids
}

func TestFailedUploadsThatARebuildLeavesUndecidedAreListedAndNotReportedAsSaved(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		savedID, id := c.saveFiles(1)[0], c.assign()
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.network.cut(servers[1].endpoint, servers[2].endpoint)
		for _, s := range servers[:2] {
			c.expect(http.StatusServiceUnavailable, http.MethodPut, s, id, s.address)
		}
		require.Equal(c.t, []string{id}, c.recoverAfterPowerLoss().UndecidedIds)
		time.Sleep(repairTime)
		require.Equal(c.t, []string{id}, c.listFilesWithoutHolder())
		_, err := protocol.Lookup.Call(c.t.Context(), c.admin, &protocol.LookupRequest{FileId: id})
		require.ErrorContains(c.t, err, "smalti rm")
		_, err = protocol.Lookup.Call(c.t.Context(), c.admin, &protocol.LookupRequest{FileId: savedID})
		require.NoError(c.t, err)
	})
}

func TestFileWhoseHoldersAreLostNamesTheCommandsThatEndItsRefusal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		keptID, lostID := c.saveFiles(1)[0], c.assign()
		disks := c.powerOff(servers[2])
		c.expect(http.StatusCreated, http.MethodPut, servers[0], lostID, "lost")
		c.powerOffAll()
		survivor := c.startReady(servers[2].address, disks...)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, survivor, lostID, ""), "smalti admin accept-loss")

		require.Empty(c.t, c.listFilesWithoutHolder(), "the holders are not declared lost")
		c.acceptLoss(lostID)
		require.Equal(c.t, []string{lostID}, c.listFilesWithoutHolder())
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, survivor, lostID, ""), "smalti rm")

		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, survivor, lostID, ""), "the file is deleted")
		require.Empty(c.t, c.listFilesWithoutHolder())
		c.startReady(c.newAddress(), newDisk())
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(time.Second)
		c.waitUntilRepaired()
		c.expectEverywhere(http.StatusNotFound, lostID, "")
		c.expectEverywhere(http.StatusOK, keptID, keptID)
	})
}

// The held bit of servers[1] proves nothing, since its catalog lacks its last registration. So the absent disk is the only holder.
func TestRefusalOfAFileWhoseHoldersAreLostNamesTheSalvageOfUnprovenCopies(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "failed content")
		failedDisks := c.powerOff(servers[0])
		c.sleepPastTick() // The next tick syncs the commit mark.
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved content")
		unmarkedDisks := c.powerOff(servers[1])
		c.startReady(servers[1].address, copyDisks(unmarkedDisks...)...)
		time.Sleep(time.Second)
		c.powerOffAll()
		c.wipeMetadataNodes(1, 2)
		c.restartAll(servers[:2], [][]disk{failedDisks, unmarkedDisks})
		c.recoverMetadata()
		c.acceptLoss(id)
		time.Sleep(repairTime)

		require.Equal(c.t, 1, c.countCopies("saved content"))
		require.Equal(c.t, []string{id}, c.listFilesWithoutHolder())
		c.expectEverywhere(http.StatusServiceUnavailable, id, "a remaining replica may have an unproven copy, which smalti salvage exports")
	})
}
