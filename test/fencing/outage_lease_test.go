package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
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

// successorSettings each make a server hold a shorter lease than outageReadLease, or none.
var successorSettings = map[string]func(*volumeserver.Config){
	"no outage-reads": disableOutageReads,
	"a shorter lease": func(config *volumeserver.Config) { config.OutageReadLease = outageReadLease / 4 },
	"a lease of 0":    func(config *volumeserver.Config) { config.OutageReadLease = 0 },
}

func disableOutageReads(config *volumeserver.Config) { config.OutageReads = false }

// requireNoDeletedFileAtOriginals supersedes the running servers with servers that have the settings of editConfig.
func (c *cluster) requireNoDeletedFileAtOriginals(id, supersedingDelete string, editConfig func(*volumeserver.Config)) {
	originals := c.listServers()
	c.cutFromMetadata(originals...)
	c.expectEverywhere(http.StatusOK, id, id)
	c.options.editServerConfig = editConfig
	supersedingDeletes[supersedingDelete](c, originals, func(s *server) { c.waitUntilDeleted(s, id) })
	for range 5 { // The first reads use the connections to the copies.
		require.Equal(c.t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, c.listStatuses(id, originals...))
	}
}

func TestSuccessorsWithOtherSettingsWaitForTheLease(t *testing.T) {
	for settings, editConfig := range successorSettings {
		for supersedingDelete := range supersedingDeletes {
			t.Run(settings+"/"+supersedingDelete, func(t *testing.T) {
				simulateWithLease(t, threeServers, func(c *cluster, _ []*server) {
					c.requireNoDeletedFileAtOriginals(c.saveFiles(1)[0], supersedingDelete, editConfig)
				})
			})
		}
	}
}

func TestSuccessorsWaitForALeaseThatWasRegisteredBeforeTheFinalize(t *testing.T) {
	skipWithDefaultReads(t)
	options := options{bootstrap: newVersionBootstrap(t, version.Cluster4), editServerConfig: enableLease}
	simulateWith(t, 1, threeServers, options, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		c.finalizeMigration()
		time.Sleep(3 * time.Second)
		c.requireNoDeletedFileAtOriginals(id, "a false confirm-stopped", disableOutageReads)
	})
}

func TestSuccessorsWaitForTheLeaseOfServersThatTookPartInARebuild(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		c.requireNoDeletedFileAtOriginals(id, "a false confirm-stopped", disableOutageReads)
	})
}

// deleteAfterRebuild cuts the servers off, rebuilds the metadata from copies of their disks, and deletes id at servers without outage-reads.
// It returns the statuses of the reads at the original servers.
func (c *cluster) deleteAfterRebuild(id string, copies [][]disk) (statuses []int) {
	originals := c.listServers()
	c.cutFromMetadata(originals...)
	c.options.editServerConfig = disableOutageReads
	c.wipeMetadataNodes(0, 1, 2)
	var clones []*server
	for index, original := range originals {
		clones = append(clones, c.start(original.address, copies[index]...))
		c.network.closeConnections(original.endpoint)
	}
	c.cutFromMetadata(originals...)
	plan := c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()})
	_, err := protocol.ApplyRecovery.Call(c.t.Context(), c.admin, &protocol.ApplyRecoveryRequest{Plan: plan.Id})
	require.NoError(c.t, err)
	time.Sleep(time.Second)
	for index := range c.metadataNodes {
		c.startMetadataNode(index, c.powerOffMetadataNode(index))
		c.cutFromMetadata(originals...)
	}
	for index, clone := range clones {
		clones[index] = c.start(clone.address, c.powerOff(clone)...)
	}
	c.waitUntilDeleted(clones[0], id)
	for index, original := range originals {
		c.powerOff(clones[index])
		c.network.restoreListener(original.endpoint)
	}
	for range 5 { // The first reads use the connections to the copies.
		statuses = append(statuses, c.listStatuses(id, originals...)...)
	}
	return statuses
}

func (c *cluster) copyServerDisks() (copies [][]disk) {
	time.Sleep(3 * time.Second) // The servers sync their positions.
	for _, s := range c.listServers() {
		copies = append(copies, s.copyDisks())
	}
	return copies
}

// enableLeaseInTurn restarts each server with outage-reads and their lease.
func (c *cluster) enableLeaseInTurn() {
	c.options.editServerConfig = enableLease
	for _, s := range c.listServers() {
		c.startReady(s.address, c.powerOff(s)...)
		time.Sleep(time.Second)
	}
}

// The volume is sealed before the lease begins, so no entry of a catalog has the lease.
func TestSuccessorsWithOtherSettingsWaitForTheLeaseAfterARebuild(t *testing.T) {
	skipWithDefaultReads(t)
	simulateWith(t, 1, threeServers, options{editServerConfig: disableOutageReads}, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		c.sealImmediately(id)
		c.enableLeaseInTurn()
		require.NotContains(c.t, c.deleteAfterRebuild(id, c.copyServerDisks()), http.StatusOK)
	})
}

func TestSuccessorsWaitForTheLeaseOfAnOpenVolumeAfterARebuild(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, originals []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(time.Second)
		var copies [][]disk
		for _, original := range originals {
			copies = append(copies, original.copyDisks())
		}
		require.NotContains(c.t, c.deleteAfterRebuild(id, copies), http.StatusOK)
	})
}

func TestSuccessorsWaitForTheLeaseAfterARebuildFromCopiesThatPrecedeIt(t *testing.T) {
	skipWithDefaultReads(t)
	simulateWith(t, 1, threeServers, options{editServerConfig: disableOutageReads}, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		copies := c.copyServerDisks()
		c.enableLeaseInTurn()
		statuses := c.deleteAfterRebuild(id, copies)
		knownbug.ExpectFailure(c.t, "With `outage-reads`, superseded servers can serve deleted files", `should not contain 200`, func(t require.TestingT) {
			require.NotContains(t, statuses, http.StatusOK)
		})
	})
}

func TestDeletesWaitForNoLeaseOnceOutageReadsAreOff(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(3)
		c.options.editServerConfig = disableOutageReads
		for index, s := range servers {
			servers[index] = c.startReady(s.address, c.powerOff(s)...)
			time.Sleep(time.Second)
		}
		c.expect(http.StatusAccepted, http.MethodDelete, servers[2], ids[0], "")

		time.Sleep(outageReadLease / 2)
		c.restartSite()
		c.waitUntilReady(c.listServers()...)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, c.listServers()[0], ids[1], ""), "outage-read-lease expires in")

		time.Sleep(outageReadLease + 5*time.Second)
		c.restartSite()
		c.waitUntilReady(c.listServers()...)
		c.expect(http.StatusAccepted, http.MethodDelete, c.listServers()[0], ids[2], "")
	})
}

func TestSuccessorsWaitForAtMostAnHourOfAnotherLease(t *testing.T) {
	skipWithDefaultReads(t)
	editConfig := func(config *volumeserver.Config) { config.OutageReadLease = 1000 * time.Hour }
	simulateWith(t, 1, threeServers, options{editServerConfig: editConfig}, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		c.options.editServerConfig = enableLease
		c.restartSite()
		c.waitUntilReady(c.listServers()...)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, c.listServers()[0], id, ""), "outage-read-lease expires in 1h3m")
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
