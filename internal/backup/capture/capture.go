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
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// fullCleanupInterval bounds the life of the objects that no manifest and no run names: a run that others have overtaken
// leaves some if it is killed before its next progress.
const fullCleanupInterval = 30 * 24 * time.Hour

// Config describes a backup.
type Config struct {
	Cluster *client.Client
	Target  target.Target
	Key     [repository.KeySize]byte
	// Location names Target in the cluster's list of targets. It is empty for a target that does not outlast the process.
	Location string
	// IsNewTarget permits a first backup at a Location that has had one, or may have.
	IsNewTarget bool
	// ConfirmedCeiling is a ceiling on volume ids that, by the operator's word, every other target in use has. It may be 0.
	ConfirmedCeiling uint32
	// Volumes is this host's range. Of the fields from Retention to ConfirmsErasure, only the coordinator's count.
	Volumes *protocol.VolumeIDRange
	// Retention is the least time for which a deleted file stays.
	Retention time.Duration
	// MassDeletePercent is the share of a collection above which the deletes of one retention period suspend erasure.
	MassDeletePercent float64
	// ConfirmsErasure ends those causes of a suspension that the previous backup has reported.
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
	// confirmed has the causes of the previous manifest that this backup ends. Only the coordinator sets it.
	confirmed refusal
}

// Run returns the manifest of the new generation, once that is committed. It also returns an error if the manifest has an
// Omission, or a step after the commit has failed.
func Run(ctx context.Context, config Config) (*repository.Manifest, error) {
	config.Cluster = config.Cluster.WithScanReads()
	b := &backup{Config: config}
	var err error
	if b.start, err = b.describeCluster(ctx, nil); err != nil {
		return nil, err
	}
	if b.repository, err = b.openRepository(ctx); err != nil {
		return nil, err
	}
	if b.previous, err = b.repository.ReadLastManifest(ctx); err != nil && !errors.Is(err, repository.ErrNoBackup) {
		return nil, err
	}
	if err := b.repository.CheckLastObjects(ctx, b.previous, b.RepairedVolumes); err != nil {
		return nil, err
	}
	if b.generation = b.previous.GetGeneration() + 1; b.Volumes.First > 1 {
		manifest, err := b.follow(ctx)
		if err != nil {
			return nil, err
		}
		return manifest, checkComplete(manifest)
	}
	if b.previous != nil {
		if err := b.repository.CleanUp(ctx, b.previous); err != nil && !errors.Is(err, repository.ErrContested) {
			return nil, err
		}
	}
	manifest, err := b.coordinate(ctx)
	if err != nil {
		return nil, err
	}
	ceiling, ceilingErr := b.selectEnforcedCeiling(manifest)
	record := &protocol.BackupRecord{VolumeCeiling: ceiling, TargetHashes: b.listTargetHashes()}
	if manifest.Omission == "" {
		record.StartTimeUnix = manifest.StartTimeMs / 1000
	}
	_, err = clusterclient.Call(ctx, b.Cluster, protocol.RecordBackup, record)
	if err := cmp.Or(err, b.repository.CleanUp(ctx, manifest)); err != nil {
		err = fmt.Errorf("backup %d is saved, but the next one has to finish its last steps: %w", manifest.Generation, err)
		return manifest, errors.Join(err, checkComplete(manifest), ceilingErr)
	}
	return manifest, errors.Join(checkComplete(manifest), ceilingErr)
}

