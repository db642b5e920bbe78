package capture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

var errReplacedVolume = errors.New("the cluster has given its id to another volume, so its history has diverged; " +
	`save the files of the backup's volume with "smalti restore --deleted-since" if you need them, and then name the volume in --repair`)

// volumeCopy changes the record of one volume.
type volumeCopy struct {
	*rangeCopy
	id     uint32
	export *protocol.VolumeExport
	// previous is nil for a volume that the repository lacks.
	previous *repository.VolumeSummary

	// mutex guards record.Segments and hasSkippedFiles while segments are written.
	mutex           sync.Mutex
	record          *repository.Volume
	hasSkippedFiles bool
	readFailures    readFailures
}

func (c *rangeCopy) copyVolume(ctx context.Context, id uint32) (err error) {
	v := &volumeCopy{rangeCopy: c, id: id, previous: c.progress.getVolume(id)}
	if v.export, err = clusterclient.Call(ctx, c.Cluster, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: id}); err != nil {
		return c.tolerateOutage(id, err, v.previous != nil)
	}
	if err := v.loadRecord(ctx); err != nil || v.record.Description == nil {
		return err
	}
	for _, deletion := range v.record.Deletions {
		if deletion.Generation < v.generation {
			deletion.TimeMs = min(deletion.TimeMs, v.getTimeLimitMs())
		}
	}
	live := bitmap.Bitmap(v.export.Committed).Subtract(v.export.Deleted)
	// After a waiver or a rollback, such a key may have other content.
	removed := v.record.Tombstones.Intersect(live)
	if v.listKeysDeletedByDrop().Count() > 0 {
		v.progress.markReduced(v.id) // A later run may find a divergence that precedes the drop.
	}
	deleted, missingCount := v.recordDeletes(live)
	deletedCount, err := v.countDeletedFiles(ctx, deleted)
	if err != nil {
		return err
	}
	if missingCount == 0 {
		for _, deletion := range v.record.Deletions {
			if deletion.Generation < v.generation && deletion.TimeMs <= v.run.ErasureTimeMs {
				removed.AddAll(bitmap.New(deletion.Keys))
				v.progress.markReduced(v.id)
			}
		}
	}
	if err := v.removeFiles(ctx, removed); err != nil {
		return err
	}
	v.pruneDeletions()
	if err := v.copyMissingFiles(ctx, live); err != nil {
		return err
	}
	summary, err := c.repository.WriteVolume(ctx, c.generation, v.record)
	if err != nil {
		return err
	}
	summary.DeletedCount, summary.MissingCount = v.previous.GetDeletedCount()+deletedCount, missingCount
	summary.IsDropped = v.export.Description == nil && missingCount == 0
	if missingCount == 0 && !v.hasSkippedFiles {
		summary.Digest = v.export.Digest
	}
	c.progress.addVolume(summary)
	if !v.hasSkippedFiles {
		return nil
	}
	return c.tolerateOutage(id, v.readFailures.getFirstError(), false)
}

// loadRecord sets record to what the repository has, with the cluster's description if there is one.
func (v *volumeCopy) loadRecord(ctx context.Context) (err error) {
	description, isRepaired := v.export.Description, slices.Contains(v.RepairedVolumes, v.id)
	if v.previous != nil {
		v.record, err = v.repository.ReadVolume(ctx, v.previous)
		if err == nil && description != nil && !bytes.Equal(description.Secret, v.record.Description.Secret) {
			isRepaired, err = isRepaired || len(v.record.Segments) == 0, errReplacedVolume
		}
	}
	if errors.Is(err, errReplacedVolume) {
		v.progress.markReduced(v.id)
	}
	switch isUnusable := errors.Is(err, repository.ErrDamaged) || errors.Is(err, errReplacedVolume); {
	case isUnusable && isRepaired && description == nil:
		v.progress.addVolume(&repository.VolumeSummary{Volume: v.id, ImportSource: v.previous.ImportSource, IsDropped: true})
		fallthrough
	case isUnusable && isRepaired, v.previous == nil:
		v.record = new(repository.Volume)
	case err != nil:
		return addRepairHint(err)
	}
	if description != nil {
		v.record.Description = description
	}
	stored := v.record.ListStoredKeys()
	for _, pending := range v.progress.takeSegments(v.id) {
		segment, err := repository.DecodeSegment(pending.Segment)
		if err == nil && bytes.Equal(pending.Secret, v.record.Description.GetSecret()) && !segment.HasAnyKey(stored) {
			v.record.Segments = append(v.record.Segments, segment)
			stored.AddAll(segment.Manifest.Keys())
		}
	}
	if !isRepaired {
		return nil
	}
	return v.replaceSegments(ctx, stored, func(ctx context.Context, segment *repository.StoredSegment, _ *repository.SegmentWriter) (*repository.StoredSegment, error) {
		if err := v.repository.VerifySegment(ctx, segment); !errors.Is(err, repository.ErrDamaged) {
			return segment, err
		}
		return nil, nil
	})
}

