package indexcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// archiveTimeout covers a change of the node that archives.
	archiveTimeout      = 20 * time.Second
	exportPageTimeout   = 15 * time.Second
	archivePollInterval = 250 * time.Millisecond
	maxConcurrentFiles  = 8
)

// SaveConfig describes where Save writes.
type SaveConfig struct {
	Repository *repository.Repository
	Generation uint64
	// Stored has the files that the repository has already, by SourceId. OnFile is called concurrently with each new one.
	Stored map[string]*repository.IndexFile
	OnFile func(*repository.IndexFile)
}

// Save stores a state of the index that follows the start of the hold. The result has at most that one point.
func (h *Hold) Save(ctx context.Context, config SaveConfig) (saved *repository.IndexBackup, err error) {
	saved = new(repository.IndexBackup)
	if saved.AccessKeys, err = h.index.readAccessKeys(ctx); err != nil {
		return nil, err
	}
	state, err := h.index.ReadState(ctx)
	if err != nil || state.HistoryId == 0 && state.ParentHistoryId == 0 {
		return saved, err
	}
	// The archive leaves out trailing reports of clocks, but not this renewal.
	if err := h.Renew(ctx); err != nil {
		return nil, err
	}
	point, files, err := h.index.copyArchive(ctx, config, archive.Point{HistoryID: state.HistoryId, Sequence: state.Sequence})
	if archiveErr := err; err != nil && ctx.Err() == nil {
		// The archive stops in a full cluster, and its volumes may be unavailable.
		if point, files, err = h.index.copyCheckpoint(ctx, config); err != nil {
			err = errors.Join(archiveErr, err)
		}
	}
	saved.Points, saved.Files = []*repository.IndexPoint{{
		HistoryId: point.HistoryID, ParentHistoryId: state.ParentHistoryId, RootHistoryId: names.GetRootHistoryID(state), Sequence: point.Sequence,
	}}, files
	if err != nil {
		return saved, err
	}
	return saved, h.index.countObjects(ctx, saved)
}

// countObjects sets the counts of saved. It follows its point, so they cover every delete that the point has.
func (i *Index) countObjects(ctx context.Context, saved *repository.IndexBackup) error {
	state, err := i.ReadState(ctx)
	if err != nil {
		return err
	}
	saved.RemovedEmptyObjectCount = state.RemovedEmptyObjectCount
	for page := (&schema.QueryResult{IsTruncated: true}); page.IsTruncated; {
		request := &schema.ListBuckets{Marker: page.NextMarker, Limit: schema.MaxItemCount}
		if page, err = i.query(ctx, &schema.Query{Kind: &schema.Query_ListBuckets{ListBuckets: request}}); err != nil {
			return err
		}
		for _, bucket := range page.Buckets {
			saved.ObjectCount += bucket.ObjectCount
		}
	}
	return nil
}

// copyArchive stores those files of a restore point from minimum on that the repository lacks.
func (i *Index) copyArchive(ctx context.Context, config SaveConfig, minimum archive.Point) (archive.Point, []*repository.IndexFile, error) {
	storage := clusterfiles.NewArchiveStorage(i.cluster)
	point, err := waitForArchive(ctx, storage, minimum)
	if err != nil {
		return point, nil, err
	}
	reader, err := archive.NewReader(ctx, storage, point)
	if err != nil {
		return point, nil, err
	}
	var files []*repository.IndexFile
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFiles)
	for _, file := range reader.ListFiles() {
		copied := &repository.IndexFile{Name: file.Name, SourceId: file.ID.String()}
		files = append(files, copied)
		if stored := config.Stored[copied.SourceId]; stored.GetName() == file.Name {
			copied.Object = stored.Object
			continue
		}
		group.Go(func() error {
			content, err := storage.ReadFile(ctx, file.ID)
			if err != nil {
				return fmt.Errorf("read %s from the archive of the name index: %w", file.Name, err)
			}
			if copied.Object, err = config.Repository.WriteObject(ctx, repository.NewDataName(config.Generation, 0), content); err == nil {
				config.OnFile(copied)
			}
			return err
		})
	}
	return point, files, group.Wait()
}

// ReadGarbageWatermark returns schema.QueryResult.GarbageWatermarkMs.
func (h *Hold) ReadGarbageWatermark(ctx context.Context) (int64, error) {
	result, err := h.index.query(ctx, &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{HasGarbageWatermark: true}}})
	return result.GetGarbageWatermarkMs(), err
}

// waitForArchive returns the last restore point, once that is not before minimum.
func waitForArchive(ctx context.Context, storage archive.Storage, minimum archive.Point) (archive.Point, error) {
	for deadline := time.Now().Add(archiveTimeout); ; {
		catalog, err := archive.LoadCatalog(ctx, storage)
		if last := catalog.GetHistory(minimum.HistoryID).Summarize(); err != nil || last.Sequence >= minimum.Sequence {
			return last.Point, err
		}
		if time.Now().After(deadline) || !async.Sleep(ctx, archivePollInterval) {
			return archive.Point{}, cmp.Or(ctx.Err(), rpc.Errorf(rpc.Unavailable, `the name index has not archived %s within %v; see "smalti status"`, minimum, archiveTimeout))
		}
	}
}

func (i *Index) readAccessKeys(ctx context.Context) (keys [][]byte, _ error) {
	for marker := []byte(nil); ; {
		page, err := i.query(ctx, &schema.Query{Kind: &schema.Query_ListAccessKeys{ListAccessKeys: &schema.ListAccessKeys{Marker: marker, Limit: schema.MaxItemCount}}})
		if err != nil {
			return nil, err
		}
		for _, listed := range page.AccessKeys {
			result, err := i.query(ctx, &schema.Query{Kind: &schema.Query_GetAccessKey{GetAccessKey: &schema.GetAccessKey{Id: listed.Id}}}, schema.Status_NO_SUCH_ACCESS_KEY)
			if err != nil {
				return nil, err
			}
			for _, key := range result.AccessKeys {
				encoded, _ := key.MarshalVT() // Generated proto3 code does not fail.
				keys = append(keys, encoded)
			}
		}
		if marker = page.NextMarker; !page.IsTruncated {
			return keys, nil
		}
	}
}
