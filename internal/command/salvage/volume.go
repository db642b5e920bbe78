package salvage

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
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
	// expectedKeys are named by an index or a catalog, whether or not their records remain.
	expectedKeys, indexedTombstones bitmap.Bitmap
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

// isSavedContent reports whether the catalogs prove that a copy of key was committed.
func (v *volume) isSavedContent(key uint32, found storedCopy) bool {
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
	return found.isCommitted
}

// listRecordedDeletes returns the SeaweedFS ids that clients deleted before the cutover.
func (v *volume) listRecordedDeletes() (ids []string) {
	for _, entry := range v.entries {
		state := entry.Volume.GetImport()
		for index, key := range state.GetDeletedKeys() {
			ids = append(ids, fileid.Needle{Volume: state.Source, Key: key, Cookie: state.DeletedCookies[index]}.String())
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// loadImportedIDs returns the SeaweedFS ids by key, or none if volumes, which is sorted by id, lacks an intact map.
func (v *volume) loadImportedIDs(ctx context.Context, volumes []*volume) map[uint32]string {
	state, ids := v.newest.GetImport(), map[uint32]string{}
	mapVolume, mapKey := protocol.UnpackFile(state.GetMapFile())
	index, found := slices.BinarySearchFunc(volumes, mapVolume, func(other *volume, id uint32) int { return cmp.Compare(other.id, id) })
	for ; found && index < len(volumes) && volumes[index].id == mapVolume; index++ {
		if volumes[index].newest.GetImport().GetSource() != state.GetSource() {
			continue
		}
		for _, entry := range volumes[index].readMap(ctx, mapKey) {
			if part, key := protocol.UnpackFile(entry.File); part == v.id {
				ids[key] = fileid.Needle{Volume: state.GetSource(), Key: entry.Key, Cookie: entry.Cookie}.String()
			}
		}
	}
	return ids
}

// readMap returns nil if no copy is intact. The export of key reports that damage.
func (v *volume) readMap(ctx context.Context, key uint32) []needlemap.Entry {
	copies, _ := v.listCopies(ctx, key)
	for _, found := range copies {
		var content bytes.Buffer
		if v.copyContent(&content, found) == nil {
			entries, _, _ := needlemap.Decode(content.Bytes())
			return entries
		}
	}
	return nil
}
