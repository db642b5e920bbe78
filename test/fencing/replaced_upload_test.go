package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func TestDamageRestoresNoReplacedUploadInARebuiltVolumeOfAnEarlierRelease(t *testing.T) {
	simulateVolumeFormat(t, version.Cluster2, func(c *cluster, servers []*server) {
		holder, id, backup := c.repairAfterFailedUpload(servers)
		c.sealImmediately(id)
		time.Sleep(repairTime)
		c.recoverAfterPowerLoss()
		time.Sleep(repairTime)

		// An earlier release only appends a replacement, so the backup equals its data file after a truncation.
		device := c.powerOff(c.findServer(holder.address))[0]
		c.overwriteFiles(device, backup, c.findDataFile(backup, "wrong"))
		for _, name := range listFilesWith(device, "wrong") {
			if strings.HasPrefix(name, "displaced-") {
				require.NoError(c.t, device.Remove("/data/"+name))
				require.NoError(c.t, device.SyncDir("/data"))
			}
		}
		c.startReady(holder.address, device)
		time.Sleep(repairTime)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}
