package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// maxCachedVolumeCount bounds the records that the files of objects keep in memory.
const maxCachedVolumeCount = 1024

var (
	errFileErased       = errors.New("the backup no longer has its content")
	errFileStateUnknown = errors.New("the cluster has not said which of its files are lost")
)

// objectUndelete saves the objects that a backup's index names, and the running one lacks or has without their files.
type objectUndelete struct {
	*undelete
	writer *indexcopy.ObjectWriter
	state  *schema.State
	// bucketIDs has the running index's ids by name.
	bucketIDs map[string]uint64
	// rules has the running index's lifecycle rules by bucket name, or those of the newest point with a bucket that it lacks.
	rules map[string][]*schema.LifecycleRule
	// unsavedNames has the objects whose newest version was not saved. An earlier version must not take such a name.
	unsavedNames sync.Map
	// exports has, by volume id, a function that returns the cached protocol.VolumeExport.
	exports sync.Map

	mutex   sync.Mutex
	volumes map[uint32]*repository.Volume
}

// undeleteObjects visits the states of the index from the last to the one that was current at u.Since, so the newest version of an object returns.
func (u *undelete) undeleteObjects(ctx context.Context) error {
	if len(u.Buckets) == 0 {
		return nil
	}
	index, err := indexcopy.Connect(ctx, u.Cluster)
	if err != nil || index == nil {
		return cmp.Or(err, errors.New("the cluster has no name index"))
	}
	defer index.Close()
	o := &objectUndelete{undelete: u, bucketIDs: map[string]uint64{}, rules: map[string][]*schema.LifecycleRule{}, volumes: map[uint32]*repository.Volume{}}
	o.writer = index.NewObjectWriter(o.openFile, o.isFileLive)
	if o.state, err = index.ReadState(ctx); err != nil {
		return err
	}
	for _, name := range u.Buckets {
		config, err := index.ReadBucketConfig(ctx, name)
		if err != nil {
			return err
		} else if config != nil {
			o.rules[name] = config.LifecycleRules
		}
	}
	for _, point := range slices.Backward(u.Manifest.Index.GetPoints()) {
		if point.SupersededTimeMs == 0 || point.IsReplaced || point.SupersededTimeMs >= u.Since.UnixMilli() {
			if err := o.undeletePoint(ctx, point); err != nil {
				return recordDamage(&o.failures, 0, err) // An earlier point may have overwritten versions.
			}
		}
	}
	for _, name := range u.Buckets {
		if _, isFound := o.bucketIDs[name]; !isFound {
			return fmt.Errorf("no backup since that time has an unexpired object with the prefix %q in the bucket %q", u.Prefix, name)
		}
	}
	return nil
}

func (o *objectUndelete) undeletePoint(ctx context.Context, point *repository.IndexPoint) error {
	snapshot, err := indexcopy.OpenSnapshot(ctx, o.Repository, o.Manifest.Index, point)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.SegmentConcurrency)
	err = snapshot.VisitObjects(func(name string) bool { return slices.Contains(o.Buckets, name) }, o.Prefix, func(object *names.StoredObject) (err error) {
		if _, isUnsaved := o.unsavedNames.Load(formatObjectPath(object)); isUnsaved {
			return nil
		}
		if _, isKnown := o.rules[object.Bucket.Name]; !isKnown {
			o.rules[object.Bucket.Name] = object.Config.GetLifecycleRules()
		}
		expireTimeMs, _ := names.FindExpiry(o.rules[object.Bucket.Name], o.state.Settings.GetLifecycleDayMs(), object.Name, object.Object)
		if expireTimeMs != 0 && expireTimeMs <= o.cluster.EarliestTimeMs {
			o.unsavedNames.Store(formatObjectPath(object), nil)
			return nil
		}
		bucketID := o.bucketIDs[object.Bucket.Name]
		if bucketID == 0 {
			if bucketID, err = o.writer.EnsureBucket(ctx, object.Bucket); err != nil {
				return err
			}
			o.bucketIDs[object.Bucket.Name] = bucketID
		}
		group.Go(func() error { return o.saveObject(ctx, bucketID, object) })
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), err)
}

func formatObjectPath(object *names.StoredObject) string {
	return object.Bucket.Name + "/" + object.Name
}

func (o *objectUndelete) saveObject(ctx context.Context, bucketID uint64, object *names.StoredObject) error {
	isWritten, err := o.writer.WriteObject(ctx, bucketID, object)
	if err != nil {
		o.unsavedNames.Store(formatObjectPath(object), nil)
	}
	switch {
	case errors.Is(err, errFileErased):
		return nil // Its retention has ended.
	case errors.Is(err, errFileStateUnknown):
		return nil // isFileLive has recorded the failure.
	case err != nil:
		return recordDamage(&o.failures, 0, fmt.Errorf("save %q again: %w", formatObjectPath(object), err))
	case !isWritten:
		return nil
	}
	o.Counters.AddFile(int64(object.Size))
	return o.OnObject(object.Bucket.Name, object.Name)
}

// isFileLive implements indexcopy.FileChecker. An unavailable volume costs only its own objects.
func (o *objectUndelete) isFileLive(ctx context.Context, id fileid.ID) (bool, error) {
	readExport, _ := o.exports.LoadOrStore(id.Volume, sync.OnceValues(func() (*protocol.VolumeExport, error) {
		export, err := clusterclient.Call(ctx, o.Cluster, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: id.Volume})
		if clusterclient.IsUnavailable(err) {
			err = fmt.Errorf("%w: %w", errFileStateUnknown, err)
			o.failures.Add(id.Volume, err)
		}
		return export, err
	}))
	export, err := readExport.(func() (*protocol.VolumeExport, error))()
	if err != nil || export.Description == nil || !fileid.NewSigner(id.Volume, export.Description.Secret).Verify(id) {
		return false, err
	}
	return bitmap.Bitmap(export.Committed).Contains(id.Key()) && !bitmap.Bitmap(export.Deleted).Contains(id.Key()), nil
}

func (o *objectUndelete) loadVolume(ctx context.Context, summary *repository.VolumeSummary) (_ *repository.Volume, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.volumes[summary.Volume] == nil {
		if len(o.volumes) == maxCachedVolumeCount {
			clear(o.volumes)
		}
		o.volumes[summary.Volume], err = o.Repository.ReadVolume(ctx, summary)
	}
	return o.volumes[summary.Volume], err
}

func (o *objectUndelete) openFile(ctx context.Context, id fileid.ID) (content io.Reader, release func(), _ error) {
	summary := o.Manifest.FindVolume(id.Volume)
	if summary == nil {
		return nil, nil, errFileErased
	}
	volume, err := o.loadVolume(ctx, summary)
	if err != nil {
		return nil, nil, err
	}
	for _, segment := range volume.Segments {
		if segment.Manifest.Keys().Contains(id.Key()) && volume.NewSigner().Verify(id) {
			err := o.Repository.VisitFiles(ctx, segment, bitmap.New([]uint32{id.Key()}), func(file repository.File) (err error) {
				file, release, err = file.Prefetch()
				content = file.Content
				return err
			})
			return content, release, err
		}
	}
	return nil, nil, errFileErased
}
