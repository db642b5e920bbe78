package controller

import (
	"log/slog"
	"math"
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

// BenchmarkTotalsOf300000Volumes measures the pass whose duration adds to the age of the status.
func BenchmarkTotalsOf300000Volumes(b *testing.B) {
	const serverCount, volumeCount = 600, 300_000
	cluster := metadatatest.New(b)
	cluster.AddServers(serverCount, 1<<50)
	for index := range uint32(volumeCount) {
		volume := cluster.CreateVolume(1<<30, index%serverCount+1, (index+1)%serverCount+1, (index+2)%serverCount+1)
		cluster.Save(volume, 1)
		cluster.ReportSize(volume, 1<<30, 0)
		cluster.Change(volume, metadata.VolumeChange_DRAIN, 0)
		cluster.Apply(&metadata.ReportHeld{CompleteReplicas: []*metadata.ReplicaName{
			{Volume: volume, Replica: 1}, {Volume: volume, Replica: 2}, {Volume: volume, Replica: 3},
		}})
	}
	c, err := New(Config{}, cluster.State, cluster, func(uint32) bool { return true }, node.Environment{
		Version: new(version.Active), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), RPC: rpc.NewServer("test", nil),
	})
	require.NoError(b, err)
	cluster.Report(&protocol.ReplicaStatus{Volume: volumeCount, Replica: 1, MissingCount: 1})
	for b.Loop() {
		require.EqualValues(b, 1, c.sumVolumes(cluster.ListVolumes(0, math.MaxInt)).degradedVolumeCount)
	}
}
