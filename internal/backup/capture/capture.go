// Package capture backs a cluster up. It keeps no state but the repository, and reads content as any client does.
//
// The host whose range starts at volume 1 coordinates: it saves the name index, starts a run, waits until the ranges of all
// hosts cover every volume id, and commits the generation. Each host copies the volumes of its range after the run has started.
package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Config describes a backup.
type Config struct {
	Cluster *client.Client
	Target  target.Target
	Key     [repository.KeySize]byte
	// Volumes is this host's range. Of the fields from Retention to ConfirmsErasure, only the coordinator's count.
	Volumes *protocol.VolumeIDRange
	// Retention is the least time for which a deleted file stays.
	Retention time.Duration
	// MassDeletePercent is the share of a collection above which the deletes of one retention period suspend erasure.
	MassDeletePercent float64
	// ConfirmsErasure ends the suspension that the previous backup has reported.
	ConfirmsErasure bool
	// RepairedVolumes have their objects read back, and the damaged ones replaced. 0 stands for the name index.
	RepairedVolumes []uint32
	// MaxBytesPerSecond limits this host's reads from the cluster. 0 selects a limit that applies only while the cluster changes.
	MaxBytesPerSecond int64
	// SegmentConcurrency is the number of segments that are written at once. Each takes up to 32 MiB of memory.
	SegmentConcurrency int
	// PeerTimeout is how long a host waits while no other host of a shared backup works.
	PeerTimeout time.Duration
	Counters    *clusterclient.Counters
}

// backup is one host's work on one generation.
type backup struct {
	Config
	repository *repository.Repository
	// previous is nil before the first generation.
	previous   *repository.Manifest
	generation uint64
	// start is from before all other reads of the cluster.
	start *protocol.ClusterDescription
}

// Run returns the manifest of the new generation, once that is complete.
func Run(ctx context.Context, config Config) (*repository.Manifest, error) {
	config.Cluster = config.Cluster.WithScanReads()
	b := &backup{Config: config}
	var err error
	if b.start, err = b.describeCluster(ctx, nil); err != nil {
		return nil, err
	}
	if b.repository, err = repository.OpenOrCreate(ctx, b.Target, b.Key, b.start.Position.GetIncarnation()); err != nil {
		return nil, err
	}
	if b.previous, err = b.repository.ReadLastManifest(ctx); err != nil && !errors.Is(err, repository.ErrNoBackup) {
		return nil, err
	}
	if b.generation = b.previous.GetGeneration() + 1; b.Volumes.First > 1 {
		return b.follow(ctx)
	}
	if b.previous != nil {
		if err := b.repository.CleanUp(ctx, b.previous); err != nil {
			return nil, err
		}
	}
	manifest, err := b.coordinate(ctx)
	if err != nil {
		return nil, err
	}
	_, err = clusterclient.Call(ctx, b.Cluster, protocol.RecordBackup, &protocol.BackupRecord{VolumeCeiling: manifest.VolumeCeiling, StartTimeUnix: manifest.StartTimeMs / 1000})
	if err := cmp.Or(err, b.repository.CleanUp(ctx, manifest)); err != nil {
		return nil, fmt.Errorf("backup %d is complete, but the next one has to finish its last steps: %w", manifest.Generation, err)
	}
	return manifest, nil
}

// describeCluster compares the cluster's history with that of earlier, which may be nil.
func (b *backup) describeCluster(ctx context.Context, earlier *protocol.ClusterDescription) (*protocol.ClusterDescription, error) {
	description, err := clusterclient.Call(ctx, b.Cluster, protocol.DescribeCluster, &protocol.DescribeClusterRequest{EarlierPosition: earlier.GetPosition()})
	if description.GetIsRestoring() {
		return nil, errors.New(`"smalti restore" has not finished in this cluster`)
	}
	return description, err
}

// The ceiling is the end of a block of ids, and leaves at least minSpareVolumeCount of them.
const (
	ceilingBlockSize    = 1 << 24
	minSpareVolumeCount = 1 << 20
)

func (b *backup) computeCeiling(cluster *protocol.ClusterDescription) uint32 {
	ceiling := min((uint64(cluster.NextVolume)+minSpareVolumeCount)|(ceilingBlockSize-1), math.MaxUint32)
	return max(uint32(ceiling), cluster.Backup.GetVolumeCeiling(), b.previous.GetVolumeCeiling())
}

