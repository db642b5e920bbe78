package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
)

func bootstrapClusterVersion2(config metaserver.Config) error {
	state := metadata.New(1)
	state.ApplyOrdered(1, replog.ProcessID{}, metadata.Encode(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster2)}))
	return bootstrapLog(config, replog.SeedHistory(state.CaptureChanges(), 0))
}

func bootstrapLog(config metaserver.Config, initialState replog.Changes) error {
	return replog.Bootstrap(replog.Config{
		ClusterID: config.ClusterID, FS: config.FileSystem, Directory: config.Directory, Addresses: config.Addresses, NodeIndex: config.NodeIndex,
		InitialState: initialState,
	})
}

func (c *cluster) finalizeUpgrade() {
	_, err := protocol.Finalize.Call(c.t.Context(), c.admin, new(protocol.Empty))
	require.NoError(c.t, err)
	time.Sleep(7 * time.Second) // The replicas mark their files.
}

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
			simulateBootstrap(t, 1, threeServers, bootstrapClusterVersion2, func(c *cluster, servers []*server) {
				holder, id, backup := c.repairAfterFailedUpload(servers)
				c.sealAndCompact(id)
				c.finalizeUpgrade()
				c.restoreDataFiles(holder, backup, isRunning)
				c.expectEverywhere(http.StatusOK, id, "saved")
			})
		})
	}
}
