package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
)

// replaceTwoStoppedVoters removes the first two servers from the volume of savedID while they are off, and restarts the metadata nodes.
func (c *cluster) replaceTwoStoppedVoters(servers []*server, savedID string) [][]disk {
	disks := [][]disk{c.powerOff(servers[0]), c.powerOff(servers[1])}
	c.network.restoreLinks()
	c.sealImmediately(savedID)
	c.copyToNewServers(savedID, servers[:2])
	c.waitUntil("the moves end", func() bool { return len(c.getVolume(savedID).Replicas) == 3 })
	c.restartMetadata()
	c.waitForOnlyStatus(http.StatusOK, savedID)
	return disks
}

func TestRemovedVotersWithUncommittedCopiesDenyOtherKeys(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		ids := c.assignBatch(4)
		savedID, unusedID, singleCopyID, twoCopiesID := ids[0], ids[1], ids[2], ids[3]
		c.expect(http.StatusCreated, http.MethodPut, servers[0], savedID, savedID)
		time.Sleep(repairTime)
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		c.network.cut(servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], singleCopyID, "failed")
		for _, s := range servers[:2] {
			c.expect(http.StatusServiceUnavailable, http.MethodPut, s, twoCopiesID, "undecided")
		}
		disks := c.replaceTwoStoppedVoters(servers, savedID)
		c.requireRefusedEverywhere(unusedID)

		first := c.startReady(servers[0].address, disks[0]...)
		time.Sleep(repairTime)
		require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(unusedID, servers[2]))
		require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(singleCopyID, servers[2])) // The silent voter may have the second copy.

		second := c.startReady(servers[1].address, disks[1]...)
		time.Sleep(repairTime)
		c.powerOff(first) // The reports are in the log.
		c.powerOff(second)
		c.restartMetadata()
		c.waitForOnlyStatus(http.StatusOK, savedID)
		require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(unusedID, servers[2]))
		require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(singleCopyID, servers[2]))
		c.requireRefusedEverywhere(twoCopiesID)
	})
}

// newCluster3Bootstrap returns a bootstrap function whose cluster starts at cluster version 3.
func newCluster3Bootstrap(t *testing.T) func(metaserver.Config) error {
	return newVersionBootstrap(t, version.Cluster3)
}

// newVersionBootstrap needs a clusterVersion of at least 3.
func newVersionBootstrap(t *testing.T, clusterVersion version.Cluster) func(metaserver.Config) error {
	return func(config metaserver.Config) error {
		state := metadatatest.New(t)
		for next := version.Cluster3; next <= clusterVersion; next++ {
			require.Nil(t, state.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(next)}))
		}
		return replog.Bootstrap(replog.Config{
			ClusterID: clusterID, FS: config.FileSystem, Directory: config.Directory, Addresses: config.Addresses, NodeIndex: config.NodeIndex,
			InitialState: replog.SeedHistory(state.CaptureChanges(), 0),
		})
	}
}

func TestVotersRemovedBeforeTheFinalizeDenyKeysAfterIt(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, newCluster3Bootstrap(t), func(c *cluster, servers []*server) {
		c.saveFiles(1)
		ids := c.assignBatch(2)
		savedID, unusedID := ids[0], ids[1]
		c.expect(http.StatusCreated, http.MethodPut, servers[0], savedID, savedID)
		time.Sleep(repairTime)
		for index, disks := range c.replaceTwoStoppedVoters(servers, savedID) {
			c.startReady(servers[index].address, disks...)
		}
		c.waitUntil("the removed voters free their space", func() bool { return c.countCopies(savedID) == 3 })
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[2], unusedID, ""), "smalti admin finalize")
		c.finalizeMigration()
		time.Sleep(time.Minute)
		require.Equal(c.t, []int{http.StatusNotFound}, c.listStatuses(unusedID, servers[2]))
	})
}
