package metadata

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// DeleteArchives hold the earlier recorded deletes of a reserved volume. Each is the state of an import volume of its own, so
// snapshots, catalogs and recoveries keep it, and no message or record grows with the number of deletes.
type DeleteArchives []*protocol.ImportState

// GetDeleteArchives returns the archives in the order of their creation. They include those of any state that was read before.
func (s *State) GetDeleteArchives(source uint32) DeleteArchives {
	return s.current.Load().getDeleteArchives(source)
}

func (c *contents) getDeleteArchives(source uint32) (archives DeleteArchives) {
	for _, part := range c.resolveVolumes(c.listParts(source)) {
		if part.Import.IsArchive {
			archives = append(archives, part.Import)
		}
	}
	return archives
}

// HasDeleted reports whether an archive has the delete of a file.
func (a DeleteArchives) HasDeleted(needleKey uint64, cookie uint32) bool {
	for _, archive := range a {
		keys := archive.DeletedKeys
		for index, _ := slices.BinarySearch(keys, needleKey); index < len(keys) && keys[index] == needleKey; index++ {
			if archive.DeletedCookies[index] == cookie {
				return true
			}
		}
	}
	return false
}

// FindDeleteArchive returns the id of the archive that has the delete of a file, or 0.
func (s *State) FindDeleteArchive(source uint32, needleKey uint64, cookie uint32) uint32 {
	c := s.current.Load()
	for _, part := range c.resolveVolumes(c.listParts(source)) {
		if part.Import.IsArchive && (DeleteArchives{part.Import}).HasDeleted(needleKey, cookie) {
			return part.ID
		}
	}
	return 0
}

// archiveDeletes moves the deletes of state to a new import volume. If that cannot be created, a later command tries again.
func (t transition) archiveDeletes(state *protocol.ImportState, part *NewVolume) {
	order := make([]int, len(state.DeletedKeys))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(state.DeletedKeys[a], state.DeletedKeys[b]) })
	archive := &protocol.ImportState{Source: state.Source, IsArchive: true, DeletedKeys: make([]uint64, len(order)), DeletedCookies: make([]uint32, len(order))}
	for sortedIndex, index := range order {
		archive.DeletedKeys[sortedIndex], archive.DeletedCookies[sortedIndex] = state.DeletedKeys[index], state.DeletedCookies[index]
	}
	if t.createVolume(part, archive) == nil {
		state.DeletedKeys, state.DeletedCookies, state.ArchiveCount = nil, nil, state.ArchiveCount+1
	}
}
