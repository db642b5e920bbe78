package fencing

import (
	"net/http"
	"testing"
	"time"
)

// Without later commands, the older slot of each disk's history file keeps the position that precedes the end of the lease.
func TestRebuildOfAnIdleClusterRestoresNoLeaseThatHasEnded(t *testing.T) {
	simulateWithLease(t, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.options.editServerConfig = disableOutageReads
		for _, s := range servers {
			c.startReady(s.address, c.powerOff(s)...)
			time.Sleep(time.Second)
		}
		time.Sleep(2 * outageReadLease)
		c.wipeMetadataNodes(0, 1, 2)
		for _, s := range c.listServers() {
			c.start(s.address, c.powerOff(s)...)
		}
		c.recoverMetadata()
		c.waitUntilReady(c.listServers()...)
		time.Sleep(3 * time.Second)
		c.expect(http.StatusAccepted, http.MethodDelete, c.listServers()[0], id, "")
	})
}
