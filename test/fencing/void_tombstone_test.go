package fencing

import (
	"net/http"
	"strings"
	"testing"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A recovery may have voided the tombstone of a server that cannot reach the metadata nodes.
func TestTombstoneGivesNo404WithoutTheMetadataNodes(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
		c.network.cut(servers[0].endpoint, c.metadataEndpoints...)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
		c.network.restoreLinks()
		c.waitForOnlyStatus(http.StatusNotFound, id)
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
