package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (c *cluster) recoverAfterPowerLoss() *protocol.RecoveryPlan {
	servers, disks := c.powerOffAll()
	c.wipeMetadataNodes(0, 1, 2)
	c.restartAll(servers, disks)
	return c.recoverMetadata()
}

func TestRecoveryKeepsImportSettingsAsSoonAsTheirCommandHasReturned(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		var expected *protocol.ImportSettings
		for _, request := range []*protocol.ConfigureImportsRequest{
			{EndReserved: new(uint32(1000)), SetsOldMasters: true, OldMasters: []string{"http://old.invalid"}}, {SetsOldMasters: true, IsFinished: new(true)},
		} {
			time.Sleep(time.Second)
			var err error
			expected, err = protocol.ConfigureImports.Call(c.t.Context(), c.admin, request)
			require.NoError(c.t, err)
		}
		c.recoverAfterPowerLoss()
		response, err := protocol.LookupImport.Call(c.t.Context(), c.admin, &protocol.LookupImportRequest{Source: 999})
		require.NoError(c.t, err)
		require.EqualExportedValues(c.t, importphase.SuspendSettings(expected), response.Settings)
	})
}

func TestUnknownVolumeIsRefusedAtOnceWithItsCause(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		_, suffix, _ := strings.Cut(c.saveFiles(1)[0], ",")
		time.Sleep(time.Second)
		c.recoverAfterPowerLoss()
		time.Sleep(repairTime)
		server := c.listServers()[0]
		for _, isNodeCutOff := range []bool{false, true} {
			if isNodeCutOff {
				c.network.cut(server.endpoint, c.metadataEndpoints[0])
			}
			startTime := time.Now()
			body := c.expect(http.StatusServiceUnavailable, http.MethodGet, server, "60000,"+suffix, "")
			require.Contains(c.t, body, protocol.UnseenVolumeMarker)
			require.NotContains(c.t, body, "no majority")
			require.True(c.t, isNodeCutOff || time.Since(startTime) < 200*time.Millisecond)
		}
	})
}

func TestServerThatTookAnAddressSyncsNoSettingsForItsPredecessor(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		c.powerOff(servers[0])
		c.startReady(servers[0].address, newDisk())
		_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000))})
		require.ErrorContains(c.t, err, "another server has taken its address")

		c.powerOff(servers[1])
		c.powerOff(servers[2])
		_, err = protocol.ConfigureImports.Call(c.t.Context(), c.admin,
			&protocol.ConfigureImportsRequest{SetsOldMasters: true, OldMasters: []string{"http://old.invalid"}})
		require.ErrorContains(c.t, err, "a recovery may undo them")
	})
}
