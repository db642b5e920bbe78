package importclient

import (
	"errors"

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

func (w *partWriter) hasExpiry(file uint64) bool { return w.findExpiry(file) != 0 }

func (w *partWriter) findExpiry(file uint64) (expiresAtUnix int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	part, key := protocol.UnpackFile(file)
	expiresAtUnix, _ = w.expiryMarks[part].FindExpiry(key)
	return expiresAtUnix
}

// FindExpiry returns when the file of key expires, or 0 if it has no file or no expiry.
func (s *Session) FindExpiry(key uint64) (expiresAtUnix int64) {
	s.mutex.Lock()
	entry, _ := s.findLocked(key)
	s.mutex.Unlock()
	return s.writer.findExpiry(entry.File)
}

// loadExpiries treats a file that has expired before the cutover as removed at the source, where an overwrite
// may yet renew it. Until the cutover, every delete through this cluster is recorded, so it cannot be mistaken for an expiry.
func (s *Session) loadExpiries(parts []*protocol.ImportPart) {
	for _, part := range parts {
		if len(part.ExpiryMarks) > 0 {
			s.writer.expiryMarks[part.Volume] = part.ExpiryMarks
		}
	}
	if s.isSwitched {
		return
	}
	for index := range s.entries {
		entry := &s.entries[index]
		if !s.tombstones.hasFile(entry.File) || s.tombstones.recorded[recordedDelete{entry.Key, entry.Cookie}] {
			continue
		}
		if s.writer.hasExpiry(entry.File) {
			entry.File, entry.ChunkList, s.isDirty = 0, 0, true
		}
	}
}

func (s *Session) supersedesExpiringFile(key uint64, cookie uint32) bool {
	s.mutex.Lock()
	previous, _ := s.findLocked(key)
	previous.File, previous.Superseded = s.omitLostFile(previous.File), s.omitLostFile(previous.Superseded)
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
