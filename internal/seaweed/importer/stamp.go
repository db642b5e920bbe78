package importer

import (
	"cmp"
	"encoding/binary"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// stamp is stored with each entry of a volume's map, big-endian, and says which version of the key that is.
//
// SeaweedFS acknowledges a request only if all replicas apply it. So replicas that were never vacuumed have equal counts
// of deletes and writes unless one is behind. A vacuum resets the counts and removes tombstones, at another time in each
// replica, so it leaves no order. The append times stem from several clocks: they can dispute an order, but never give one.
type stamp struct {
	Revision    uint16 `json:",omitempty"`
	DeleteCount uint16 `json:",omitempty"`
	WriteCount  uint16 `json:",omitempty"`
	// IsManifest is set if Checksum is that of a manifest, and not of the file that it describes.
	IsManifest bool `json:",omitempty"`
	// IsInferred is set for a delete that has no tombstone.
	IsInferred bool `json:",omitempty"`
	// Time is the append time in Unix nanoseconds, or 0 if that is unknown.
	Time int64 `json:",omitempty"`
	// Checksum is the CRC-32C of the content. For a delete, it is the cookie of its tombstone, or 0 if that is unknown.
	Checksum     uint32 `json:",omitempty"`
	NameChecksum uint32 `json:",omitempty"`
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

// inferDelete returns the stamp of a delete of s that has no tombstone.
func (s stamp) inferDelete() stamp {
	return stamp{Revision: s.Revision, Time: s.Time, IsInferred: true}
}

// isListed reports whether s stems from an index entry.
func (s stamp) isListed() bool { return s.DeleteCount > 0 || s.WriteCount > 0 }

func (s stamp) hasEqualCounts(other stamp) bool {
	return s.Revision == other.Revision && s.DeleteCount == other.DeleteCount && s.WriteCount == other.WriteCount
}

// hasHigherCounts reports whether both are index entries of one revision, and s has had more requests.
func (s stamp) hasHigherCounts(other stamp) bool {
	return s.Revision == other.Revision && other.isListed() &&
		cmp.Or(cmp.Compare(s.DeleteCount, other.DeleteCount), cmp.Compare(s.WriteCount, other.WriteCount)) > 0
}

// precedes reports whether the replica of s appears to have missed the request of later. If s is listed, failed and lost requests can give that appearance.
func (s stamp) precedes(later stamp) bool {
	if s.Revision > 0 || s.IsInferred || !later.isListed() {
		return false
	}
	isDisputedByTime := later.Time != 0 && s.Time > later.Time
	return !s.isListed() || later.hasHigherCounts(s) && !isDisputedByTime
}

// mayFollow reports whether s shows any sign of a request after held. That is necessary for a change, and not sufficient.
func (s stamp) mayFollow(held stamp) bool {
	if !s.isListed() {
		return s.Revision > held.Revision
	}
	// A vacuum also raises the revision of a replica that has lost the held request.
	mayBeOutdated := s.DeleteCount == 0 && s.WriteCount == 1 && s.Time != 0 && held.Time != 0
	isLaterByTime := held.Time != 0 && s.Time > held.Time || held.Time == 0 && held.IsInferred
	return s.hasHigherCounts(held) || isLaterByTime || s.Revision > held.Revision && !mayBeOutdated
}

// isBetterEvidence reports whether s should replace held, which has the same result. The lowest revision proves the most.
func (s stamp) isBetterEvidence(held stamp) bool {
	return held.IsInferred || s.Revision < held.Revision || s.hasHigherCounts(held)
}
