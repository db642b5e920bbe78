package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	// maxConcurrentUploads lets small files share the fsyncs of the replicas.
	maxConcurrentUploads = 512
	// maxUnavailableVolumeCount ends a restore during an outage.
	maxUnavailableVolumeCount = 256
	filesPerDelete            = 1 << 14
	// overheadBytesPerFile is added to the reservation, which later follows the volume's size.
	overheadBytesPerFile = 64
)

func (r *restore) restoreVolumes(ctx context.Context) error {
	if err := r.restoreImportPrivacy(ctx); err != nil {
		return err
	}
	var archives, others []*repository.VolumeSummary
	for _, summary := range r.Manifest.Volumes {
		switch {
		case !isRestored(summary) || !r.Volumes.Contains(summary.GetRangeID()):
		case summary.IsArchive:
			archives = append(archives, summary)
		default:
			others = append(others, summary)
		}
	}
	r.Counters.VolumeCount.Add(int64(len(archives) + len(others)))
	// No map is served before the deletes that were recorded for it.
	if err := cmp.Or(r.restoreEach(ctx, archives), r.failures.Join("have the recorded deletes of imported files, without which the restore does not continue")); err != nil {
		return err
	}
	return r.restoreEach(ctx, others)
}

func (r *restore) restoreEach(ctx context.Context, summaries []*repository.VolumeSummary) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * r.SegmentConcurrency)
	for _, summary := range summaries {
		group.Go(func() error {
			err := r.skipDamage(summary.Volume, r.restoreVolume(ctx, summary))
			switch {
			case err == nil:
				r.Counters.DoneVolumeCount.Add(1)
			case ctx.Err() != nil:
				return ctx.Err()
			case isDamage(err):
				r.failures.Add(summary.Volume, err)
			case !clusterclient.IsUnavailable(err) && !errors.Is(err, repository.ErrUnreadable):
				return fmt.Errorf("volume %d: %w", summary.Volume, err)
			case r.failures.Add(summary.Volume, err) >= maxUnavailableVolumeCount:
				return r.failures.Join("have failed, so the restore has stopped; run it again")
			}
			return nil
		})
	}
	return group.Wait()
}

// isDamage reports whether no repetition can restore the files that err concerns.
func isDamage(err error) bool {
	return errors.Is(err, repository.ErrDamaged) || errors.Is(err, errVolumeClosed) || errors.Is(err, client.ErrConflict)
}

// skipDamage returns err, unless SkipsDamage covers it.
func (r *restore) skipDamage(volume uint32, err error) error {
	if r.SkipsDamage && isDamage(err) {
		r.OnSkip(volume, err)
		return nil
	}
	return err
}

// readVolume also fails if the volume may have excluded files whose keys are not known.
func (r *restore) readVolume(ctx context.Context, summary *repository.VolumeSummary) (*repository.Volume, error) {
	if damage := r.excluded.damage[summary.GetRangeID()]; damage != nil && !summary.IsArchive {
		return nil, damage
	}
	return r.Repository.ReadVolume(ctx, summary)
}

