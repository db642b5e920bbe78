package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// resolveImportClass applies collection.Set.ResolveImportClass. If that fails, the class names a substitute collection.
func (r *restore) resolveImportClass(state *protocol.ImportState, parts []*repository.VolumeSummary) collection.Class {
	var classes []collection.Class
	for _, part := range parts {
		classes = append(classes, collection.Class{Collection: part.Collection, IsPrivate: state.Class.GetIsPrivate()})
	}
	class, isResolved := (*collection.Set)(nil).Merge(r.Manifest.Cluster.GetCollections()...).ResolveImportClass(state.Class, classes...)
	if !isResolved {
		class.Collection = formatSubstituteName(state.Source)
	}
	return class
}

func formatSubstituteName(source uint32) string { return fmt.Sprintf("restored-import-%d", source) }

// repairImportVolumeClass gives description the collection of description.Import, which it creates if that is a substitute.
func (r *restore) repairImportVolumeClass(ctx context.Context, description *protocol.VolumeDescription) error {
	source, class := description.Import.Source, description.Import.Class
	isSubstitute := class.GetCollection() == formatSubstituteName(source)
	if class == nil || description.Class == nil || class.IsPrivate != description.Class.IsPrivate || class.Collection == description.Class.Collection && !isSubstitute {
		return nil
	}
	description.Class = class
	r.importClassMutex.Lock()
	defer r.importClassMutex.Unlock()
	cluster, err := clusterclient.Call(ctx, r.Cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
	if err != nil {
		return err
	}
	if isSubstitute && !slices.ContainsFunc(cluster.Collections, func(existing *protocol.Collection) bool { return existing.Name == class.Collection }) {
		if err := r.configureCollection(ctx, cluster, &protocol.Collection{Name: class.Collection, IsPrivate: class.IsPrivate}); err != nil {
			return err
		}
		if r.OnSubstituteCollection != nil {
			r.OnSubstituteCollection(source, class.Collection)
		}
	}
	if !class.IsPrivate {
		return nil
	}
	return r.addImportedVolumes(ctx, class.Collection, []uint32{source})
}
