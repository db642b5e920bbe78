package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// hasCorruptName is true of a collection that a rebuild has created for an import whose name release 0.4.0 had overwritten.
func hasCorruptName(settings *protocol.Collection) bool {
	name, err := collection.ParseName(settings.Name)
	return (err != nil || name != settings.Name) && !collection.IsReserved(settings.Name)
}

// ListValidCollections returns the collections that a restore creates.
func (s Source) ListValidCollections() []*protocol.Collection {
	return slices.DeleteFunc(slices.Clone(s.Manifest.Cluster.GetCollections()), hasCorruptName)
}

// listCandidateCollections returns nil unless release 0.4.0 has overwritten the collection name of summary.
// Otherwise it returns the collections that may be the true one, whose name has the same length.
func (s Source) listCandidateCollections(summary *repository.VolumeSummary) []*protocol.Collection {
	if summary.ImportSource == 0 || summary.Collection == "" {
		return nil
	}
	valid := s.ListValidCollections()
	if slices.ContainsFunc(valid, func(settings *protocol.Collection) bool { return settings.Name == summary.Collection }) {
		return nil
	}
	return slices.DeleteFunc(valid, func(settings *protocol.Collection) bool { return len(settings.Name) != len(summary.Collection) })
}

// restoreCorruptImportPrivacy is restoreImportPrivacy for the imports whose name no collection has. Only their records have their
// privacy, so one whose records are damaged is private if any candidate is.
func (r *restore) restoreCorruptImportPrivacy(ctx context.Context) error {
	for source, parts := range r.parts {
		summary := parts[len(parts)-1]
		candidates := r.listCandidateCollections(summary)
		isKnown := slices.ContainsFunc(r.Manifest.Cluster.GetCollections(), func(settings *protocol.Collection) bool { return settings.Name == summary.Collection })
		if isKnown || !slices.ContainsFunc(candidates, (*protocol.Collection).GetIsPrivate) {
			continue
		}
		name := formatSubstituteName(source)
		if len(candidates) == 1 {
			name = candidates[0].Name
		}
		if err := r.reassignPrivateImport(ctx, source, name); err != nil {
			return fmt.Errorf("keep the imported volume %d private: %w", source, err)
		}
	}
	return nil
}

// reassignPrivateImports lists each of sources, which belong to a private collection with a corrupt name, in the collection that replaces it.
func (r *restore) reassignPrivateImports(ctx context.Context, sources []uint32) error {
	for _, source := range sources {
		if err := r.reassignPrivateImport(ctx, source, formatSubstituteName(source)); err != nil {
			return err
		}
	}
	return nil
}

// reassignPrivateImport lists source in the collection of its state or, without one, in the private collection defaultName.
func (r *restore) reassignPrivateImport(ctx context.Context, source uint32, defaultName string) error {
	class := &protocol.VolumeClass{Collection: defaultName, IsPrivate: true}
	if readState := r.importStates[source]; readState != nil {
		if state, err := readState(); state != nil && state.Class != nil {
			class = state.Class
		} else if err != nil && !errors.Is(err, repository.ErrDamaged) {
			return err
		}
	}
	return r.ensureImportCollection(ctx, source, class)
}

// resolveImportClass applies collection.Set.ResolveImportClass. If that fails, the class names a substitute collection.
func (s Source) resolveImportClass(state *protocol.ImportState, parts []*repository.VolumeSummary) collection.Class {
	var classes []collection.Class
	for _, part := range parts {
		classes = append(classes, collection.Class{Collection: part.Collection, IsPrivate: state.Class.GetIsPrivate()})
	}
	class, isResolved := (*collection.Set)(nil).Merge(s.ListValidCollections()...).ResolveImportClass(state.Class, classes...)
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
	return r.ensureImportCollection(ctx, source, class)
}

// ensureImportCollection creates the collection of class if that is a substitute, and lists source in it if it is private.
func (r *restore) ensureImportCollection(ctx context.Context, source uint32, class *protocol.VolumeClass) error {
	isSubstitute := class.Collection == formatSubstituteName(source)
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