func addRepairHint(err error) error {
	if errors.Is(err, repository.ErrDamaged) {
		return fmt.Errorf("%w; name the volume in --repair", err)
	}
	return err
}

// recordDeletes adds the tombstones of the export. It returns the stored files that they delete before their expiry, and counts
// those that the cluster has neither saved nor deleted. The latter stay live until an operator confirms their loss.
func (v *volumeCopy) recordDeletes(live bitmap.Bitmap) (unexpired bitmap.Bitmap, missingCount uint64) {
	record, wasLive := v.record, v.record.ListLiveKeys()
	record.Tombstones = record.Tombstones.Subtract(live)
	record.Tombstones.AddAll(v.export.Deleted)
	gone, now := wasLive.Subtract(live), time.UnixMilli(v.export.LatestTimeMs)
	droppedKeys := v.listKeysDeletedByDrop()
	var deleted, missing bitmap.Bitmap
	for key := range gone.Keys() {
		switch {
		case collection.Marks(record.Description.ExpiryMarks).HasExpired(key, now):
			deleted.Add(key)
		case droppedKeys.Contains(key) || record.Tombstones.Contains(key):
			deleted.Add(key)
			unexpired.Add(key)
		default:
			missing.Add(key)
		}
	}
	// A confirmation does not cover the files that have gone missing since the report.
	reportedCount := v.backup.previous.FindVolume(v.id).GetMissingCount()
	if v.run.IsConfirmed && reportedCount > 0 && uint64(missing.Count()) <= reportedCount {
		v.progress.markReduced(v.id)
		deleted.AddAll(missing)
		missing = nil
	}
	record.Tombstones.AddAll(deleted)
	record.MissingKeys = missing
	record.Deletions = append(record.Deletions, &repository.Deletion{Generation: v.generation, TimeMs: now.UnixMilli(), Keys: slices.Collect(deleted.Keys())})
	return unexpired, uint64(missing.Count())
}

// countDeletedFiles returns how many of keys count toward a mass delete. Those of an import volume need an id in the map of the previous backup,
// or else in that of the cluster, since an importer also deletes its earlier maps, and the files that it has not published.
func (v *volumeCopy) countDeletedFiles(ctx context.Context, keys bitmap.Bitmap) (fileCount uint64, _ error) {
	source := v.record.Description.Import.GetSource()
	if source == 0 || keys.Count() == 0 {
		return uint64(keys.Count()), nil
	}
	var entries []needlemap.Entry
	var isFound bool
	state, err := v.repository.ReadImportState(ctx, v.progress.previousParts[source])
	if err == nil {
		entries, isFound, err = v.repository.ReadMap(ctx, v.backup.previous, state)
	}
	if err == nil && !isFound {
		entries, err = v.readCurrentMap(ctx)
	}
	if errors.Is(err, repository.ErrDamaged) || errors.Is(err, client.ErrNotFound) || clusterclient.IsUnavailable(err) {
		return uint64(keys.Count()), nil
	}
	for _, entry := range entries {
		if part, key := protocol.UnpackFile(entry.File); part == v.id && keys.Contains(key) {
			fileCount++
		}
	}
	return fileCount, err
}

