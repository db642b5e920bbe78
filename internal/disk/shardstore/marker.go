package shardstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// markerPrefix and the id of a shard name an empty file, which records that the shard is corrupt.
const markerPrefix = "corrupt-"

func (s *Store) getMarkerPath(id shard.ID) string {
	return filepath.Join(s.directory, markerPrefix+id.String())
}

// MarkCorrupt durably adds id to the result of LoadMarkers.
func (s *Store) MarkCorrupt(id shard.ID) error {
	file, err := s.system.OpenFile(s.getMarkerPath(id), os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.system.SyncDir(s.directory))
}

// RemoveMarker undoes MarkCorrupt, if that was called. The marker may return after a crash.
func (s *Store) RemoveMarker(id shard.ID) error {
	if err := s.system.Remove(s.getMarkerPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// LoadMarkers returns those of ids that are marked as corrupt, and removes all other markers.
func (s *Store) LoadMarkers(ids []shard.ID) (marked []shard.ID, err error) {
	names, err := s.system.ReadDir(s.directory)
	markers := map[string]bool{}
	for _, name := range names {
		if strings.HasPrefix(name, markerPrefix) {
			markers[filepath.Join(s.directory, name)] = true
		}
	}
	for _, id := range ids {
		if path := s.getMarkerPath(id); markers[path] {
			marked = append(marked, id)
			delete(markers, path)
		}
	}
	for path := range markers {
		err = errors.Join(err, s.system.Remove(path))
	}
	return marked, err
}
