package controller

import (
	"log/slog"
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

func TestRemovalOfADiskIsInTheStatus(t *testing.T) {
	for name, removeDisk := range map[string]func(*metadatatest.Cluster){
		"replaced disk": func(c *metadatatest.Cluster) { c.Restart(4, true) },
		"removed server": func(c *metadatatest.Cluster) {
			c.Apply(&metadata.ConfigureServer{Action: metadata.ConfigureServer_REMOVE, Server: 4})
		},
		"reused address": func(c *metadatatest.Cluster) {
			c.Register(&protocol.RegisterRequest{
				Location: c.Server(4).Location, ProcessId: []byte("new-process-0001"), ObservedIndex: c.Index(), MaxClusterVersion: uint32(c.ClusterVersion()),
				Disks: []*protocol.DiskStatus{{Disk: 0xabcdef, CapacityBytes: 1 << 30}},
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
			c := metadatatest.New(t)
			controller, err := New(Config{}, c.State, c, func(uint32) bool { return true }, node.Environment{
				Version: new(version.Active), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), RPC: rpc.NewServer("test", nil),
			})
			require.NoError(t, err)
			c.AddServers(4, 1<<30)
			c.RaiseVersion()
			c.Restart(4, false)
			require.Empty(t, controller.describeReclaim(nil).RemovedDisks)

			expected := &protocol.RemovedDisk{Id: c.Server(4).Disks[0].ID, Address: c.Server(4).Location.Address}
			removeDisk(c)
			require.Equal(t, []*protocol.RemovedDisk{expected}, controller.describeReclaim(nil).RemovedDisks)
		})
	}
}

func TestUnreachableMissingAndFailedDisksAreAbsent(t *testing.T) {
	s := newSimulation(t, 3)
	for name, test := range map[string]struct {
		isReachable bool
		disk        *protocol.DiskDetail
		expected    []bool
	}{
		"present":           {true, &protocol.DiskDetail{Id: 2, Path: "/disk"}, []bool{false}},
		"unreachable":       {false, &protocol.DiskDetail{Id: 2, Path: "/disk"}, []bool{true}},
		"missing":           {true, &protocol.DiskDetail{Id: 2, Path: "/disk", Missing: true}, []bool{true}},
		"failed":            {true, &protocol.DiskDetail{Id: 2, Path: "/disk", Health: protocol.DiskHealth_DISK_HEALTH_FAILED}, []bool{true}},
		"missing and empty": {true, &protocol.DiskDetail{Id: 2, Missing: true}, nil},
	} {
		var absences []bool
		for _, disk := range s.controllers[0].listReclaimDisks([]*protocol.ServerStatus{{Id: 1, Reachable: test.isReachable, Disks: []*protocol.DiskDetail{test.disk}}}) {
			absences = append(absences, disk.isAbsent)
		}
		require.Equal(t, test.expected, absences, name)
	}
}
