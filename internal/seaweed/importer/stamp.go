package importer

import (
	"cmp"
	"encoding/binary"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// stamp is stored with each entry of a volume's map, big-endian, and says which version of the key that is.
//
// SeaweedFS acknowledges a request only if all replicas apply it. So replicas with equal revisions have equal counts of
// deletes and writes unless one is behind, and the counts order versions without a clock and without a read of the
// .dat file. A vacuum resets the counts. Across revisions, the append times decide.
type stamp struct {
	Revision, DeleteCount, WriteCount uint16
	// IsManifest is set if Checksum is that of a manifest, and not of the file that it describes.
	IsManifest bool
	// IsInferred is set for a key that a vacuumed replica lacks. Time is then that replica's last change.
	IsInferred bool
	// Time is the append time in Unix nanoseconds, or 0 if that is unknown.
	Time int64
	// Checksum is the CRC-32C of the content, and NameChecksum that of the name.
	// For a delete, Checksum is the cookie of its tombstone, or 0 if that is unknown.
	Checksum, NameChecksum uint32
}

func newStamp(replica *format.Replica, entry format.Entry) stamp {
	return stamp{Revision: replica.Revision, DeleteCount: entry.DeleteCount, WriteCount: entry.WriteCount}
}

func (s stamp) encode() (encoded importclient.Stamp) {
	_, _ = binary.Encode(encoded[:], binary.BigEndian, &s) // The sizes are equal.
	return encoded
}

func decodeStamp(encoded importclient.Stamp) (s stamp) {
	_, _ = binary.Decode(encoded[:], binary.BigEndian, &s)
	return s
}

// mayFollow reports, from the index alone, whether s may be a later version than held.
func (s stamp) mayFollow(held stamp) bool {
	switch {
	case s.Revision == held.Revision:
		return cmp.Or(cmp.Compare(s.DeleteCount, held.DeleteCount), cmp.Compare(s.WriteCount, held.WriteCount)) > 0
	case s.Revision > held.Revision:
		return true
	case held.IsInferred:
		return s.WriteCount > 0
	}
	// The only write since an earlier vacuum is no later than what has survived a later one.
	return s.DeleteCount > 0 || s.WriteCount > 1
}

// follows reports whether s, which mayFollow held and has its Time, is a later version.
func (s stamp) follows(held stamp) bool {
	switch {
	case s.Revision == held.Revision:
		return true
	case s.Revision > held.Revision && held.IsInferred:
		return true // The file has survived a vacuum, so the other replica had missed its upload.
	case s.Time == 0 || held.Time == 0:
		return s.Revision > held.Revision
	}
	return s.Time > held.Time
}
