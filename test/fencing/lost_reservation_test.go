package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestVolumesThatTookReservedIDsKeepThemInALaterRebuild(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		servers, disks := c.replaceAllServers()
		_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(uint32(8_000_000))})
		require.ErrorContains(c.t, err, "a recovery may give the reserved ids to new volumes")
		absent, absentDisks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		c.recoverMetadata()
		kept, deleted := c.saveContent(c.listServers()[0]), c.saveContent(c.listServers()[0])
		time.Sleep(time.Second)

		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(absent, absentDisks)
		require.Less(c.t, c.recoverMetadata().UnknownVolumeCount, uint64(1_000_000))
		time.Sleep(5 * time.Second)
		settings := c.lookUpFirstNeedle(7_999_999).Settings
		require.True(c.t, settings.IsReserved(7_999_999))
		require.False(c.t, settings.IsReserved(c.parseVolume(kept)))

		// A server without a replica first learns of the reserved ids.
		other := c.findServer(absent[0].address)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, other, "7999999,01637037d6", "")
		c.expect(http.StatusTemporaryRedirect, http.MethodDelete, other, deleted, "")
		c.expect(http.StatusAccepted, http.MethodDelete, c.findServer(servers[0].address), deleted, "")
		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		c.expect(http.StatusNotFound, http.MethodGet, c.findServer(servers[1].address), deleted, "")
		require.Equal(c.t, savedContent, c.expect(http.StatusOK, http.MethodGet, c.findServer(servers[1].address), kept, ""))
	})
}
