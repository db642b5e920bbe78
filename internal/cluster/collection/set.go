package collection

import (
	"maps"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// MaxCount keeps the settings of all collections within one message of under 1 MiB.
const MaxCount = 4096

// Set has the newest known settings of each configured collection. It is immutable, as are its elements. A nil Set is empty.
type Set struct {
	byName   map[string]*protocol.Collection
	revision uint64
	// withImports has those of byName that have imported volumes, sorted by name.
	withImports []*protocol.Collection
}

// Merge returns the set with those of updates whose revisions are higher than its own. It shares no memory with updates.
func (s *Set) Merge(updates ...*protocol.Collection) *Set {
	merged := s
	for _, update := range updates {
		if update.Revision <= merged.Get(update.Name).GetRevision() {
			continue
		}
		if merged == s {
			merged = &Set{byName: map[string]*protocol.Collection{}}
			if s != nil {
				merged.byName, merged.revision = maps.Clone(s.byName), s.revision
			}
		}
		stored := copySettings(update)
		merged.byName[stored.Name], merged.revision = stored, max(merged.revision, stored.Revision)
	}
	if merged != s {
		merged.withImports = slices.DeleteFunc(merged.List(), func(settings *protocol.Collection) bool { return len(settings.ImportedVolumes) == 0 })
	}
	return merged
}

// copySettings also copies the strings, which in a decoded message refer to its buffer.
func copySettings(settings *protocol.Collection) *protocol.Collection {
	encoded, _ := settings.MarshalVT() // Neither step fails for a message without required fields.
	copied := new(protocol.Collection)
	_ = copied.UnmarshalVT(encoded)
	return copied
}

// Get returns nil unless the collection was configured.
func (s *Set) Get(name string) *protocol.Collection {
	if s == nil {
		return nil
	}
	return s.byName[name]
}

var unconfiguredDefault = new(protocol.Collection)

// Find is Get, but also returns the default and the reserved collections, which exist without a configuration.
func (s *Set) Find(name string) *protocol.Collection {
	switch settings := s.Get(name); {
	case settings != nil:
		return settings
	case name == "":
		return unconfiguredDefault
	case IsReserved(name):
		return &protocol.Collection{Name: strings.Clone(name), IsPrivate: true}
	}
	return nil
}

// FindImportClass returns the class of the private collection that lists a reserved volume id, or nil.
func (s *Set) FindImportClass(volume uint32) *protocol.VolumeClass {
	if s == nil {
		return nil
	}
	for _, settings := range s.withImports {
		if _, isListed := slices.BinarySearch(settings.ImportedVolumes, volume); isListed {
			return &protocol.VolumeClass{Collection: settings.Name, IsPrivate: true}
		}
	}
	return nil
}

// Revision returns the highest revision of any collection.
func (s *Set) Revision() uint64 {
	if s == nil {
		return 0
	}
	return s.revision
}

// Len returns the number of configured collections.
func (s *Set) Len() int {
	if s == nil {
		return 0
	}
	return len(s.byName)
}

// List returns the configured collections, sorted by name.
func (s *Set) List() []*protocol.Collection { return s.ListAfter(0) }

// ListAfter returns the collections that changed after revision, sorted by name.
func (s *Set) ListAfter(revision uint64) (changed []*protocol.Collection) {
	if s.Revision() <= revision {
		return nil
	}
	for _, settings := range s.byName {
		if settings.Revision > revision {
			changed = append(changed, settings)
		}
	}
	slices.SortFunc(changed, func(a, b *protocol.Collection) int { return strings.Compare(a.Name, b.Name) })
	return changed
}
