package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A recovery may have voided the tombstone of a server that reaches neither the metadata nodes nor all replicas.
func TestTombstoneGivesNo404WithoutTheMetadataNodes(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.network.cut(servers[0].endpoint, append([]*endpoint{servers[1].endpoint}, c.metadataEndpoints...)...)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
		c.network.restoreLinks()
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}

func TestTombstoneGivesNo404AfterARebuildWithoutItsServer(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.cutFromMetadata(servers[0])
		c.wipeMetadataNodes(0, 1, 2)
		c.cutFromMetadata(servers[0])
		plan := c.planRecovery(&protocol.PlanRecoveryRequest{Inventory: c.listAllAddresses()})
		_, err := protocol.ApplyRecovery.Call(c.t.Context(), c.admin, &protocol.ApplyRecoveryRequest{Plan: plan.Id})
		require.NoError(t, err)
		time.Sleep(time.Second)
		for index := range c.metadataNodes {
			c.startMetadataNode(index, c.powerOffMetadataNode(index))
		}
		c.cutFromMetadata(servers[0])
		for _, s := range servers[1:] {
			c.start(s.address, c.powerOff(s)...)
		}
		c.waitUntil("another replica serves", func() bool {
			status, _ := c.send(http.MethodGet, servers[1].address, id, "")
			return status == http.StatusNotFound
		})
		time.Sleep(time.Second)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
	})
}

func TestTombstoneGivesNo410WithoutTheMetadataNodes(t *testing.T) {
	for name, size := range map[string]int{"inline": 1, "streamed": protocol.MaxInlineSize + 1} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id, content := c.saveFiles(1)[0], strings.Repeat("x", size)
				c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
				c.expect(http.StatusGone, http.MethodPut, servers[0], id, content)
				c.network.cut(servers[0].endpoint, c.metadataEndpoints...)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, content)
			})
		})
	}
}
