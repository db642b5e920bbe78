package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// indexImports sets parts and importStates.
func (r *restore) indexImports(ctx context.Context) {
	restored := slices.DeleteFunc(slices.Clone(r.Manifest.Volumes), func(summary *repository.VolumeSummary) bool { return !isRestored(summary) })
	r.parts, r.importStates = repository.GroupImportVolumes(restored), map[uint32]func() (*protocol.ImportState, error){}
	for source, parts := range r.parts {
		r.importStates[source] = sync.OnceValues(func() (*protocol.ImportState, error) { return r.readImportState(ctx, parts) })
	}
}

// restoreImportPrivacy restores protocol.Collection.ImportedVolumes. It precedes the end of the restore, from which on the cluster forwards reads.
func (r *restore) restoreImportPrivacy(ctx context.Context) error {
	// A backup at cluster version 4 has the collection of an imported volume only in its summaries.
	sourcesByCollection := map[string][]uint32{}
	for _, summary := range r.Manifest.Volumes {
		if summary.ImportSource != 0 && !summary.IsDropped {
			sourcesByCollection[summary.Collection] = append(sourcesByCollection[summary.Collection], summary.ImportSource)
		}
	}
	for _, settings := range r.Manifest.Cluster.GetCollections() {
		sources := slices.Concat(settings.ImportedVolumes, sourcesByCollection[settings.Name])
		if !settings.IsPrivate || len(sources) == 0 {
			continue
		}
		var err error
		if hasCorruptName(settings) {
			err = r.reassignPrivateImports(ctx, sources)
		} else {
			err = r.addImportedVolumes(ctx, settings.Name, sources)
		}
		if err != nil {
			return fmt.Errorf("keep the imported volumes of the collection %q private: %w", settings.Name, err)
		}
	}
	return r.restoreCorruptImportPrivacy(ctx)
}

// addImportedVolumes changes nothing in a repetition, since a change of a collection needs most volume servers.
func (r *restore) addImportedVolumes(ctx context.Context, name string, sources []uint32) error {
	hasSources := func(settings *protocol.Collection) bool {
		return settings.Name == name && !slices.ContainsFunc(sources, func(source uint32) bool {
			_, isListed := slices.BinarySearch(settings.ImportedVolumes, source)
			return !isListed
		})
	}
	cluster, err := clusterclient.Call(ctx, r.Cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
	if err != nil || slices.ContainsFunc(cluster.Collections, hasSources) {
		return err
	}
	settings, err := clusterclient.Call(ctx, r.Cluster, protocol.ConfigureCollection, &protocol.ConfigureCollectionRequest{Name: name, AddedImportedVolumes: sources})
	if err == nil && !hasSources(settings) {
		return errors.New(`that needs cluster version 5; start every node with this release, run "smalti admin finalize", and repeat the restore`)
	}
	return err
}

// readImportState returns the state with which all of parts are created. It names only a map that can be restored.
// Without a map, the next pass copies the volume again. After a cutover, the end of the restore first suspends the import.
func (r *restore) readImportState(ctx context.Context, parts []*repository.VolumeSummary) (*protocol.ImportState, error) {
	state, err := r.Repository.ReadImportState(ctx, parts)
	if err != nil {
		return nil, err
	}
	state.Revision = 1 // That of the source may count its rebuilds.
	state.Class = r.resolveImportClass(state, parts).Encode()
	isUsable, err := r.isMapUsable(ctx, state, parts)
	if errors.Is(err, repository.ErrDamaged) {
		const hint = `"smalti admin imports" shows what its loss requires`
		err = r.skipDamage(parts[0].Volume, fmt.Errorf("the map of the imported volume %d is unusable (%s): %w", state.Source, hint, err))
	}
	if !isUsable {
		state.MapFile = 0
	}
	return state, err
}

func (r *restore) isMapUsable(ctx context.Context, state *protocol.ImportState, parts []*repository.VolumeSummary) (bool, error) {
	if !state.IsSwitched && state.MapFile != 0 {
		// An importer would take the files of a skipped part for deleted ones, although SeaweedFS still has them.
		for _, part := range parts {
			if _, err := r.Repository.ReadVolume(ctx, part); err != nil || part.IsMapUnsettled {
				return false, err
			}
		}
	}
	_, isFound, err := r.Repository.ReadMap(ctx, r.Manifest, state)
	return isFound, err
}

// discardSkippedMap follows the uploads to the volume of summary. Its map may have been damaged after readImportState, which release 0.4.0 also lacks.
func (r *restore) discardSkippedMap(ctx context.Context, summary *repository.VolumeSummary) error {
	if summary.ImportSource == 0 {
		return nil
	}
	export, err := clusterclient.Call(ctx, r.Cluster, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: summary.Volume})
	if err != nil {
		return err
	}
	mapVolume, key := protocol.UnpackFile(export.Description.GetImport().GetMapFile())
	if mapVolume != summary.Volume || bitmap.Bitmap(export.Committed).Contains(key) {
		return nil
	}
	return r.changeRestore(ctx, &protocol.ChangeRestoreRequest{
		Action: protocol.ChangeRestoreRequest_DISCARD_MAP, Volume: &protocol.VolumeDescription{Id: summary.Volume},
	})
}
