package fencing

import (
	"net/http"
	"testing"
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
