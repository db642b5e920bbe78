package metadata

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// CollectionsConflictKey is the conflict key of ConfigureCollection.
var CollectionsConflictKey = VolumeConflictKey(math.MaxUint32 - 1)

func (x *ConfigureCollection) wrap() isCommand_Kind { return &Command_ConfigureCollection{x} }

// Collections returns the settings of all collections.
func (s *State) Collections() *collection.Set { return s.current.Load().collections.Load() }

// ListWritableVolumes returns the writable volumes of one class, in id order.
func (s *State) ListWritableVolumes(class collection.Class) []*Volume {
	c := s.current.Load()
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	return slices.DeleteFunc(c.resolveVolumes(c.writableByClass[class]), func(volume *Volume) bool { return volume.State != Writable })
}

// FindClass returns the class of the files whose ids name volumeID, which may be reserved for imports.
func (s *State) FindClass(volumeID uint32) (class collection.Class, found bool) {
	if volume := s.Volume(volumeID); volume != nil {
		return volume.Class, true
	}
	if _, parts := s.GetImport(volumeID); len(parts) > 0 {
		return parts[len(parts)-1].Class, true
	}
	listedClass := s.Collections().FindImportClass(volumeID)
	return collection.DecodeClass(listedClass), listedClass != nil
}

// indexClass requires indexMutex once the contents are published.
func (c *contents) indexClass(volume *Volume, isWritable bool) {
	if ids := c.writableByClass[volume.Class].update(volume.ID, isWritable); len(ids) > 0 {
		c.writableByClass[volume.Class] = ids
	} else {
		delete(c.writableByClass, volume.Class)
	}
}

func (t transition) configureCollection(command *ConfigureCollection) error {
	if err := t.state.CheckFinalized(); err != nil {
		return err
	}
	collections := t.collections.Load()
	settings, err := collections.Configure(command.Request)
	if err != nil {
		return err
	}
	if added := command.Request.GetAddedImportedVolumes(); len(added) > 0 && settings.IsPrivate && t.version.Get() >= version.Cluster5 {
		settings.ImportedVolumes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(settings.ImportedVolumes, added))))
	}
	settings.Revision = max(collections.Revision(), command.BaseRevision) + 1
	t.collections.Store(collections.Merge(settings))
	return nil
}

// classifyImport sets the class of an imported volume that has none. A recorded delete may have created its state before any importer.
func (t transition) classifyImport(state *protocol.ImportState, request *protocol.ChangeImportRequest) {
	collections := t.collections.Load()
	listedClass := collections.FindImportClass(request.Source)
	if state.Class == nil && !state.IsSwitched {
		state.Class = listedClass
	}
	if request.Action != protocol.ChangeImportRequest_OPEN {
		return
	}
	if settings := collections.Get(request.Collection); state.Class == nil && !state.IsSwitched {
		state.Class = collection.Class{Collection: settings.GetName(), IsPrivate: settings.GetIsPrivate()}.Encode()
	}
	if stored := collection.DecodeClass(state.Class); t.version.Get() >= version.Cluster5 && (!collections.HasClass(stored) || !stored.HasValidName()) {
		requested := collection.Class{Collection: request.Collection, IsPrivate: state.Class.GetIsPrivate()}
		if class, isResolved := collections.ResolveImportClass(state.Class, requested); isResolved && class == requested {
			state.Class = class.Encode()
		}
	}
	// The state is lost with its import volumes, after which forwarded reads must still need tokens.
	if settings := collections.Get(state.Class.GetCollection()); settings.GetIsPrivate() && listedClass == nil && t.version.Get() >= version.Cluster5 {
		listing := proto.CloneOf(settings)
		index, _ := slices.BinarySearch(listing.ImportedVolumes, request.Source)
		listing.Revision, listing.ImportedVolumes = collections.Revision()+1, slices.Insert(listing.ImportedVolumes, index, request.Source)
		t.collections.Store(collections.Merge(listing))
	}
}

// repairImportClasses stores the results of collection.Set.ResolveImportClass. It raises the revision of every
// import that has a collection, since a name may be corrupt only on other nodes or in the catalogs.
func (t transition) repairImportClasses() {
	for _, source := range t.state.ListImportSources(0, math.MaxInt) {
		previous, parts := t.getImport(source)
		if previous.GetClass().GetCollection() == "" {
			continue
		}
		var classes []collection.Class
		for _, part := range parts {
			classes = append(classes, part.Class)
		}
		class, _ := t.collections.Load().ResolveImportClass(previous.Class, classes...)
		state := proto.CloneOf(previous)
		state.Revision, state.Class = previous.Revision+1, class.Encode()
		t.storeImportState(parts, state)
	}
}

// checkClass keeps a volume from having another privacy than its collection.
func (t transition) checkClass(class collection.Class) error {
	if class.IsZero() {
		return nil
	}
	if !t.collections.Load().HasClass(class) {
		return newInvalidError("no collection matches the class %+v of a new volume", class)
	}
	return t.state.CheckFinalized()
}