func checkComplete(manifest *repository.Manifest) error {
	if manifest.Omission == "" {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, `backup %d may lack saved files, since %s; it has all others, and neither erases nor confirms anything; `+
		`see "smalti status"; if that is healthy and the next backup fails too, a rebuild or a restart has skipped volume ids, and "smalti admin recover --declare-loss" gives them up`,
		manifest.Generation, manifest.Omission)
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

// selectEnforcedCeiling returns the ceiling for the log, which must not exceed that of any target's last backup.
// It also returns an error with the remedy if that is below the ceiling of manifest.
func (b *backup) selectEnforcedCeiling(manifest *repository.Manifest) (uint32, error) {
	record := manifest.Cluster.GetBackup()
	hasAllTargets := !record.MayLackTargets() && manifest.Cluster.GetPosition().GetRecoveryCount() == 0
	isOnlyTarget := hasAllTargets && slices.Equal(record.GetTargetHashes(), b.listTargetHashes())
	ceiling := max(record.GetVolumeCeiling(), b.ConfirmedCeiling)
	if isOnlyTarget || record.GetVolumeCeiling() == 0 || ceiling >= manifest.VolumeCeiling {
		return manifest.VolumeCeiling, nil
	}
	return ceiling, fmt.Errorf("backup %d is saved, but the cluster creates no volume above the id %d, which may be the ceiling of its other targets, and few ids remain; "+
		"back up to every other target that you may restore from, and then run one backup with --raise-ceiling %d", manifest.Generation, ceiling, manifest.VolumeCeiling)
}

// coordinate returns the committed manifest.
func (b *backup) coordinate(ctx context.Context) (manifest *repository.Manifest, err error) {
	targetHashes := append(b.listCopyHashes(b.start.Backup), b.listTargetHashes()...)
	if b.start, err = b.describeSettledCluster(ctx, b.previous.GetCluster()); err != nil {
		return nil, err
	}
	// The log gets a higher ceiling only after a manifest has it.
	enforced := &protocol.BackupRecord{VolumeCeiling: cmp.Or(b.start.Backup.GetVolumeCeiling(), b.computeCeiling(b.start)), TargetHashes: targetHashes}
	if _, err := clusterclient.Call(ctx, b.Cluster, protocol.RecordBackup, enforced); err != nil {
		return nil, err
	}
	if b.ConfirmsErasure && describeOmission(b.start) == "" {
		b.confirmed = readRefusal(b.previous)
	}
	index, err := b.holdIndex(ctx)
	if err != nil {
		return nil, err
	}
	defer index.release(ctx)
	run := b.newRun()
	manifest, err = b.buildManifest(ctx, run, index)
	for err == nil && b.needsAnotherRun(manifest, run) {
		// The next run keeps the copies of this one, and none of its erasures and confirmed losses.
		run.Id, run.ErasureTimeMs = drawRunID(), 0
		run.HasUnexplainedDrops = run.HasUnexplainedDrops || manifest.Cluster.GetHasDiverged()
		if manifest.Omission != "" {
			b.confirmed, run.IsConfirmed = nil, false
		}
		manifest, err = b.buildManifest(ctx, run, index)
	}
	if err != nil {
		return nil, err
	}
	if err := b.checkObjects(ctx, manifest); err != nil {
		return nil, err
	}
	return manifest, b.repository.Commit(ctx, manifest)
}

// needsAnotherRun reports whether run has erased, confirmed or counted as deleted something before it found a reason not to.
func (b *backup) needsAnotherRun(manifest *repository.Manifest, run *repository.Run) bool {
	hasConfirmedWrongly := manifest.Omission != "" && len(b.confirmed) > 0
	hasMisreadDrops := manifest.Cluster.GetHasDiverged() && !run.HasUnexplainedDrops && b.hasDeletesByDrop(manifest)
	return hasConfirmedWrongly || hasMisreadDrops || isErasureSuspended(manifest) && b.erasesFiles(run)
}

func (b *backup) buildManifest(ctx context.Context, run *repository.Run, index *indexCopy) (*repository.Manifest, error) {
	manifest := &repository.Manifest{Generation: b.generation, RunId: run.Id, StartTimeMs: b.start.EarliestTimeMs}
	err := index.runWithHold(ctx, func(ctx context.Context) error { return b.fillManifest(ctx, manifest, run, index) })
	if err != nil {
		return nil, err
	}
	return manifest, b.completeManifest(ctx, manifest, run, index)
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

func drawRunID() uint64 { return rand.Uint64() | 1 }

func (b *backup) newRun() *repository.Run {
	hasDiverged := b.start.HasDiverged
	run := &repository.Run{
		Id: drawRunID(), IsConfirmed: b.confirmed.hasCause(repository.RefusalCause_MISSING_FILES, "") && !hasDiverged,
		HasUnexplainedDrops: b.hasUnexplainedDrops(), AcceptsUnavailableVolumes: true,
	}
	if !hasDiverged && describeOmission(b.start) == "" && len(b.listUnconfirmedCauses()) == 0 {
		run.ErasureTimeMs = b.start.EarliestTimeMs - b.Retention.Milliseconds()
	}
	return run
}

func (b *backup) listUnconfirmedCauses() refusal {
	if len(b.confirmed) > 0 {
		return nil
	}
	return readRefusal(b.previous)
}

// fillManifest saves index, and sets the volumes of manifest.
func (b *backup) fillManifest(ctx context.Context, manifest *repository.Manifest, run *repository.Run, index *indexCopy) error {
	runs, err := b.repository.ListRuns(ctx, b.generation)
	if err != nil {
		return err
	}
	// The volumes are copied also without the index, so that the next run has little left to do.
	var indexErr error
	own, err := b.copyRange(ctx, runs, run, func(ctx context.Context, progress *progressLog) error {
		indexErr = index.save(ctx, progress)
		return runs.AddRun(ctx, run)
	})
	if indexErr != nil && !errors.Is(indexErr, context.Canceled) {
		return errors.Join(err, fmt.Errorf("%w\nthe name index has failed, so the backup is not complete; the next one keeps what this one has copied", indexErr))
	} else if err := cmp.Or(err, indexErr); err != nil {
		return err
	}
	results, err := b.collectRanges(ctx, run, own)
	for _, result := range results {
		manifest.Volumes = append(manifest.Volumes, result.Volumes...)
	}
	b.addOutages(manifest, results)
	slices.SortFunc(manifest.Volumes, func(a, b *repository.VolumeSummary) int { return cmp.Compare(a.Volume, b.Volume) })
	return err
}

// completeManifest describes the cluster again, so that its collections and ids cover every volume of manifest.
func (b *backup) completeManifest(ctx context.Context, manifest *repository.Manifest, run *repository.Run, index *indexCopy) error {
	end, err := b.describeSettledCluster(ctx, b.start)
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
	omissions := []string{cmp.Or(describeOmission(b.start), describeOmission(end)), manifest.Omission}
	manifest.Omission = strings.Join(slices.DeleteFunc(omissions, func(text string) bool { return text == "" }), ", and ")
	manifest.FullCleanupTimeMs = b.previous.GetFullCleanupTimeMs()
	if manifest.StartTimeMs-manifest.FullCleanupTimeMs > fullCleanupInterval.Milliseconds() {
		manifest.FullCleanupTimeMs = manifest.StartTimeMs
	}

	causes := b.listUnconfirmedCauses()
	if b.start.HasDiverged || end.HasDiverged {
		causes.addDivergence(manifest, repository.RefusalCause_DIVERGED_METADATA, "the metadata was rebuilt or restored, or a loss was declared")
	}
	if causes.addMissingFiles(manifest) {
		// The cluster has lost the later tombstones of those files too.
		manifest.OutdatedSinceMs = max(1, b.previous.GetDeletesTime().UnixMilli())
	}
	if err := index.addToManifest(ctx, manifest, &causes); err != nil {
		return err
	}
	b.addMassDeletes(manifest, &causes)
	manifest.RefusalCauses, manifest.ErasureRefusal = causes, causes.joinTexts()
	if !isErasureSuspended(manifest) {
		indexcopy.ErasePoints(manifest.Index, run.ErasureTimeMs)
	}
	return nil
}
