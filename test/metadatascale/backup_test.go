package metadatascale

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

var measuresBackup = flag.Bool("backup", false, "run TestBackupWithNothingNew")

// The simulated servers have no content, so the previous backup has only a manifest and one placeholder for each record. A backup that read those would fail.
func TestBackupWithNothingNew(t *testing.T) {
	if !*measuresBackup {
		t.Skip("run with: make bench-backup-scale")
	}
	d, ctx := startDeployment(t, getConfiguredSize()), t.Context()
	cluster, err := client.New(client.Config{Addresses: d.addresses, RetryTimeout: clusterclient.RetryTimeout})
	require.NoError(t, err)
	defer cluster.Close()
	config := capture.Config{
		Cluster: cluster, Target: target.Directory(t.TempDir()), Volumes: &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32}, SegmentConcurrency: 16,
	}
	previous := &repository.Manifest{Generation: 1}
	previous.Cluster, err = clusterclient.Call(ctx, cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
	require.NoError(t, err)
	for isConfirmed := false; !isConfirmed; {
		previous.Volumes, isConfirmed = nil, true
		require.NoError(t, clusterclient.VisitVolumes(ctx, cluster, func(listed *protocol.VolumeDigest) {
			isConfirmed = isConfirmed && listed.Digest != 0
			previous.Volumes = append(previous.Volumes, &repository.VolumeSummary{
				Volume: listed.Volume, Digest: listed.Digest, LiveCount: uint64(d.size.filesPerVolume), LiveBytes: d.size.getVolumeBytes(),
			})
		}))
	}
	backups, err := repository.OpenOrCreate(ctx, config.Target, config.Key, previous.Cluster.Position.Incarnation)
	require.NoError(t, err)
	var writes errgroup.Group
	writes.SetLimit(256)
	for _, summary := range previous.Volumes {
		writes.Go(func() (err error) {
			summary.Record, err = backups.WriteObject(ctx, repository.NewDataName(1, summary.Volume), nil)
			summary.ObjectDigest = repository.ComputeObjectDigest([]*repository.ObjectRef{summary.Record})
			return err
		})
	}
	require.NoError(t, writes.Wait())
	require.NoError(t, backups.Commit(ctx, previous))
	for range 3 {
		config.Counters = new(clusterclient.Counters)
		startTime := time.Now()
		manifest, err := capture.Run(ctx, config)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(manifest.Volumes), int(d.size.volumeCount))
		t.Logf("%d volumes in %.1f s; the manifest has %d MiB", len(manifest.Volumes), time.Since(startTime).Seconds(), manifest.SizeVT()/mebibyte)
		d.checkTimeLimit("the time of the backup in s", time.Since(startTime).Seconds(), time.Minute.Seconds())
	}
}
