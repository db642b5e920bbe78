package importclient

import (
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// findMissingFiles returns the files of entries that are in a lost stripe, have no holder, or have no commit, as after a restore that skipped them.
func findMissingFiles(entries []needlemap.Entry, parts []*protocol.ImportPart) map[uint64]bool {
	partsByID, files := map[uint32]*protocol.ImportPart{}, map[uint64]bool{}
	for _, part := range parts {
		partsByID[part.Volume] = part
	}
	for _, entry := range entries {
		for _, file := range [...]uint64{entry.File, entry.Superseded} {
			id, key := protocol.UnpackFile(file)
			if part := partsByID[id]; part != nil && !part.IsLost && (part.HasLostStripe || bitmap.Bitmap(part.WithoutHolder).Contains(key) || !bitmap.Bitmap(part.Committed).Contains(key)) {
				files[file] = true
			}
		}
	}
	return files
}

// CountMissingFiles returns the number of live entries that the cluster may be unable to serve, and that NeedsCopy excludes:
// a new copy could undo a delete that reaches only the old file, or that of a chunked file whose chunk list is missing.
func (s *Session) CountMissingFiles() (fileCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.mergeChangesLocked() {
		if (s.missingFiles[entry.File] || s.missingFiles[entry.Superseded]) && s.tombstones.describe(entry).State == Live {
			fileCount++
		}
	}
	return fileCount
}
