package fencing

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// listServersByReplicaID returns the servers of the volume of id, which must all be running.
func (c *cluster) listServersByReplicaID(id string) (servers []*server) {
	states, err := protocol.GetFileStates.Call(c.t.Context(), c.admin, &protocol.GetFileStatesRequest{Volume: c.parseVolume(id)})
	require.NoError(c.t, err)
	running := c.listServers()
	for _, member := range states.Volume.Replicas {
		servers = append(servers, running[slices.IndexFunc(running, func(s *server) bool { return s.address == member.Location.Address })])
	}
	return servers
}

func (c *cluster) startWithMovedDisks(address string, disks ...disk) *server {
	time.Sleep(5 * time.Second)   // A disk changes servers once its previous one is unreachable.
	defer time.Sleep(time.Second) // A server is ready with its first disk.
	return c.startReady(address, disks...)
}

// simulateEachClusterVersion runs test with an assigned id, and with servers in the order of their replicas of its volume.
func simulateEachClusterVersion(t *testing.T, test func(c *cluster, servers []*server, id string)) {
	for _, format := range []version.Cluster{version.Cluster1, version.Cluster2, version.MaxCluster} {
		t.Run(fmt.Sprint("cluster version ", format), func(t *testing.T) {
			simulateVolumeFormat(t, format, func(c *cluster, _ []*server) {
				c.saveFiles(1)
				id := c.assign()
				test(c, c.listServersByReplicaID(id), id)
			})
		})
	}
}

// waitForMarksOfEarlyVolume precedes a power loss in a migrated cluster, whose unmarked copies are not served alone.
func (c *cluster) waitForMarksOfEarlyVolume() {
	if c.migrates {
		time.Sleep(time.Second)
	}
}

func TestShadowedHolderServesReadsAndRepairs(t *testing.T) {
	simulateEachClusterVersion(t, func(c *cluster, servers []*server, id string) {
		content := strings.Repeat("saved", protocol.MaxInlineSize/4) // More than one response.
		staleDisks := c.powerOff(servers[0])
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, content)
		c.waitForMarksOfEarlyVolume()
		movedDisks := c.powerOff(servers[1])
		c.powerOff(servers[2])
		target := c.startWithMovedDisks(servers[0].address, staleDisks[0], movedDisks[0])
		require.True(c.t, content == c.expect(http.StatusOK, http.MethodGet, target, id, ""))

		for range 2 {
			c.startReady(c.newAddress(), newDisk())
		}
		time.Sleep(5 * time.Second)
		require.NoError(c.t, c.drainServer(servers[2]))
		c.waitUntilRepaired()
		c.powerOff(target)
		c.expectEverywhere(http.StatusOK, id, content)
	})
}

func TestShadowedHolderDoesNotServeARestoredFailedUpload(t *testing.T) {
	simulateEachClusterVersion(t, func(c *cluster, servers []*server, id string) {
		staleDisks, emptyDisks := c.powerOff(servers[0]), servers[1].copyDisks()
		c.network.cut(servers[1].endpoint, servers[2].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[1], id, "failed")
		backup := c.powerOff(servers[1])[0]
		require.NotEmpty(c.t, listFilesWith(backup, "failed"))
		holder := c.startReady(servers[1].address, emptyDisks...)
		time.Sleep(time.Second)
		c.sendToAny(http.StatusCreated, http.MethodPut, id, "saved")
		c.waitForMarksOfEarlyVolume()
		c.powerOff(holder)
		savedDisks := c.powerOff(servers[2])

		target := c.startWithMovedDisks(servers[0].address, staleDisks[0], backup)
		for range 2 {
			require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, target, id, ""), "replica 2: this replica's copy is not known")
			time.Sleep(repairTime)
		}
		target = c.startWithMovedDisks(target.address, append(c.powerOff(target), savedDisks...)...)
		require.Equal(c.t, "saved", c.expect(http.StatusOK, http.MethodGet, target, id, ""))
	})
}
