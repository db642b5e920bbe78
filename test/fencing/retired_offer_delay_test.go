package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestLastIntactCopyOnARetiredTargetDoesNotWaitForOtherFiles(t *testing.T) {
	const bytesPerSecond, otherFileSize, marker = 1 << 10, 90 << 10, "start of the content"
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, otherID := c.assign(), c.assign()
		for c.parseVolume(otherID) != c.parseVolume(id) {
			otherID = c.assign()
		}
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, marker)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], otherID, strings.Repeat("x", otherFileSize))
		address, disks := c.rollBackMove(servers, id, marker)
		for _, s := range servers {
			c.flipByte(s.mounts[0].Load(), marker, 0)
		}
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
		c.options.editServerConfig = func(config *volumeserver.Config) { config.Maintenance.RepairRate = bytesPerSecond }
		startTime := time.Now()
		c.startReady(address, disks...)
		require.True(c.t, pollUntil(3*time.Minute, func() bool {
			time.Sleep(5 * time.Second)
			_, reply := c.send(http.MethodGet, servers[0].address, id, "")
			return reply == marker
		}))
		repairDelay := time.Since(startTime)
		knownbug.ExpectFailure(c.t, "A last intact copy on a retired replica is offered late", "has waited for the comparison", func(t require.TestingT) {
			require.Less(t, repairDelay, time.Minute, "the repair has waited for the comparison of otherID")
		})
	})
}
