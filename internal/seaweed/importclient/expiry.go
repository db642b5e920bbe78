package importclient

import (
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// addGrant requires the mutex.
func (w *partWriter) addGrant(response *protocol.ChangeImportResponse, expiresAtUnix int64) error {
	if response.ExpiresAtUnix != expiresAtUnix {
		return errors.New("a file with a TTL needs a cluster of release 0.4.0, after smalti admin finalize")
	}
	first, err := fileid.Parse(response.Batch)
	if err != nil {
		return err
	}
	w.grants[expiresAtUnix] = &grant{next: first, token: response.Token}
	if expiresAtUnix != 0 {
		w.expiryMarks[first.Volume] = w.expiryMarks[first.Volume].AddRange(first.BaseKey, first.BaseKey+uint32(first.BatchCount), expiresAtUnix)
	}
	return nil
}

func (w *partWriter) hasExpiry(file uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	part, key := protocol.UnpackFile(file)
	_, found := w.expiryMarks[part].FindExpiry(key)
	return found
}

// loadExpiries treats a file that has expired before the cutover as removed at the source, where an overwrite
// may yet renew it. Until the cutover, every delete through this cluster is recorded, so it cannot be mistaken for an expiry.
func (s *Session) loadExpiries(parts []*protocol.ImportPart) {
	for _, part := range parts {
		if len(part.ExpiryMarks) > 0 {
			s.writer.expiryMarks[part.Volume] = part.ExpiryMarks
		}
	}
	if s.isSwitched || len(s.writer.expiryMarks) == 0 {
		return
	}
	s.entries = slices.Clone(s.entries)
	for index := range s.entries {
		entry := &s.entries[index]
		if s.tombstones.hasFile(entry.File) && s.writer.hasExpiry(entry.File) && !s.tombstones.recorded[recordedDelete{entry.Key, entry.Cookie}] {
			entry.File, entry.ChunkList, s.isDirty = 0, 0, true
		}
	}
}

func (s *Session) supersedesExpiringFile(key uint64, cookie uint32) bool {
	s.mutex.Lock()
	previous, _ := s.findLocked(key)
	supersedes := s.isSwitched && previous.Cookie == cookie
	s.mutex.Unlock()
	return supersedes && (s.writer.hasExpiry(previous.File) || s.writer.hasExpiry(previous.Superseded))
}

// MayHaveExpired reports whether an expiry after the cutover may be what has deleted an id. Its tombstone equals that
// of a client's delete, so the id cannot return. hasTTL stands for the expiry times of an import volume that was dropped.
func (s *Session) MayHaveExpired(key uint64, cookie uint32, hasTTL bool) bool {
	s.mutex.Lock()
	isUnrecorded := s.isSwitched && !s.tombstones.recorded[recordedDelete{key, cookie}]
	s.mutex.Unlock()
	return isUnrecorded && (hasTTL || s.supersedesExpiringFile(key, cookie))
}
