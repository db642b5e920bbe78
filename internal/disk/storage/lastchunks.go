package storage

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// lastFileCount bounds the seeks for each segment. A record follows its chunks, so only concurrent uploads change their order.
const lastFileCount = 16

func (r *ReplicaStore) raiseChunkWatermark(h header) {
	for index := range h.chunkCount() {
		end := uint64(h.getChunk(index).getPages().getEnd())
		for current := r.chunkWatermark.Load(); current < end && !r.chunkWatermark.CompareAndSwap(current, end); {
			current = r.chunkWatermark.Load()
		}
	}
}

// mayLackLastChunks reads the headers of the last files of each segment, since the index has no locations of chunks. It reads
// all headers if the watermark is incomplete, if its chunk file ends before it, or if an earlier segment has chunks too. It
// reports whether one has a chunk beyond chunkFileSizes, which is by segment number. It sorts files.
func (r *ReplicaStore) mayLackLastChunks(files []keyedEntry, chunkFileSizes map[uint32]int64, watermark location) bool {
	slices.SortFunc(files, func(a, b keyedEntry) int { return cmp.Compare(b.location, a.location) })
	maxReadCount := lastFileCount
	for number, size := range chunkFileSizes {
		if r.isWatermarkIncomplete || number == watermark.segment() && size < watermark.offset() || number < watermark.segment() && size > 0 {
			maxReadCount = len(files)
		}
	}
	readCounts, isShort := map[uint32]int{}, false
	for _, file := range files {
		if readCounts[file.location.segment()]++; isShort || readCounts[file.location.segment()] > maxReadCount {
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
		r.raiseChunkWatermark(rec.header)
		rec.release()
	}
	if r.isWatermarkIncomplete && !isShort {
		if r.isWatermarkIncomplete = false; len(files) > 0 {
			_ = r.runCheckpoint(r.writeIndex) // After an error, the next process reads the headers again.
		}
	}
	return isShort
}
