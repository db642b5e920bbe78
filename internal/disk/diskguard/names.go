package diskguard

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

// nameSet has the files that were opened through a guard, and not removed or renamed through it.
// If one of them has no name, something else has removed it, or has unmounted its file system.
type nameSet struct {
	mutex   sync.Mutex
	entries map[string]*nameEntry
}

// nameEntry stands for one file from before its open until after its removal, so the two may overlap.
type nameEntry struct {
	path                string
	isOpened, isRemoved atomic.Bool
}

func (e *nameEntry) newVanishedError() error {
	return fmt.Errorf("%s has vanished: it was removed, or its file system was unmounted", e.path)
}

func (s *nameSet) getEntry(path string) *nameEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries == nil {
		s.entries = map[string]*nameEntry{}
	}
	if s.entries[path] == nil {
		s.entries[path] = &nameEntry{path: path}
	}
	return s.entries[path]
}

// beginRemoval must precede a call that may unlink path, and the result must follow it.
func (s *nameSet) beginRemoval(path string) (endRemoval func()) {
	s.getEntry(path).isRemoved.Store(true)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if entry := s.entries[path]; entry != nil && entry.isRemoved.Load() {
			delete(s.entries, path)
		}
	}
}

// checkListing fails if the sorted base names from listNames lack a file that existed throughout that call.
func (s *nameSet) checkListing(listNames func() ([]string, error)) error {
	s.mutex.Lock()
	expected := slices.Collect(maps.Values(s.entries))
	s.mutex.Unlock()
	expected = slices.DeleteFunc(expected, func(entry *nameEntry) bool { return !entry.isOpened.Load() })
	names, err := listNames()
	if err != nil {
		return err
	}
	for _, entry := range expected {
		if _, found := slices.BinarySearch(names, filepath.Base(entry.path)); !found && !entry.isRemoved.Load() {
			return entry.newVanishedError()
		}
	}
	return nil
}