// coordinate returns the committed manifest.
func (b *backup) coordinate(ctx context.Context) (manifest *repository.Manifest, err error) {
	if b.start, err = b.describeCluster(ctx, b.previous.GetCluster()); err != nil {
		return nil, err
	}
	// The log gets a higher ceiling only after a manifest has it.
	enforced := &protocol.BackupRecord{VolumeCeiling: cmp.Or(b.start.Backup.GetVolumeCeiling(), b.computeCeiling(b.start))}
	if _, err := clusterclient.Call(ctx, b.Cluster, protocol.RecordBackup, enforced); err != nil {
		return nil, err
	}
	index, err := indexcopy.Connect(ctx, b.Cluster)
	if err != nil {
		return nil, err
	}
	defer index.Close()
	var hold *indexcopy.Hold
	var background []func(context.Context) error
	if index != nil {
		if hold, err = index.AcquireHold(ctx); err != nil {
			return nil, err
		}
		defer hold.Release(ctx)
		background = append(background, hold.KeepAlive)
	} else if indexcopy.GetCurrentPoint(b.previous.GetIndex()) != nil {
		return nil, errors.New("the previous backup has S3 buckets, but the metadata nodes list no name index; start them with --index, or use another target")
	}
	run := b.newRun()
	manifest = &repository.Manifest{Generation: b.generation, RunId: run.Id, StartTimeMs: b.start.EarliestTimeMs}
	err = runWithBackground(ctx, background, func(ctx context.Context) error { return b.fillManifest(ctx, manifest, run, hold) })
	if err == nil && hold != nil {
		err = hold.Renew(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := b.completeManifest(ctx, manifest, run); err != nil {
		return nil, err
	}
	return manifest, b.repository.Commit(ctx, manifest)
}

// runWithBackground runs the background tasks until work returns. An error of any of them ends all.
func runWithBackground(ctx context.Context, background []func(context.Context) error, work func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	backgroundCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, task := range background {
		group.Go(func() error { return task(backgroundCtx) })
	}
	group.Go(func() error {
		defer cancel()
		return work(ctx)
	})
	return group.Wait()
}

func (b *backup) newRun() *repository.Run {
	isRefused := b.previous.GetErasureRefusal() != ""
	run := &repository.Run{Id: rand.Uint64() | 1, IsConfirmed: b.ConfirmsErasure && isRefused}
	if !b.start.HasDiverged && isRefused == run.IsConfirmed {
		run.ErasureTimeMs = b.start.EarliestTimeMs - b.Retention.Milliseconds()
	}
	return run
}

// fillManifest sets the index and the volumes of manifest. hold may be nil.
func (b *backup) fillManifest(ctx context.Context, manifest *repository.Manifest, run *repository.Run, hold *indexcopy.Hold) error {
	runs, err := b.repository.ListRuns(ctx, b.generation)
	if err != nil {
		return err
	}
	own, err := b.copyRange(ctx, runs, run, func(ctx context.Context, progress *progressLog) error {
		var saved *repository.IndexBackup
		if hold != nil {
			config := indexcopy.SaveConfig{Repository: b.repository, Generation: b.generation, Stored: progress.indexFiles, OnFile: progress.addIndexFile}
			if saved, err = hold.Save(ctx, config); err != nil {
				return err
			}
		}
		manifest.Index = indexcopy.Merge(b.previous.GetIndex(), saved, b.start.LatestTimeMs, run.ErasureTimeMs)
		return runs.AddRun(ctx, run)
	})
	if err != nil {
		return err
	}
	manifest.Volumes, err = b.collectRanges(ctx, run, own)
	slices.SortFunc(manifest.Volumes, func(a, b *repository.VolumeSummary) int { return cmp.Compare(a.Volume, b.Volume) })
	return err
}

// completeManifest describes the cluster again, so that its collections and ids cover every volume of manifest.
func (b *backup) completeManifest(ctx context.Context, manifest *repository.Manifest, run *repository.Run) error {
	end, err := b.describeCluster(ctx, b.start)
	if err != nil {
		return err
	}
	// A volume may have been copied before the cutover that let the import finish.
	if end.ImportSettings != nil {
		settings := proto.CloneOf(cmp.Or(b.start.ImportSettings, new(protocol.ImportSettings)))
		settings.FirstReserved, settings.EndReserved = end.ImportSettings.FirstReserved, end.ImportSettings.EndReserved
		settings.ExcludedBounds = end.ImportSettings.ExcludedBounds
		end.ImportSettings = settings
	}
	manifest.Cluster, manifest.VolumeCeiling = end, b.computeCeiling(end)
	if !run.IsConfirmed {
		manifest.ErasureRefusal, manifest.RecentDeletes = b.previous.GetErasureRefusal(), b.previous.GetRecentDeletes()
	}
	manifest.RecentDeletes = countRecentDeletes(b.previous, manifest, b.Retention)
	manifest.ErasureRefusal = cmp.Or(manifest.ErasureRefusal, decideErasureRefusal(manifest, b.start.HasDiverged || end.HasDiverged, b.MassDeletePercent))
	return nil
}
