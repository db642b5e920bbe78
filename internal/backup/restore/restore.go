// Package restore reads a backup: it fills a new cluster, saves deleted files again in a running one, and verifies the backup.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const maxConcurrentRecords = 32

var errNoIndex = errors.New("the source had S3 buckets or tus uploads, so the new cluster needs a name index")

// ErrLostDeletes refuses a backup for which Manifest.MayLackDeletes holds, unless Config.AcceptsLostDeletes is set.
var ErrLostDeletes = errors.New("the backup has files or S3 objects whose deletes it could not read, and a restore would serve the deleted ones; " +
	"list the deletes in --exclude, and pass --accept-lost-deletes")

// Source is one generation of a backup.
type Source struct {
	Repository *repository.Repository
	Manifest   *repository.Manifest
	// SegmentConcurrency is the number of segments that are read at once. Each takes up to 32 MiB of memory.
	SegmentConcurrency int
	Counters           *clusterclient.Counters
}

// Config describes the restore of a whole backup.
type Config struct {
	Source
	Cluster *client.Client
	// Volumes is this host's range. The host whose range starts at 1 also restores the name index.
	Volumes *protocol.VolumeIDRange
	// ExcludedIDs are restored as deleted.
	ExcludedIDs []fileid.ID
	// AcceptsLostDeletes permits the restore of files and objects that may have been deleted before the backup began.
	AcceptsLostDeletes bool
	// AccessKeys are the only S3 access keys that are restored, since the source may have revoked any after the backup.
	AccessKeys []*schema.AccessKey
	// ReadKeys has, by collection, the only read keys that are restored. Each other private collection gets a new one.
	ReadKeys map[string]string
	// PublicBuckets are the only buckets that become public. OnPublicBucket, unless nil, gets those that are public in the backup.
	PublicBuckets  []string
	OnPublicBucket func(name string)
	// OnSubstituteCollection, unless nil, gets each collection that is created for an imported volume whose own is not known.
	OnSubstituteCollection func(source uint32, name string)
	// SkipsDamage gives up the files that the backup cannot supply, or whose volume takes no more.
	SkipsDamage bool
	// OnSkip reports what SkipsDamage gives up. Calls are concurrent.
	OnSkip func(volume uint32, cause error)
}

type restore struct {
	Config
	// now is by the new cluster's clocks.
	now      time.Time
	excluded *resolvedIDs
	// parts has the import volumes that are restored, and importStates a cached readImportState for each of its keys.
	parts        importVolumes
	importStates map[uint32]func() (*protocol.ImportState, error)
	// importClassMutex serializes the changes of collections in ensureImportCollection.
	importClassMutex sync.Mutex
	// objectFiles has the files that the backup's last index names. It is nil if that is not known.
	objectFiles names.FileSet
	// segmentSlots and uploadSlots have an element for each segment and each upload in progress.
	segmentSlots, uploadSlots chan struct{}
	failures                  clusterclient.VolumeFailures
}