func (r *restore) restoreVolume(ctx context.Context, summary *repository.VolumeSummary) error {
	volume, err := r.readVolume(ctx, summary)
	if err != nil {
		return err
	}
	export, err := clusterclient.Call(ctx, r.Cluster, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: summary.Volume})
	if err != nil {
		return err
	}
	stored := volume.ListStoredKeys()
	// A key floor of fileid.KeyLimit would keep a restarted replica from taking uploads.
	nextKey := uint32(fileid.KeyLimit - 1)
	if stored.Contains(nextKey) || volume.Tombstones.Contains(nextKey) {
		nextKey++
	}
	if export.Description == nil {
		if err := r.createVolume(ctx, summary, volume.Description, nextKey); err != nil {
			return err
		}
	}
	tombstones := r.listTombstones(volume, stored)
	missingTombstones := tombstones.Subtract(export.Deleted)
	if export.Description != nil {
		if err := r.deleteExcludedFiles(ctx, export); err != nil {
			return err
		}
		missingTombstones = missingTombstones.Subtract(r.excluded.files[summary.Volume])
	}
	if err := r.recordTombstones(ctx, summary.Volume, missingTombstones); err != nil {
		return err
	}
	if err := r.uploadFiles(ctx, volume, stored.Subtract(tombstones).Subtract(export.Committed).Subtract(export.Deleted)); err != nil {
		return err
	}
	if err := r.discardSkippedMap(ctx, summary); err != nil {
		return err
	}
	if export.Description != nil && !export.IsBeingRestored {
		return nil
	}
	return r.changeRestore(ctx, &protocol.ChangeRestoreRequest{Action: protocol.ChangeRestoreRequest_SEAL_VOLUME, Volume: &protocol.VolumeDescription{Id: summary.Volume}})
}

// deleteExcludedFiles is for a volume that an earlier run has created, which may have excluded fewer files.
func (r *restore) deleteExcludedFiles(ctx context.Context, export *protocol.VolumeExport) error {
	description := export.Description
	keys := r.excluded.files[description.Id].Subtract(export.Deleted)
	if description.Import != nil || description.Class.GetCollection() == protocol.ObjectCollection {
		return r.recordTombstones(ctx, description.Id, keys)
	}
	// Only an ordinary delete also ends the reads that replicas serve without the log.
	group, ctx := errgroup.WithContext(ctx)
	signer := fileid.NewSigner(description.Id, description.Secret)
	for key := range keys.Keys() {
		id := signer.Sign(key, 1).String()
		startInSlot(ctx, group, r.uploadSlots, func() error { return r.Cluster.Delete(ctx, id) })
		if ctx.Err() != nil {
			break
		}
	}
	return group.Wait()
}

// recordTombstones bypasses the replicas. So keys must have no copies, unless the volume's reads always ask the log.
func (r *restore) recordTombstones(ctx context.Context, volume uint32, keys bitmap.Bitmap) error {
	for batch := range slices.Chunk(slices.Collect(keys.Keys()), filesPerDelete) {
		request := new(protocol.DeleteRequest)
		for _, key := range batch {
			request.Files = append(request.Files, protocol.PackFile(volume, key))
		}
		if _, err := clusterclient.Call(ctx, r.Cluster, protocol.DeletePartFiles, request); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) createVolume(ctx context.Context, summary *repository.VolumeSummary, description *protocol.VolumeDescription, nextKey uint32) error {
	if summary.ImportSource != 0 && !summary.IsArchive {
		state, err := r.importStates[summary.ImportSource]()
		if err != nil {
			return err
		}
		description.Import = state
		if err := r.repairImportVolumeClass(ctx, description); err != nil {
			return fmt.Errorf("restore the collection of the imported volume %d: %w", state.Source, err)
		}
	}
	return r.changeRestore(ctx, &protocol.ChangeRestoreRequest{
		Action: protocol.ChangeRestoreRequest_CREATE_VOLUME, Volume: description, NextKey: nextKey, SizeBytes: summary.LiveBytes + overheadBytesPerFile*summary.LiveCount,
	})
}

// listTombstones adds to those of the backup the files that are excluded, have expired, or belong to no object.
func (r *restore) listTombstones(volume *repository.Volume, stored bitmap.Bitmap) bitmap.Bitmap {
	description, tombstones := volume.Description, slices.Clone(volume.Tombstones)
	tombstones.AddAll(r.excluded.files[description.Id])
	if description.Class.GetCollection() == protocol.ObjectCollection && r.objectFiles != nil {
		tombstones.AddAll(stored.Subtract(r.objectFiles[description.Id]))
	}
	for key := range stored.Keys() {
		if collection.Marks(description.ExpiryMarks).HasExpired(key, r.now) {
			tombstones.Add(key)
		}
	}
	return tombstones
}
