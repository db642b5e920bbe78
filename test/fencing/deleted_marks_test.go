package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCatalogDropsTheMarksOfDeletedFiles(t *testing.T) {
	// Each delete has a frame of its own, and this many make the catalog rewrite its file.
	const deleteCount = 400
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], c.saveFiles(1)[0], "")
		time.Sleep(61 * time.Second)
		for range deleteCount {
			c.expect(http.StatusAccepted, http.MethodDelete, servers[0], c.assign(), "")
		}
		require.Empty(c.t, c.powerOffAndListMarkedVolumes(servers[0]))
	})
}
