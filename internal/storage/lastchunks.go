package storage

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// lastFileCount bounds the seeks for each segment. A record follows its chunks, so only concurrent uploads change their order.
const lastFileCount = 16

// mayLackLastChunks reads the headers of the last files of each segment, since the index has no locations of chunks. It
// reports whether one has a chunk beyond chunkFileSizes, which is by segment number. It sorts files.
func (r *ReplicaStore) mayLackLastChunks(files []keyedEntry, chunkFileSizes map[uint32]int64) bool {
	slices.SortFunc(files, func(a, b keyedEntry) int { return cmp.Compare(b.location, a.location) })
	readCounts, isShort := map[uint32]int{}, false
	for _, file := range files {
		if readCounts[file.location.segment()]++; isShort || readCounts[file.location.segment()] > lastFileCount {
			continue
		}
		rec, err := r.readFileRecord(file.key, file.entry, vfs.PageSize)
		if err != nil {
			return true
		}
		for index := range rec.header.chunkCount() {
			pages := rec.header.getChunk(index).getPages()
			isShort = isShort || pages.start.offset()+pages.length > chunkFileSizes[pages.start.segment()]
		}
		rec.release()
	}
	return isShort
}
