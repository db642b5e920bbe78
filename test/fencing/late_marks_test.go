package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// restoreDataFiles copies backup under the running holder, or else restarts holder on backup with its current catalog and lineage.
func (c *cluster) restoreDataFiles(holder *server, backup disk, isRunning bool) {
	if isRunning {
		names, err := backup.ReadDir("/data")
		require.NoError(c.t, err)
		c.overwriteFiles(holder.mounts[0].Load(), backup, names...)
	} else {
		c.overwriteFiles(backup, c.powerOff(holder)[0], "lineage.json", "volumes")
		c.startReady(holder.address, backup)
	}
}

func TestEarlierVolumeRefutesOlderDataFilesAfterTheFinalize(t *testing.T) {
	for name, isRunning := range map[string]bool{"under a running process": true, "beside a later catalog": false} {
		t.Run(name, func(t *testing.T) {
			simulateVolumeFormat(t, version.Cluster2, func(c *cluster, servers []*server) {
				holder, id, backup := c.repairAfterFailedUpload(servers)
				c.sealAndCompact(id)
				time.Sleep(7 * time.Second) // The replicas mark their files.
				c.restoreDataFiles(holder, backup, isRunning)
				c.expectEverywhere(http.StatusOK, id, "saved")
			})
		})
	}
}
