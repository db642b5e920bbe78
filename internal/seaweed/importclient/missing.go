package importclient

import (
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// findMissingFiles returns the undeleted files of entries that are in a lost stripe, have no holder, or have no commit,
// as after a restore that skipped them. Unlike those of a lost part, they can still get a tombstone.
func findMissingFiles(entries []needlemap.Entry, parts []*protocol.ImportPart) map[uint64]bool {
	partsByID, files := map[uint32]*protocol.ImportPart{}, map[uint64]bool{}
	for _, part := range parts {
		partsByID[part.Volume] = part
	}
	for _, entry := range entries {
		for _, file := range [...]uint64{entry.File, entry.Superseded, entry.ChunkList} {
			id, key := protocol.UnpackFile(file)
			part := partsByID[id]
			if part == nil || part.IsLost || bitmap.Bitmap(part.Deleted).Contains(key) {
				continue
			}
			if part.HasLostStripe || bitmap.Bitmap(part.WithoutHolder).Contains(key) || !bitmap.Bitmap(part.Committed).Contains(key) {
				files[file] = true
			}
		}
	}
	return files
}

// isReleasableLocked reports whether entry must lose its superseded file: it has no file, or reads fail at the superseded one.
func (s *Session) isReleasableLocked(entry needlemap.Entry) bool {
	return entry.Superseded != 0 && (entry.File == 0 || s.missingFiles[entry.Superseded]) && s.tombstones.describe(entry).State != Deleted
}

func (s *Session) listReleasableEntriesLocked(entries []needlemap.Entry) (releasable []needlemap.Entry) {
	for _, entry := range entries {
		if s.isReleasableLocked(entry) {
			releasable = append(releasable, entry)
		}
	}
	return releasable
}
