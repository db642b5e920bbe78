package restore

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
)

type verification struct {
	Source
	segmentSlots chan struct{}
	failures     clusterclient.VolumeFailures

	mutex       sync.Mutex
	objectFiles names.FileSet
}

// Verify reads every object of the volumes in ids, with the deleted files that they retain. If ids starts at 1, it also
// rebuilds the name index. If it has all volumes, it checks that each S3 object has its files.
func Verify(ctx context.Context, source Source, ids *protocol.VolumeIDRange) error {
	v := &verification{Source: source, segmentSlots: make(chan struct{}, source.SegmentConcurrency), objectFiles: names.FileSet{}}
	var summaries []*repository.VolumeSummary
	for _, summary := range v.Manifest.Volumes {
		if ids.Contains(summary.GetRangeID()) {
			summaries = append(summaries, summary)
		}
	}
	v.Counters.VolumeCount.Add(int64(len(summaries)))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(2 * v.SegmentConcurrency)
	for _, summary := range summaries {
		group.Go(func() error { return recordDamage(&v.failures, summary.Volume, v.verifyVolume(groupCtx, summary)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if ids.First == 1 {
		hasAllFiles := len(summaries) == len(v.Manifest.Volumes) && v.failures.Join("") == nil
		if err := recordDamage(&v.failures, 0, v.verifyIndex(ctx, hasAllFiles)); err != nil {
			return err
		}
	}
	return v.failures.Join(`are damaged or unreadable; 0 stands for the name index; name the damaged ones in "smalti backup --repair" to copy them again`)
}

// recordDamage adds err to failures if repository.IsObjectFailure holds, and returns every other error.
func recordDamage(failures *clusterclient.VolumeFailures, volume uint32, err error) error {
	if repository.IsObjectFailure(err) {
		failures.Add(volume, err)
		return nil
	}
	return err
}

func (v *verification) verifyVolume(ctx context.Context, summary *repository.VolumeSummary) error {
	defer v.Counters.DoneVolumeCount.Add(1)
	volume, err := v.Repository.ReadVolume(ctx, summary)
	if err != nil {
		return err
	}
	live := volume.ListLiveKeys()
	if uint64(live.Count()) != summary.LiveCount {
		return fmt.Errorf("%w: %s has %d live files, expected %d", repository.ErrDamaged, summary.Record.Name, live.Count(), summary.LiveCount)
	}
	if summary.Collection == protocol.ObjectCollection {
		v.mutex.Lock()
		v.objectFiles[summary.Volume] = live
		v.mutex.Unlock()
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, segment := range volume.Segments {
		startInSlot(ctx, group, v.segmentSlots, func() error {
			v.Counters.FileCount.Add(int64(segment.Manifest.Keys().Count()))
			v.Counters.ByteCount.Add(segment.Manifest.Length())
			return recordDamage(&v.failures, summary.Volume, v.Repository.VerifySegment(ctx, segment))
		})
	}
	return group.Wait()
}

func (v *verification) verifyIndex(ctx context.Context, hasAllFiles bool) error {
	saved := v.Manifest.Index
	for _, file := range saved.GetFiles() {
		if _, err := v.Repository.ReadObject(ctx, file.Object); err != nil {
			return err
		}
	}
	snapshot, err := indexcopy.OpenSnapshot(ctx, v.Repository, saved, indexcopy.GetCurrentPoint(saved))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := snapshot.CheckLoad(); err != nil {
		return fmt.Errorf("a restore could not load the name index: %w", err)
	} else if !hasAllFiles {
		return nil
	}
	var firstName string
	lostCount := 0
	err = snapshot.VisitFiles(ctx, func(object *names.StoredObject, id fileid.ID) {
		if !v.objectFiles.HasFile(id) {
			firstName, lostCount = cmp.Or(firstName, object.Bucket.Name+"/"+object.Name), lostCount+1
		}
	})
	if err == nil && lostCount > 0 {
		return fmt.Errorf(`the backup lacks %d files of S3 objects, first that of %q; see "smalti admin index audit"`, lostCount, firstName)
	}
	return err
}