// readCurrentMap returns nil if the import has published no map. It fails with client.ErrNotFound if the cluster no longer has the map.
func (v *volumeCopy) readCurrentMap(ctx context.Context) ([]needlemap.Entry, error) {
	if v.export.Description == nil {
		return nil, client.ErrNotFound
	} else if v.export.Description.Import.GetMapFile() == 0 {
		return nil, nil
	}
	volume, key := protocol.UnpackFile(v.export.Description.Import.MapFile)
	export, err := clusterclient.Call(ctx, v.Cluster, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: volume})
	if err != nil || export.Description == nil {
		return nil, cmp.Or(err, client.ErrNotFound)
	}
	file, err := v.openFile(ctx, fileid.NewSigner(volume, export.Description.Secret).Sign(key, 1))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	entries, _, err := needlemap.Decode(encoded)
	return entries, err
}

// listKeysDeletedByDrop returns the live keys of a dropped volume, except for those that the cluster is known to have lost.
// It returns nil unless the log's history is continuous since the record was written, and has no waiver of the volume.
func (v *volumeCopy) listKeysDeletedByDrop() bitmap.Bitmap {
	lacksMissingKeys := v.previous.GetMissingCount() > 0 && v.record.MissingKeys.Count() == 0 // As in a record of release 0.4.0.
	if !v.export.IsDropped || v.export.IsWaived || v.run.HasUnexplainedDrops || lacksMissingKeys {
		return nil
	}
	return v.record.ListLiveKeys().Subtract(v.record.MissingKeys)
}

// pruneDeletions leaves the keys that are stored and have a tombstone.
func (v *volumeCopy) pruneDeletions() {
	retained := v.record.ListStoredKeys().Intersect(v.record.Tombstones)
	v.record.Deletions = slices.DeleteFunc(v.record.Deletions, func(deletion *repository.Deletion) bool {
		deletion.Keys = slices.DeleteFunc(deletion.Keys, func(key uint32) bool { return !retained.Contains(key) })
		return len(deletion.Keys) == 0
	})
}

// removeFiles writes each segment with one of keys again, without those. It reads nothing from the cluster.
func (v *volumeCopy) removeFiles(ctx context.Context, keys bitmap.Bitmap) error {
	return addRepairHint(v.replaceSegments(ctx, keys, func(ctx context.Context, segment *repository.StoredSegment, writer *repository.SegmentWriter) (*repository.StoredSegment, error) {
		writer.Start(v.generation, v.id)
		err := v.repository.VisitFiles(ctx, segment, segment.Manifest.Keys().Subtract(keys), func(file repository.File) error {
			return writer.AddFile(ctx, file.Header, file.Content)
		})
		if err != nil {
			return nil, err
		}
		return writer.Finish(ctx)
	}))
}

// replaceSegments replaces each segment that has one of keys with the result of replace, which may be nil.
func (v *volumeCopy) replaceSegments(
	ctx context.Context, keys bitmap.Bitmap, replace func(context.Context, *repository.StoredSegment, *repository.SegmentWriter) (*repository.StoredSegment, error),
) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, segment := range v.record.Segments {
		if segment.HasAnyKey(keys) {
			v.startWithWriter(ctx, group, func(writer *repository.SegmentWriter) (err error) {
				v.record.Segments[index], err = replace(ctx, segment, writer)
				return err
			})
		}
	}
	err := group.Wait()
	v.record.Segments = slices.DeleteFunc(v.record.Segments, func(segment *repository.StoredSegment) bool { return segment == nil })
	return err
}

// startWithWriter waits for a writer, and then runs task in group. ctx is that of group.
func (c *rangeCopy) startWithWriter(ctx context.Context, group *errgroup.Group, task func(*repository.SegmentWriter) error) {
	select {
	case writer := <-c.writers:
		group.Go(func() error {
			defer func() { c.writers <- writer }()
			return task(writer)
		})
	case <-ctx.Done():
		group.Go(ctx.Err)
	}
}