// Run restores the volumes of this host. isFinished is false while those of other hosts are still to come. A repetition continues an interrupted Run.
func Run(ctx context.Context, config Config) (isFinished bool, _ error) {
	r := &restore{Config: config, segmentSlots: make(chan struct{}, config.SegmentConcurrency), uploadSlots: make(chan struct{}, maxConcurrentUploads)}
	cluster, err := clusterclient.Call(ctx, r.Cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
	if err != nil {
		return false, err
	}
	if err := r.checkCluster(cluster); err != nil {
		return false, err
	}
	r.now = time.UnixMilli(cluster.EarliestTimeMs)
	r.indexImports(ctx)
	if r.excluded, err = r.resolveIDs(ctx, r.parts, r.ExcludedIDs, true); err != nil {
		return false, fmt.Errorf("find the excluded files: %w", err)
	}
	if cluster.RestoreId == r.Manifest.RunId && !cluster.IsRestoring {
		err := errors.Join(r.excludeAfterFinish(ctx), r.restoreReadKeys(ctx), r.restoreIndexAfterFinish(ctx))
		return err == nil, err
	}
	if r.Manifest.MayLackDeletes() && !r.AcceptsLostDeletes {
		return false, ErrLostDeletes
	}
	index, err := indexcopy.Connect(ctx, r.Cluster)
	if err != nil {
		return false, err
	}
	defer index.Close()
	load, err := r.begin(ctx, cluster, index)
	if err != nil {
		return false, err
	}
	if err := r.restoreReadKeys(ctx); err != nil {
		return false, err
	}
	backupNames, err := r.openNames(ctx)
	if err != nil {
		return false, err
	}
	defer backupNames.snapshot.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	if load != nil && r.Volumes.First == 1 && backupNames.isLoadable {
		group.Go(func() error {
			if err := load.Finish(groupCtx, backupNames.snapshot, backupNames.isSelected, r.OnPublicBucket); err != nil {
				return err
			}
			return index.MakeBucketsPublic(groupCtx, r.PublicBuckets)
		})
	}
	group.Go(func() error { return r.restoreVolumes(groupCtx) })
	err = group.Wait()
	if backupNames.damage != nil {
		r.failures.Add(0, backupNames.damage)
	}
	if err := cmp.Or(err, r.failures.Join("are incomplete, and their missing files get 503; run the restore again; --skip-damaged gives up the files that no repetition can restore")); err != nil {
		return false, err
	}
	return r.finish(ctx, index)
}

// restoreIndexAfterFinish grants the named access, and finishes a load whose end a restore of the index has undone.
func (r *restore) restoreIndexAfterFinish(ctx context.Context) error {
	hasNames := indexcopy.GetCurrentPoint(r.Manifest.Index) != nil
	if !hasNames && len(r.AccessKeys)+len(r.PublicBuckets) == 0 {
		return nil
	}
	index, err := indexcopy.Connect(ctx, r.Cluster)
	if err != nil {
		return err
	}
	defer index.Close()
	if hasNames {
		if err := r.resumeLoad(ctx, index); err != nil {
			return err
		}
	}
	return errors.Join(index.CreateAccessKeys(ctx, r.AccessKeys), index.MakeBucketsPublic(ctx, r.PublicBuckets))
}

// resumeLoad begins no new load: clients may have deleted any name since the first one. index may be nil.
func (r *restore) resumeLoad(ctx context.Context, index *indexcopy.Index) error {
	if index == nil {
		return errNoIndex
	}
	switch state, err := index.ReadState(ctx); {
	case err != nil:
		return err
	case state.LoadId != r.Manifest.RunId:
		return errors.New(`the name index was replaced after the restore, and lacks the names of the backup; save them with "smalti restore --deleted-since"`)
	case !state.IsLoading:
		return nil
	}
	load, err := index.BeginLoad(ctx, r.Manifest.RunId)
	if err != nil {
		return err
	}
	backupNames, err := r.openNames(ctx)
	if err != nil || !backupNames.isLoadable {
		return cmp.Or(err, backupNames.damage)
	}
	defer backupNames.snapshot.Close()
	return load.Finish(ctx, backupNames.snapshot, backupNames.isSelected, r.OnPublicBucket)
}

// restoreReadKeys applies ReadKeys to collections that exist.
func (r *restore) restoreReadKeys(ctx context.Context) error {
	if len(r.ReadKeys) == 0 {
		return nil
	}
	cluster, err := clusterclient.Call(ctx, r.Cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
	if err != nil {
		return err
	}
	for _, settings := range cluster.Collections {
		if key := r.ReadKeys[settings.Name]; key != "" && key != settings.ReadKey {
			request := &protocol.ConfigureCollectionRequest{Name: settings.Name, ReadKey: key, PreviousReadKey: settings.ReadKey}
			if _, err := clusterclient.Call(ctx, r.Cluster, protocol.ConfigureCollection, request); err != nil {
				return fmt.Errorf("restore the read key of the collection %q: %w", settings.Name, err)
			}
		}
	}
	return nil
}

// excludeAfterFinish deletes the excluded files of a finished restore. It fails if some are not known and may be served.
func (r *restore) excludeAfterFinish(ctx context.Context) error {
	for _, summary := range r.Manifest.Volumes {
		damage := r.excluded.damage[summary.GetRangeID()]
		if damage == nil && r.excluded.files[summary.Volume] == nil || summary.IsArchive {
			continue
		}
		export, err := clusterclient.Call(ctx, r.Cluster, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: summary.Volume})
		if err != nil {
			return err
		} else if export.Description == nil {
			continue
		}
		if err := r.deleteExcludedFiles(ctx, export); err != nil {
			return err
		}
		if damage != nil {
			r.failures.Add(summary.GetRangeID(), damage)
		}
	}
	return cmp.Or(r.recordExcludedNeedles(ctx), r.failures.Join(`may still serve excluded files; delete those with "smalti rm"`))
}

func (r *restore) checkCluster(cluster *protocol.ClusterDescription) error {
	minFirstVolume := uint64(max(r.Manifest.VolumeCeiling, r.Manifest.Cluster.GetNextVolume())) + 1
	refusal := cluster.RestoreRefusal
	switch firstVolume := cluster.ImportSettings.GetEndReserved(); {
	case cluster.RestoreId == r.Manifest.RunId:
		return nil
	case refusal == "" && uint64(firstVolume) >= minFirstVolume:
		return nil
	case refusal == "":
		refusal = fmt.Sprintf("its first volume id is %d, and the source may have used all ids up to %d", firstVolume, minFirstVolume-1)
	}
	return fmt.Errorf("the cluster cannot take the restore: %s; bootstrap a new one with --first-volume-id %d", refusal, minFirstVolume)
}

// begin returns nil if the backup has no bucket. Its steps that can be refused come first, and the one that a repetition looks for is last.
func (r *restore) begin(ctx context.Context, cluster *protocol.ClusterDescription, index *indexcopy.Index) (load *indexcopy.Load, err error) {
	hasNames := indexcopy.GetCurrentPoint(r.Manifest.Index) != nil
	if hasNames && index == nil {
		return nil, errNoIndex
	} else if hasNames {
		if load, err = index.BeginLoad(ctx, r.Manifest.RunId); err != nil {
			return nil, err
		}
	}
	if err := index.CreateAccessKeys(ctx, r.AccessKeys); err != nil {
		return nil, err
	}
	if cluster.RestoreId == r.Manifest.RunId {
		return load, nil
	}
	for _, settings := range r.ListValidCollections() {
		if err := r.configureCollection(ctx, cluster, settings); err != nil {
			return nil, fmt.Errorf("restore the collection %q: %w", settings.Name, err)
		}
	}
	return load, r.changeRestore(ctx, &protocol.ChangeRestoreRequest{Action: protocol.ChangeRestoreRequest_BEGIN, ImportSettings: r.Manifest.Cluster.GetImportSettings()})
}

func (r *restore) configureCollection(ctx context.Context, cluster *protocol.ClusterDescription, settings *protocol.Collection) error {
	request := &protocol.ConfigureCollectionRequest{
		Name: settings.Name, TtlSeconds: &settings.TtlSeconds, QuotaBytes: &settings.QuotaBytes, CacheMaxAgeSeconds: settings.CacheMaxAgeSeconds,
	}
	switch index := slices.IndexFunc(cluster.Collections, func(existing *protocol.Collection) bool { return existing.Name == settings.Name }); {
	case index < 0:
		request.Creates, request.IsPrivate = settings.Name != "", settings.IsPrivate
		if settings.IsPrivate {
			request.ReadKey = collection.GenerateReadKey()
		}
	case cluster.Collections[index].IsPrivate != settings.IsPrivate:
		return errors.New("the cluster has one with this name and another privacy; bootstrap a new cluster")
	}
	_, err := clusterclient.Call(ctx, r.Cluster, protocol.ConfigureCollection, request)
	return err
}

func (r *restore) changeRestore(ctx context.Context, request *protocol.ChangeRestoreRequest) error {
	request.RestoreId = r.Manifest.RunId
	_, err := clusterclient.Call(ctx, r.Cluster, protocol.ChangeRestore, request)
	return err
}

// isRestored is false of a volume that the new cluster may count as dropped.
func isRestored(summary *repository.VolumeSummary) bool {
	return summary.LiveCount > 0 || summary.ImportSource != 0 && !summary.IsDropped
}

// finish ends the restore, if every host has restored its volumes. index may be nil.
func (r *restore) finish(ctx context.Context, index *indexcopy.Index) (isFinished bool, _ error) {
	isComplete := map[uint32]bool{}
	if err := clusterclient.VisitVolumes(ctx, r.Cluster, func(listed *protocol.VolumeDigest) { isComplete[listed.Volume] = !listed.IsBeingRestored }); err != nil {
		return false, err
	}
	source := r.Manifest.Cluster
	settings := source.GetImportSettings()
	for _, summary := range r.Manifest.Volumes {
		if !isRestored(summary) || isComplete[summary.Volume] {
			continue
		}
		if _, err := r.readVolume(ctx, summary); !r.SkipsDamage || !errors.Is(err, repository.ErrDamaged) {
			cluster, err := clusterclient.Call(ctx, r.Cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
			return err == nil && cluster.RestoreId == r.Manifest.RunId && !cluster.IsRestoring, err // Another host may have finished.
		}
		if summary.IsArchive || summary.ImportSource != 0 && !settings.GetIsFinished() {
			// Its recorded deletes or its cutover are lost, so a map, SeaweedFS or a later pass could supply deleted files.
			settings = importphase.SuspendSettings(settings)
		}
	}
	if index != nil {
		if state, err := index.ReadState(ctx); err != nil || state.IsLoading {
			return false, err
		}
	}
	if err := r.recordExcludedNeedles(ctx); err != nil {
		return false, err
	}
	err := r.changeRestore(ctx, &protocol.ChangeRestoreRequest{
		Action: protocol.ChangeRestoreRequest_FINISH, ImportSettings: settings, NextVolume: source.GetNextVolume(),
		SkippedVolumes: slices.DeleteFunc(slices.Clone(source.GetSkippedVolumes()), func(ids *protocol.VolumeIDRange) bool { return ids.Last >= source.NextVolume }),
	})
	return err == nil, err
}

// recordExcludedNeedles follows the restore of all import volumes, whose state a record would otherwise replace.
// It precedes the end of the restore, from which on the cluster forwards reads to SeaweedFS.
func (r *restore) recordExcludedNeedles(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRecords)
	for _, needle := range r.excluded.needles {
		group.Go(func() error {
			_, err := clusterclient.Call(ctx, r.Cluster, protocol.ChangeImport, &protocol.ChangeImportRequest{
				Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: needle.Volume, NeedleKey: needle.Key, Cookie: needle.Cookie, BypassesMap: true,
			})
			if err != nil {
				return fmt.Errorf("record the delete of the excluded id %s: %w", needle, err)
			}
			return nil
		})
	}
	return group.Wait()
}
