package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The absent servers may have the dropped volume, so its ids may get 503 until their loss is declared.
func TestDeclarationDeniesTheFilesOfADroppedVolumeOfAbsentServers(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveContent(servers[0])
		c.sealAndCompact(id)
		c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
		time.Sleep(5 * time.Second)
		c.replaceAllServers()
		c.saveFiles(1)
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		require.Subset(c.t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, c.listStatuses(id, c.listServers()...))
		c.declareLoss()
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}
