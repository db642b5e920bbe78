package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

const outageReadLease = 20 * time.Second

func enableLease(config *volumeserver.Config) { config.OutageReadLease = outageReadLease }

func simulateWithLease(t *testing.T, diskCounts []int, test func(c *cluster, servers []*server)) {
	skipWithDefaultReads(t)
	simulateWith(t, 1, diskCounts, options{editServerConfig: enableLease}, test)
}

func (c *cluster) waitUntilDeleted(s *server, id string) {
	c.t.Helper()
	c.waitUntil("the delete gets 202", func() bool {
		status, _ := c.send(http.MethodDelete, s.address, id, "")
		return status == http.StatusAccepted
	})
}

func TestOutageReadsEndWithTheirLease(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(2 * outageReadLease) // A server without reads renews its lease too.
		c.cutFromMetadata(servers...)
		time.Sleep(outageReadLease - 3*time.Second)
		c.expectEverywhere(http.StatusOK, id, id)
		time.Sleep(3 * time.Second)
		c.expectEverywhere(http.StatusServiceUnavailable, id, "an expired outage-read-lease")

		c.network.restoreLinks()
		c.waitUntilReady(servers...)
		c.cutFromMetadata(servers...)
		c.expectEverywhere(http.StatusOK, id, id)
	})
}

func TestSupersededServersWithALeaseServeNoDeletedFile(t *testing.T) {
	for name, deleteFile := range supersedingDeletes {
		t.Run(name, func(t *testing.T) {
			simulateWithLease(t, threeServers, func(c *cluster, originals []*server) {
				id := c.saveFiles(1)[0]
				c.cutFromMetadata(originals...)
				c.expectEverywhere(http.StatusOK, id, id)
				deleteFile(c, originals, func(s *server) { c.waitUntilDeleted(s, id) })
				for range 5 { // The first reads use the connections to the copies.
					require.Equal(c.t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, c.listStatuses(id, originals...))
				}
			})
		})
	}
}

func TestSuccessorsWithOtherSettingsWaitForTheLease(t *testing.T) {
	skipWithDefaultReads(t)
	editConfig := func(config *volumeserver.Config) {
		config.OutageReads, config.OutageReadLease = config.Address <= "v3:1", outageReadLease
	}
	simulateWith(t, 1, threeServers, options{editServerConfig: editConfig}, func(c *cluster, originals []*server) {
		id := c.saveFiles(1)[0]
		c.cutFromMetadata(originals...)
		supersedingDeletes["a false confirm-stopped"](c, originals, func(s *server) { c.waitUntilDeleted(s, id) })
		statuses := c.listStatuses(id, originals...)
		knownbug.ExpectFailure(c.t, "With `outage-reads`, superseded servers can serve deleted files", `should not contain 200`, func(t require.TestingT) {
			require.NotContains(t, statuses, http.StatusOK)
		})
	})
}

func TestCutOffIndexReplicasServeNoDeletedFile(t *testing.T) {
	skipWithDefaultReads(t)
	simulateSealedVolumeWith(t, largeCodeServerCount+3, enableLease, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntilConverted()
		v.deleteFile(v.ids[0]) // The full replicas have fenced the predecessors of the index replicas.
		time.Sleep(3 * time.Second)
		id, volume, originals := v.getLargestFile(), v.getState(), v.listReplicaServers()
		v.cutFromMetadata(originals...)
		time.Sleep(3 * time.Second)
		for _, s := range originals {
			require.NoError(v.t, v.drainServer(s))
		}
		v.waitUntilReplicasAreRecreated(volume)
		_, err := protocol.ConfirmStopped.Call(v.t.Context(), v.admin, &protocol.ServerAddresses{Addresses: []string{originals[0].address}})
		require.NoError(v.t, err)
		v.expectAt(originals, http.StatusOK, id)
		v.waitUntilDeleted(v.listReplicaServers()[0], id)
		v.expectAt(originals, http.StatusServiceUnavailable, id)
	})
}

func TestDeletesWaitForTheLeaseAfterAPowerLossOfAllReplicas(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		c.restartSite()
		servers := c.listServers()
		c.waitUntilReady(servers...)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, ""), "outage-read-lease expires in")
		c.expectEverywhere(http.StatusOK, id, id)
		endTime := time.Now().Add(outageReadLease + 2*time.Second)
		time.Sleep(outageReadLease / 4)
		for index, s := range servers { // These restarts do not extend the wait.
			servers[index] = c.startReady(s.address, c.powerOff(s)...)
			time.Sleep(time.Second)
		}
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, "")
		time.Sleep(time.Until(endTime))
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
	})
}

func TestStatusNamesTheWaitForTheLease(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, _ []*server) {
		const problem = "refuse deletes until the outage-read-lease"
		fetchProblems := func() string { return strings.Join(c.fetchOverview().Problems, "\n") }
		id := c.saveFiles(1)[0]
		c.restartSite()
		c.restartMetadataWithStatusPages()
		servers := c.listServers()
		c.waitUntilReady(servers...)
		time.Sleep(4 * time.Second)
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], id, "")
		require.Regexp(c.t, problem+`.*volume server v1:1 \(\d+s left\)`, fetchProblems())
		c.waitUntilDeleted(servers[0], id)
		time.Sleep(4 * time.Second)
		require.NotContains(c.t, fetchProblems(), problem)
	})
}

func TestDeletesDoNotWaitForTheLeaseDuringARollingRestart(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(len(servers) + 1)
		c.sealImmediately(ids[0])
		for index, s := range servers {
			servers[index] = c.startReady(s.address, c.powerOff(s)...)
			time.Sleep(time.Second)
		}
		for index, s := range servers {
			c.expect(http.StatusAccepted, http.MethodDelete, s, ids[index], "")
		}
		c.cutFromMetadata(servers...)
		c.expectEverywhere(http.StatusOK, ids[len(servers)], ids[len(servers)])
	})
}

// The volume is sealed, so the log does not tell the other replicas the token of the copy.
func TestPeersServeNoReadWithTheOriginalOfACopyAtItsAddress(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		time.Sleep(3 * time.Second)
		c.cutFromMetadata(servers...)
		c.expectEverywhere(http.StatusOK, id, id)
		clone := c.startReady(servers[0].address, servers[0].copyDisks()...)
		time.Sleep(time.Second)
		for _, node := range c.metadataEndpoints {
			c.network.CutOneWay(node.Endpoint, clone.Endpoint)
		}
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, clone, id, "")
		c.powerOff(clone)
		c.network.restoreListener(servers[0].endpoint)
		for range 2 {
			require.Equal(c.t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, c.listStatuses(id, servers...))
		}
	})
}
