package salvage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// importedVolume is what the import volumes and the archives of one SeaweedFS volume have together.
type importedVolume struct {
	source uint32
	class  *protocol.VolumeClass
	// ids has the SeaweedFS id of each packed file that is, or was, the content of one.
	ids map[uint64]string
	// hasLastMap is set if ids stems from the last map that any catalog names.
	hasLastMap bool
	deletedIDs map[string]bool
	// lacksDeletes is set if an archive of recorded deletes is on none of the disks.
	lacksDeletes bool
}

// groupImportVolumes returns the import volumes and the archives by their reserved id, in the order of volumes.
func groupImportVolumes(volumes []*volume) map[uint32][]*volume {
	partsBySource := map[uint32][]*volume{}
	for _, v := range volumes {
		if state := v.newest.GetImport(); state != nil {
			partsBySource[state.Source] = append(partsBySource[state.Source], v)
		}
	}
	return partsBySource
}

// exportImport exports the parts of one reserved id. volumes is sorted by id.
func (d destination) exportImport(ctx context.Context, parts, volumes []*volume) error {
	imported := &importedVolume{source: parts[0].newest.Import.Source, ids: map[uint64]string{}, deletedIDs: map[string]bool{}}
	imported.loadMap(ctx, imported.loadStates(parts), volumes)
	if imported.lacksDeletes {
		cause := fmt.Sprintf("no directory has all archives of the recorded deletes of imported volume %d", imported.source)
		parts[0].gaps = append(parts[0].gaps, cause)
	}
	for _, id := range slices.Sorted(maps.Keys(imported.deletedIDs)) {
		if err := d.report(Record{State: Deleted, ID: id, Volume: parts[0].id}); err != nil {
			return err
		}
	}
	for _, part := range parts {
		if err := (&exporter{volume: part, destination: d, imported: imported}).exportVolume(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (v *importedVolume) formatID(key uint64, cookie uint32) string {
	return fileid.Needle{Volume: v.source, Key: key, Cookie: cookie}.String()
}

// loadStates adds the class and the recorded deletes of parts. It returns the states that name a map, the newest first.
func (v *importedVolume) loadStates(parts []*volume) (mapStates []*protocol.ImportState) {
	var archiveCount, expectedArchiveCount uint32
	for _, part := range parts {
		if part.newest.Import.IsArchive {
			archiveCount++
		}
		states := []*protocol.ImportState{part.newest.Import}
		for _, entry := range part.entries {
			states = append(append(states, entry.Volume.GetImport()), entry.MissedImports...)
		}
		for _, state := range states {
			for index, key := range state.GetDeletedKeys() {
				v.deletedIDs[v.formatID(key, state.DeletedCookies[index])] = true
			}
			v.class, expectedArchiveCount = cmp.Or(v.class, state.GetClass()), max(expectedArchiveCount, state.GetArchiveCount())
			if state.GetMapFile() != 0 {
				mapStates = append(mapStates, state)
			}
		}
	}
	v.lacksDeletes = archiveCount < expectedArchiveCount
	slices.SortStableFunc(mapStates, func(a, b *protocol.ImportState) int { return cmp.Compare(b.Revision, a.Revision) })
	return slices.CompactFunc(mapStates, func(a, b *protocol.ImportState) bool { return a.MapFile == b.MapFile })
}

// loadMap adds the ids of the first intact map of mapStates.
//
// An importer deletes a map before the files that only it names, and after the cutover nothing else
// deletes a file of a live id. So a tombstone of a file in a map without one is the delete of its id.
func (v *importedVolume) loadMap(ctx context.Context, mapStates []*protocol.ImportState, volumes []*volume) {
	hasTombstone := func(file uint64) bool {
		id, key := protocol.UnpackFile(file)
		return slices.ContainsFunc(findVolumes(volumes, id), func(part *volume) bool {
			isPart := part.newest.GetImport().GetSource() == v.source
			return isPart && part.tombstones.Contains(key) || part.isDropped && (isPart || part.newest == nil)
		})
	}
	for index, state := range mapStates {
		entries, isIntact := v.readMap(ctx, state.MapFile, volumes)
		if !isIntact {
			continue
		}
		v.hasLastMap = index == 0 && !hasTombstone(state.MapFile)
		for _, entry := range entries {
			id := v.formatID(entry.Key, entry.Cookie)
			if v.hasLastMap && state.IsSwitched && (hasTombstone(entry.File) || hasTombstone(entry.Superseded)) {
				v.deletedIDs[id] = true
			}
			if v.ids[entry.File] = id; v.deletedIDs[id] {
				v.ids[entry.Superseded], v.ids[entry.ChunkList] = id, id
			}
		}
		return
	}
}

// readMap returns false if no copy is intact. The export of the file reports that damage.
func (v *importedVolume) readMap(ctx context.Context, file uint64, volumes []*volume) (entries []needlemap.Entry, isIntact bool) {
	id, key := protocol.UnpackFile(file)
	for _, part := range findVolumes(volumes, id) {
		if part.newest.GetImport().GetSource() != v.source {
			continue
		}
		copies, _ := part.listCopies(ctx, key)
		for _, found := range copies {
			var content bytes.Buffer
			if part.copyContent(&content, found) == nil {
				entries, _, err := needlemap.Decode(content.Bytes())
				return entries, err == nil
			}
		}
	}
	return nil, false
}
