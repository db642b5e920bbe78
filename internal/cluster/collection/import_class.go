package collection

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// Release 0.4.0 overwrites the collection name in protocol.ImportState.Class when it loads a snapshot, and copies the
// result to the classes of the import volumes at the next change of the import. The name keeps its length, and the class its privacy.

// HasClass reports whether a volume may be created with class.
func (s *Set) HasClass(class Class) bool {
	settings := s.Find(class.Collection)
	return settings != nil && settings.IsPrivate == class.IsPrivate
}

// HasValidName reports whether the name of class is one that users or the system can give a collection.
// A rebuild creates a collection for any other name that an import has.
func (c Class) HasValidName() bool {
	return c.Collection == "" || IsReserved(c.Collection) || namePattern.MatchString(c.Collection)
}

// ResolveImportClass returns the true class of an import, from that of its state and those of its import volumes.
// It never changes the privacy. If the name cannot be derived, it returns stateClass and false.
func (s *Set) ResolveImportClass(stateClass *protocol.VolumeClass, volumeClasses ...Class) (_ Class, isResolved bool) {
	stored := DecodeClass(stateClass)
	if stored.Collection == "" {
		return stored, true
	}
	isCandidate := func(class Class) bool {
		return class.IsPrivate == stored.IsPrivate && len(class.Collection) == len(stored.Collection) && namePattern.MatchString(class.Collection) && s.HasClass(class)
	}
	// The class of a volume is overwritten later than that of the state, which may have become the name of another collection.
	for _, class := range volumeClasses {
		if isCandidate(class) {
			return class, true
		}
	}
	// A valid name may be that of a collection whose settings a rebuild has lost.
	if namePattern.MatchString(stored.Collection) {
		return stored, s.HasClass(stored)
	}
	var candidates []Class
	for _, settings := range s.List() {
		if class := (Class{settings.Name, settings.IsPrivate, stored.TTLSeconds}); isCandidate(class) {
			candidates = append(candidates, class)
		}
	}
	if len(candidates) != 1 {
		return stored, false
	}
	return candidates[0], true
}

// CheckAddedImportVolume fails if the metadata nodes could disagree on a further import volume of state.
// Below cluster version 5, those with a corrupt name refuse it, and the others create it.
func CheckAddedImportVolume(state *protocol.ImportState, clusterVersion version.Cluster) error {
	if state.GetClass().GetCollection() == "" || clusterVersion >= version.Cluster5 {
		return nil
	}
	return fmt.Errorf(`volume %d has a collection, so another import volume needs cluster version %d; upgrade all nodes, run "smalti admin finalize", and repeat the import`,
		state.Source, version.Cluster5)
}
