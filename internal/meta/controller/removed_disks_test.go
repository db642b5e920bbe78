package controller

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func TestRemovalOfADiskIsLogged(t *testing.T) {
	for name, removeDisk := range map[string]func(*metadatatest.Cluster){
		"replaced disk": func(c *metadatatest.Cluster) { c.Restart(4, true) },
		"removed server": func(c *metadatatest.Cluster) {
			c.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_REMOVE, Server: 4})
		},
		"reused address": func(c *metadatatest.Cluster) {
			c.Register(&protocol.RegisterRequest{
				Location: c.State.Server(4).Location, ProcessId: []byte("new-process-0001"), ObservedIndex: c.Index(), Disks: []*protocol.DiskStatus{{Disk: 0xabcdef, CapacityBytes: 1 << 30}},
			})
		},
		"dropped last replica": func(c *metadatatest.Cluster) {
			volume := c.CreateVolume(1<<20, 1, 2, 4)
			c.Restart(4, true)
			c.Seal(volume)
			c.Change(volume, metadata.VolumeChange_DROP, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var output strings.Builder
			c := metadatatest.New(t)
			_, err := New(Config{}, c.State, c, func(uint32) bool { return true }, node.Environment{
				Version: new(version.Active), Logger: slog.New(slog.NewTextHandler(&output, nil)), Metrics: prometheus.NewRegistry(), RPC: rpc.NewServer("test", nil),
			})
			require.NoError(t, err)
			c.AddServers(4, 1<<30)
			c.Restart(4, false)
			require.Empty(t, output.String())

			disk := c.State.Server(4).Disks[0].ID
			removeDisk(c)
			require.Equal(t, 1, strings.Count(output.String(), "may still hold deleted files"), output.String())
			require.Contains(t, output.String(), "disk="+formatDisk(disk))
		})
	}
}
