package salvage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// volume is what the disks have of one volume.
type volume struct {
	volumeIdentity
	// newest is the last state before any drop, or nil if no catalog has one.
	newest    *protocol.Volume
	isDropped bool
	entries   []*catalog.Entry
	replicas  []replica
	stripes   []*storedStripe
	// expectedKeys are named by a record, an index or a catalog, whether or not their records remain.
	expectedKeys, tombstones bitmap.Bitmap
	// lacksDeletes is set if the disks have its files, and no record of their deletes.
	lacksDeletes bool
	// gaps describe why the volume may have had further keys.
	gaps []string
}

type replica struct {
	*storage.ReplicaStore
	catalog *catalog.Catalog
}

func (v *volume) addEntry(entry *catalog.Entry) {
	v.entries = append(v.entries, entry)
	if entry.Volume.IsDropped() {
		v.isDropped = true
	} else if entry.Volume.Epoch > v.newest.GetEpoch() {
		v.newest = entry.Volume
	}
}

// areDeletesFromClients is false if the volume may be an import volume. An importer also deletes the files
// that it has replaced, which are live in a history that lacks that pass.
func (v *volume) areDeletesFromClients() bool {
	return v.newest.GetImport() == nil && (v.newest != nil || v.isDropped || v.precedesCatalogs)
}

// isSavedContent reports whether the disks prove that found, which is one of the copies of key, was committed.
func (v *volume) isSavedContent(key uint32, found storedCopy, copies []storedCopy) bool {
	digest := found.Digest
	for _, entry := range v.entries {
		if pinned := entry.PinnedDigests[key]; pinned != nil {
			return bytes.HasPrefix(pinned, digest[:])
		}
	}
	for _, r := range v.replicas {
		if mark := r.catalog.GetMark(v.id, key); mark != 0 {
			return mark == catalog.ComputeMark(digest[:])
		}
	}
	return found.isCommitted || v.hasEqualCopies(key, found, copies)
}

// hasEqualCopies reports whether two replicas of a volume from before the commit marks have the content of found. A cluster serves such a file.
func (v *volume) hasEqualCopies(key uint32, found storedCopy, copies []storedCopy) bool {
	hasMarks := !v.precedesCatalogs && (v.newest == nil || v.newest.FormatVersion() >= version.Cluster3)
	if hasMarks || slices.ContainsFunc(v.entries, func(entry *catalog.Entry) bool { return slices.Contains(entry.UncommittedKeys, key) }) {
		return false
	}
	return slices.ContainsFunc(copies, func(other storedCopy) bool {
		return other.replicaID != found.replicaID && other.Digest == found.Digest && other.Checksum == found.Checksum
	})
}

// mergeKeys follows the addition of all evidence. It completes expectedKeys and tombstones.
func (v *volume) mergeKeys() {
	for _, r := range v.replicas {
		stored, deleted, damage := r.ListAllKeys()
		v.expectedKeys.AddAll(stored)
		v.tombstones.AddAll(deleted)
		if damage != nil {
			v.gaps = append(v.gaps, describeDamage(r, damage))
		}
	}
	// Only the catalog tells a later delete of a disputed key from its void tombstone.
	v.tombstones = v.tombstones.Subtract(bitmap.New(v.newest.GetDisputedKeys()))
	for _, entry := range v.entries {
		v.tombstones.AddAll(entry.Deleted)
	}
	v.expectedKeys.AddAll(v.tombstones)
}

// findVolumes returns the volumes with id, of a slice that is sorted by id.
func findVolumes(volumes []*volume, id uint32) []*volume {
	start := sort.Search(len(volumes), func(index int) bool { return volumes[index].id >= id })
	end := sort.Search(len(volumes), func(index int) bool { return volumes[index].id > id })
	return volumes[start:end]
}
