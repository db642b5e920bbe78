package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (c *cluster) cutFromMetadata(servers ...*server) {
	for _, s := range servers {
		c.network.cut(s.endpoint, c.metadataEndpoints...)
	}
}

func (c *cluster) expectAt(servers []*server, expectedStatus int, id string) {
	c.t.Helper()
	for _, s := range servers {
		c.expect(expectedStatus, http.MethodGet, s, id, "")
	}
}

func TestReadWithoutTheLogNeedsEveryReplica(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids, unusedID := c.saveFiles(2), c.assign()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[1], "")
		c.cutFromMetadata(servers...)
		time.Sleep(time.Minute)
		c.expectEverywhere(http.StatusOK, ids[0], ids[0])
		c.expectAt(servers, http.StatusNotFound, ids[1])
		c.expectAt(servers, http.StatusServiceUnavailable, unusedID)

		disks := c.powerOff(servers[2])
		require.Contains(t, c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], ids[0], ""), servers[2].address+" does not answer")
		restarted := c.start(servers[2].address, disks...)
		c.cutFromMetadata(restarted)
		time.Sleep(time.Second)
		c.expectWithinOneSecond(http.StatusServiceUnavailable, http.MethodGet, servers[0].address, ids[0], "")
		c.expectAt(servers[:2], http.StatusServiceUnavailable, ids[1])
	})
}

func TestReplicaWithoutACopyRelaysWithoutTheLog(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.network.cut(servers[2].endpoint, servers[0].endpoint, servers[1].endpoint)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, id)
		c.network.closeConnections(servers[2].endpoint)
		c.network.restoreLinks()
		c.cutFromMetadata(servers...)
		time.Sleep(5 * time.Second)
		c.expectEverywhere(http.StatusOK, id, id)
		require.NotZero(t, servers[2].getCounter("smalti_volume_remote_reads_total"))
	})
}

// The log commits the delete, and no replica learns of that.
func TestDeleteThatOnlyALookupReportsIsNotServed(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(2)
		for _, s := range servers {
			for _, node := range c.metadataEndpoints {
				c.network.CutOneWay(node.Endpoint, s.Endpoint)
			}
		}
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[0], ids[0], "")
		status, reply := c.send(http.MethodGet, c.metadataAddresses[0], "dir/lookup?fileId="+ids[0], "")
		require.Equal(t, http.StatusNotFound, status, reply)
		c.expectAt(servers, http.StatusServiceUnavailable, ids[0])
		c.expectEverywhere(http.StatusOK, ids[1], ids[1])
	})
}

func TestTwoSupersededReplicasServeNoDeletedFile(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(2)
		c.cutFromMetadata(servers[:2]...)
		clones := []*server{c.startReady(c.newAddress(), servers[0].copyDisks()...), c.startReady(c.newAddress(), servers[1].copyDisks()...)}
		c.expect(http.StatusAccepted, http.MethodDelete, clones[0], ids[0], "")
		c.cutFromMetadata(servers[2])
		c.expectAt(servers[:2], http.StatusServiceUnavailable, ids[0])
		c.expectAt(servers[:2], http.StatusServiceUnavailable, ids[1])
	})
}

