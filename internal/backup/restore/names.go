package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// restoredNames are the buckets and objects that a restore loads.
type restoredNames struct {
	// isLoadable is false while a repetition may find the last point intact.
	isLoadable bool
	// snapshot is nil if there are none.
	snapshot *indexcopy.Snapshot
	// liveFiles, unless nil, selects the objects of an earlier point.
	liveFiles names.FileSet
	// damage is set unless isLoadable is.
	damage error
}

func (n restoredNames) isSelected(object *names.StoredObject) bool {
	return n.liveFiles == nil || !slices.ContainsFunc(object.ListFileIDs(), func(encoded []byte) bool {
		id, err := schema.DecodeFileID(encoded)
		return err != nil || !n.liveFiles.HasFile(id)
	})
}

// openNames sets r.objectFiles if the last point of the index is intact. Its damage keeps no file from being restored.
func (r *restore) openNames(ctx context.Context) (restoredNames, error) {
	snapshot, err := indexcopy.OpenSnapshot(ctx, r.Repository, r.Manifest.Index, indexcopy.GetCurrentPoint(r.Manifest.Index))
	if errors.Is(err, repository.ErrDamaged) && r.SkipsDamage {
		var earlier restoredNames
		if earlier, err = r.openEarlierNames(ctx, err); err == nil {
			return earlier, nil
		}
	}
	if err == nil {
		if err = r.addReplacedNames(ctx, snapshot); err != nil {
			snapshot.Close()
		}
	}
	if repository.IsObjectFailure(err) {
		return restoredNames{damage: fmt.Errorf("the name index: %w", err)}, nil
	} else if err != nil {
		return restoredNames{}, fmt.Errorf("the name index: %w", err)
	}
	r.objectFiles = names.FileSet{}
	if err := snapshot.VisitFiles(ctx, func(_ *names.StoredObject, id fileid.ID) { r.objectFiles.AddFile(id) }); err != nil {
		snapshot.Close()
		return restoredNames{}, err
	}
	return restoredNames{isLoadable: true, snapshot: snapshot}, nil
}

// openEarlierNames returns the last intact point, without the objects whose files were deleted since.
func (r *restore) openEarlierNames(ctx context.Context, damage error) (restoredNames, error) {
	liveFiles, err := r.listLiveObjectFiles(ctx)
	if err != nil {
		return restoredNames{}, err
	}
	points := r.Manifest.Index.Points
	for _, point := range slices.Backward(points[:len(points)-1]) {
		snapshot, err := indexcopy.OpenSnapshot(ctx, r.Repository, r.Manifest.Index, point)
		if errors.Is(err, repository.ErrDamaged) {
			continue
		} else if err != nil {
			return restoredNames{}, err
		}
		if err := r.addReplacedNames(ctx, snapshot); err != nil {
			snapshot.Close()
			return restoredNames{}, err
		}
		// A bucket may have lost a lifecycle rule since.
		snapshot.OmitsBucketConfigs = true
		r.OnSkip(0, fmt.Errorf("the name index is that of the last backup before %s; repeat the S3 deletes since that backup; "+
			"the buckets have no lifecycle rules, CORS rules or tags: %w",
			time.UnixMilli(point.SupersededTimeMs).UTC().Format(time.RFC3339), damage))
		return restoredNames{isLoadable: true, snapshot: snapshot, liveFiles: liveFiles}, nil
	}
	r.OnSkip(0, fmt.Errorf("no state of the name index is intact, so no bucket is restored: %w", damage))
	return restoredNames{isLoadable: true}, nil
}

// addReplacedNames adds to snapshot the objects of the indexes that were replaced by empty ones, unless their files were deleted since.
func (r *restore) addReplacedNames(ctx context.Context, snapshot *indexcopy.Snapshot) error {
	if snapshot == nil || !indexcopy.HasReplacedPoint(r.Manifest.Index) {
		return nil
	}
	liveFiles, err := r.listLiveObjectFiles(ctx)
	if err != nil {
		return err
	}
	for _, point := range slices.Backward(r.Manifest.Index.Points) {
		if !point.IsReplaced || point.SupersededTimeMs == 0 {
			continue
		}
		replaced, err := indexcopy.OpenSnapshot(ctx, r.Repository, r.Manifest.Index, point)
		if err == nil {
			err = snapshot.AddAbsentObjects(ctx, replaced, restoredNames{liveFiles: liveFiles}.isSelected)
			replaced.Close()
		}
		if errors.Is(err, repository.ErrDamaged) && r.SkipsDamage {
			r.OnSkip(0, fmt.Errorf("the objects of a replaced name index are not restored: %w", err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) listLiveObjectFiles(ctx context.Context) (names.FileSet, error) {
	files := names.FileSet{}
	for _, summary := range r.Manifest.Volumes {
		if summary.Collection != protocol.ObjectCollection {
			continue
		}
		volume, err := r.Repository.ReadVolume(ctx, summary)
		if err == nil {
			files[summary.Volume] = volume.ListLiveKeys()
		} else if !errors.Is(err, repository.ErrDamaged) {
			return nil, err
		}
	}
	return files, nil
}
