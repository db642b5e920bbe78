package indexcopy

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// archiveTimeout covers a change of the node that archives.
	archiveTimeout      = 5 * time.Minute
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
	storage := clusterfiles.NewArchiveStorage(h.index.cluster)
	point, err := waitForArchive(ctx, storage, archive.Point{HistoryID: state.HistoryId, Sequence: state.Sequence})
	if err != nil {
		return nil, err
	}
	reader, err := archive.NewReader(ctx, storage, point)
	if err != nil {
		return nil, err
	}
	files := reader.ListFiles()
	saved.Points, saved.Files = []*repository.IndexPoint{{HistoryId: point.HistoryID, Sequence: point.Sequence}}, make([]*repository.IndexFile, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFiles)
	for index, file := range files {
		saved.Files[index] = &repository.IndexFile{Name: file.Name, SourceId: file.ID.String()}
		if stored := config.Stored[file.ID.String()]; stored.GetName() == file.Name {
			saved.Files[index].Object = stored.Object
		}
		if stored := saved.Files[index]; stored.Object == nil {
			group.Go(func() error {
				content, err := storage.ReadFile(ctx, file.ID)
				if err != nil {
					return fmt.Errorf("read %s from the archive of the name index: %w", file.Name, err)
				}
				if stored.Object, err = config.Repository.WriteObject(ctx, repository.NewDataName(config.Generation, 0), content); err == nil {
					config.OnFile(stored)
				}
				return err
			})
		}
	}
	return saved, group.Wait()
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
