package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
)

// UndeleteConfig selects deleted files. Each selector adds to the others.
type UndeleteConfig struct {
	Source
	Cluster *client.Client
	// Since omits the files that a backup before it has found deleted.
	Since time.Time
	IDs   []fileid.ID
	// Collections has internal names.
	Collections []string
	// Buckets selects the objects whose names have Prefix.
	Buckets []string
	Prefix  string
	// OnFile reports a saved file with its old and its new id, and OnObject a saved object. Calls are concurrent.
	OnFile   func(oldID, newID string) error
	OnObject func(bucket, name string) error
}

type undelete struct {
	UndeleteConfig
	cluster *protocol.ClusterDescription
	// listed has the files of IDs, and spellings their texts by the ids that this package signs.
	listed    names.FileSet
	spellings map[uint64]string
	// parts includes the dropped import volumes, whose files the backup retains.
	parts        importVolumes
	segmentSlots chan struct{}
	failures     clusterclient.VolumeFailures
}

// Undelete saves the selected files of the backup that the cluster has deleted, under new ids. It skips the expired ones.
func Undelete(ctx context.Context, config UndeleteConfig) (err error) {
	u := &undelete{UndeleteConfig: config, spellings: map[uint64]string{}, segmentSlots: make(chan struct{}, config.SegmentConcurrency)}
	u.parts = repository.GroupImportVolumes(u.Manifest.Volumes)
	if u.cluster, err = clusterclient.Call(ctx, u.Cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest)); err != nil {
		return err
	} else if u.cluster.IsRestoring {
		return errors.New(`"smalti restore" has not finished in this cluster`)
	}
	for _, name := range u.Collections {
		if name != "" && !slices.ContainsFunc(u.Manifest.Cluster.GetCollections(), func(settings *protocol.Collection) bool { return settings.Name == name }) {
			return fmt.Errorf("the backup has no collection %q", name)
		}
	}
	resolved, err := u.resolveIDs(ctx, u.parts, u.IDs, false)
	if err != nil {
		return err
	}
	u.listed = resolved.files
	for volume, damage := range resolved.damage {
		u.failures.Add(volume, damage)
	}
	for _, id := range u.IDs {
		u.spellings[protocol.PackFile(id.Volume, id.Key())] = id.String()
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(2 * u.SegmentConcurrency)
	for _, summary := range u.Manifest.Volumes {
		if collection.IsReserved(summary.Collection) || u.listed[summary.Volume] == nil && !u.mayBeInSelectedCollection(summary) {
			continue
		}
		u.Counters.VolumeCount.Add(1)
		group.Go(func() error {
			defer u.Counters.DoneVolumeCount.Add(1)
			return recordDamage(&u.failures, summary.Volume, u.undeleteVolume(groupCtx, summary))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return cmp.Or(u.undeleteObjects(ctx), u.failures.Join("are damaged or unreadable, so some of their files were not saved"))
}

func (u *undelete) mayBeInSelectedCollection(summary *repository.VolumeSummary) bool {
	isSelected := func(settings *protocol.Collection) bool { return slices.Contains(u.Collections, settings.Name) }
	return slices.Contains(u.Collections, summary.Collection) || slices.ContainsFunc(u.listCandidateCollections(summary), isSelected)
}

// repairClass replaces a collection name in description that release 0.4.0 has overwritten. If the backup cannot derive
// the true one, it takes that of the cluster, which the finalize or a pass may have repaired. isAmbiguous is set for a substitute.
func (u *undelete) repairClass(ctx context.Context, summary *repository.VolumeSummary, description *protocol.VolumeDescription) (isAmbiguous bool, _ error) {
	candidates, source := u.listCandidateCollections(summary), summary.ImportSource
	if len(candidates) == 0 {
		return false, nil
	}
	description.Class = u.resolveImportClass(&protocol.ImportState{Source: source, Class: description.Class}, u.parts[source]).Encode()
	if description.Class.GetCollection() != formatSubstituteName(source) {
		return false, nil
	}
	imported, err := clusterclient.Call(ctx, u.Cluster, protocol.LookupImport, &protocol.LookupImportRequest{Source: source, ReadsArchives: true})
	current := imported.GetState().GetClass()
	if slices.ContainsFunc(candidates, func(settings *protocol.Collection) bool {
		return settings.Name == current.GetCollection() && settings.IsPrivate == description.Class.IsPrivate
	}) {
		description.Class.Collection = current.Collection
		return false, nil
	}
	return true, err
}

// listDeletedKeys returns the stored files of volume that were deleted after u.Since, or may have been.
func (u *undelete) listDeletedKeys(ctx context.Context, volume *repository.Volume) (keys bitmap.Bitmap, _ error) {
	export, err := clusterclient.Call(ctx, u.Cluster, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: volume.Description.Id})
	if err != nil {
		return nil, err
	}
	for _, deletion := range volume.Deletions {
		if deletion.TimeMs >= u.Since.UnixMilli() {
			keys.AddAll(bitmap.New(deletion.Keys))
		}
	}
	// The files that a diverged history has lost count as deleted, but not those of a cluster that never had them.
	if bytes.Equal(export.Description.GetSecret(), volume.Description.Secret) {
		keys.AddAll(volume.ListLiveKeys())
		return keys.Subtract(bitmap.Bitmap(export.Committed).Subtract(export.Deleted)), nil
	} else if export.IsDropped || u.cluster.Position.GetIncarnation() == u.Manifest.Cluster.GetPosition().GetIncarnation() {
		keys.AddAll(volume.ListLiveKeys())
	}
	return keys, nil
}

func (u *undelete) undeleteVolume(ctx context.Context, summary *repository.VolumeSummary) error {
	volume, err := u.Repository.ReadVolume(ctx, summary)
	if err != nil {
		return err
	}
	isAmbiguous, err := u.repairClass(ctx, summary, volume.Description)
	if err != nil {
		return err
	}
	keys, err := u.listDeletedKeys(ctx, volume)
	if !slices.Contains(u.Collections, volume.Description.Class.GetCollection()) && (!isAmbiguous || !u.mayBeInSelectedCollection(summary)) {
		keys = keys.Intersect(u.listed[summary.Volume])
	}
	if err != nil || keys.Count() == 0 {
		return err
	}
	oldIDs, err := u.listOldIDs(ctx, volume, keys)
	if err != nil {
		return err
	}
	hasName := func(settings *protocol.Collection) bool {
		return settings.Name == volume.Description.Class.GetCollection()
	}
	if isAmbiguous && len(oldIDs) > 0 && !slices.ContainsFunc(u.cluster.Collections, hasName) {
		u.failures.Add(summary.Volume, fmt.Errorf("release 0.4.0 has overwritten the name of its collection; create the collection %q for its files, with the same privacy, and repeat the command",
			volume.Description.Class.GetCollection()))
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, segment := range volume.Segments {
		if segment.HasAnyKey(keys) {
			startInSlot(ctx, group, u.segmentSlots, func() error {
				var uploads errgroup.Group
				uploads.SetLimit(maxConcurrentUploads/u.SegmentConcurrency + 1)
				err := u.Repository.VisitFiles(ctx, segment, keys, func(file repository.File) error {
					oldID, found := oldIDs[file.Key]
					if !found {
						return ctx.Err()
					}
					return startUpload(ctx, file, uploads.Go, func(file repository.File) error { return u.saveFile(ctx, volume.Description, oldID, file) })
				})
				return recordDamage(&u.failures, summary.Volume, cmp.Or(uploads.Wait(), err))
			})
		}
	}
	return group.Wait()
}

// listOldIDs returns the ids of keys. Maps and superseded files of an import have none, nor have the files whose delete the backup has recorded.
func (u *undelete) listOldIDs(ctx context.Context, volume *repository.Volume, keys bitmap.Bitmap) (map[uint32]string, error) {
	ids, description := map[uint32]string{}, volume.Description
	if description.Import == nil {
		signer := volume.NewSigner()
		for key := range keys.Keys() {
			ids[key] = cmp.Or(u.spellings[protocol.PackFile(description.Id, key)], signer.Sign(key, 1).String())
		}
		return ids, nil
	}
	source := description.Import.Source
	isRecorded, err := u.readRecordedDeletes(ctx, source)
	if err != nil {
		return nil, err
	}
	_, entries, err := u.readMap(ctx, u.parts[source])
	for _, entry := range entries {
		needle := fileid.Needle{Volume: source, Key: entry.Key, Cookie: entry.Cookie}
		if part, key := protocol.UnpackFile(entry.File); part == description.Id && !isRecorded[needle] {
			ids[key] = needle.String()
		}
	}
	return ids, err
}

func (u *undelete) saveFile(ctx context.Context, volume *protocol.VolumeDescription, oldID string, file repository.File) error {
	name := volume.Class.GetCollection()
	var current *protocol.Collection
	if index := slices.IndexFunc(u.cluster.Collections, func(settings *protocol.Collection) bool { return settings.Name == name }); index >= 0 {
		current = u.cluster.Collections[index]
	}
	if volume.Class.GetIsPrivate() && !current.GetIsPrivate() {
		return fmt.Errorf("file %s is private, but the cluster has no private collection %q", oldID, name)
	}
	var ttl time.Duration
	if expiresAtUnix, expires := collection.Marks(volume.ExpiryMarks).FindExpiry(file.Key); expires {
		remaining := time.Until(time.Unix(expiresAtUnix, 0))
		if remaining <= 0 {
			return nil
		}
		ttl = collection.RoundRemainingTTL(remaining, collection.DecodeClass(volume.Class).TTL())
	}
	info, err := u.Cluster.WithCollection(name).WithExactTTL(ttl).Upload(ctx, file.Content, getAttributes(file))
	if err != nil {
		return fmt.Errorf("save file %s again: %w", oldID, err)
	}
	u.Counters.AddFile(file.Size)
	if err := checkETag(info, file); err != nil {
		return err
	}
	return u.OnFile(oldID, info.ID)
}