func TestClonesOfAllReplicasDeleteOnlyOnceTheOriginalsAreFenced(t *testing.T) {
	skipWithDefaultReads(t)
	for name, fenceOriginals := range map[string]func(c *cluster, originals []*server){
		"an empty server starts at an address": func(c *cluster, originals []*server) {
			c.powerOff(originals[0])
			c.startReady(originals[0].address, newDisk())
		},
		"an operator confirms just after the start of a move": func(c *cluster, originals []*server) {
			c.powerOff(originals[0])
			running := c.listServers()
			target := c.startReady(c.newAddress(), newDisk())
			time.Sleep(time.Second)
			_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: 1, Source: running[len(running)-1].address, Target: target.address})
			require.NoError(c.t, err)
			_, err = protocol.ConfirmStopped.Call(c.t.Context(), c.admin, &protocol.ServerAddresses{Addresses: []string{originals[0].address}})
			require.NoError(c.t, err)
		},
		"an operator confirms": func(c *cluster, originals []*server) {
			c.powerOff(originals[0])
			_, err := protocol.ConfirmStopped.Call(c.t.Context(), c.admin, &protocol.ServerAddresses{Addresses: []string{"other:1"}})
			require.ErrorContains(c.t, err, originals[0].address)
			response, err := protocol.ConfirmStopped.Call(c.t.Context(), c.admin, &protocol.ServerAddresses{Addresses: []string{originals[0].address}})
			require.NoError(c.t, err)
			require.NotZero(c.t, response.VolumeCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, originals []*server) {
				id := c.saveFiles(1)[0]
				c.cutFromMetadata(originals...)
				var clones []*server
				for _, original := range originals {
					clones = append(clones, c.startReady(c.newAddress(), original.copyDisks()...))
				}
				c.restartMetadata() // The former addresses are durable.
				c.cutFromMetadata(originals...)
				time.Sleep(time.Minute)
				require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodDelete, clones[0], id, ""), protocol.ConfirmStoppedCommand+" v1:1 v2:1 v3:1")
				require.Equal(c.t, []string{"v1:1", "v2:1", "v3:1"}, c.metadata[0].ListAwaitedAddresses())
				c.expectEverywhere(http.StatusOK, id, id)

				fenceOriginals(c, originals)
				c.expect(http.StatusAccepted, http.MethodDelete, clones[0], id, "")
				require.Empty(c.t, c.metadata[0].ListAwaitedAddresses())
				c.expectAt(originals[1:], http.StatusServiceUnavailable, id)
				c.client.CheckRedirect = nil // The source of a completed move has no replica, and redirects.
				c.expectAt(clones, http.StatusNotFound, id)
			})
		})
	}
}

// The volumes are sealed, so nothing but the restart makes their replicas load the file states.
func TestReadsWithoutTheLogFollowAPowerLossOfAllNodes(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		ids := c.saveFiles(2)
		c.sealImmediately(ids[0])
		c.restartSite()
		time.Sleep(5 * time.Second)
		servers := c.listServers()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[1], "")
		c.cutFromMetadata(servers...)
		c.expectEverywhere(http.StatusOK, ids[0], ids[0])
		c.expectAt(servers, http.StatusNotFound, ids[1])
	})
}

// The servers here never learn of the rebuilt log, as in the first moments after the command.
func TestRebuildEndsTheReadsWithoutTheLog(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(time.Second)
		c.wipeMetadataNodes(0, 1, 2)
		plan := c.planRecovery(new(protocol.PlanRecoveryRequest))
		c.expectEverywhere(http.StatusOK, id, id)
		_, err := protocol.ApplyRecovery.Call(c.t.Context(), c.admin, &protocol.ApplyRecoveryRequest{Plan: plan.Id})
		require.NoError(c.t, err)
		c.cutFromMetadata(servers...)
		c.expectAt(servers, http.StatusServiceUnavailable, id)
	})
}

func TestServerWithTwoReplicasAnswersForBothWithoutTheLog(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(3)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[2], ids[1], "")
		servers = []*server{servers[0], c.startReady(servers[1].address, append(c.powerOff(servers[1]), c.powerOff(servers[2])...)...)}
		time.Sleep(5 * time.Second)
		for _, node := range c.metadataEndpoints {
			c.network.CutOneWay(node.Endpoint, servers[0].Endpoint)
			c.network.CutOneWay(node.Endpoint, servers[1].Endpoint)
		}
		c.expect(http.StatusServiceUnavailable, http.MethodDelete, servers[1], ids[2], "")
		c.expectEverywhere(http.StatusOK, ids[0], ids[0])
		c.expectAt(servers, http.StatusNotFound, ids[1])
		c.expectAt(servers, http.StatusServiceUnavailable, ids[2])
	})
}

func skipWithDefaultReads(t *testing.T) {
	if *usesDefaultReads {
		t.Skip("needs outage-reads, which -default-reads turns off")
	}
}
