package importer

import (
	"context"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// A replica with a damaged cookie accepts the delete of the damaged id, which the other replicas refuse.
// So a tombstone deletes an id, and not every copy of its key.

// vacuumTombstoneCookie replaces the file's cookie in the tombstone of a delete that SeaweedFS applied during a vacuum.
const vacuumTombstoneCookie = 0x12345678

// deletesOtherID reports whether the tombstone f is that of another id than the held file's.
// A delete without a check of the cookie has the cookie 0.
func (f *file) deletesOtherID(r replica) bool {
	if f.Needle == nil || !f.held.IsLive || !isDeleteOfOtherID(f.version, f.held.stamp, f.held.Cookie) {
		return false
	}
	// If the replica has had the held id, the tombstone is damaged, or the key was used again.
	var earlier []format.Entry
	for entry := range r.ListAllEntries() {
		if entry.Key == f.Key && entry.IsSuperseded {
			earlier = append(earlier, entry)
		}
	}
	for run := range r.SplitIntoRuns(earlier) {
		for _, entry := range run.Entries {
			needle, err := run.ReadNeedle(entry)
			if err == nil && (needle.Cookie == f.held.Cookie || !entry.IsDeleted() && hasOtherContent(needle, f.held.Checksum)) {
				return false
			}
		}
	}
	return true
}

func hasOtherContent(needle *format.Needle, checksum uint32) bool {
	copied := file{Needle: needle}
	_, err := copied.readChecksums()
	return err == nil && copied.version.Checksum != checksum
}

// isDeleteOfOtherID reports whether tombstone is the first delete after the version live, and names another cookie.
func isDeleteOfOtherID(tombstone, live stamp, cookie uint32) bool {
	isNextDelete := tombstone.Revision != live.Revision || tombstone.DeleteCount == live.DeleteCount+1
	return tombstone.WriteCount == 0 && isNextDelete && tombstone.Checksum != 0 && tombstone.Checksum != cookie
}

// saveUndeletedID imports f, whose key has the tombstone of another id.
func (p *pass) saveUndeletedID(ctx context.Context, f *file) error {
	f.isDisputed = true
	size, err := f.readChecksums()
	if err != nil {
		return err
	}
	deletedID := fileid.Needle{Volume: p.job.volumeID, Key: f.Key, Cookie: f.held.Checksum}
	p.warn(f, fmt.Sprintf("it is imported, because the delete of its key was that of another id, %s", deletedID))
	return p.saveFile(ctx, f, size)
}
