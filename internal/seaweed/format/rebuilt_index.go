package format

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// restoreRebuiltIndex returns the entries that the index had before a "weed fix". That keeps only the last upload
// and the last delete of a key, in this order, which changes the key's counts without a new revision.
func (r *Replica) restoreRebuiltIndex(entries []Entry, firstOffset int64) []Entry {
	for index := 1; index < len(entries); index++ {
		upload, tombstone := entries[index-1], entries[index]
		isReversed := upload.Key == tombstone.Key && tombstone.IsDeleted() && tombstone.offset < upload.offset
		if isReversed && r.hasHeader(tombstone) && r.hasHeader(upload) {
			entries[index-1], entries[index] = tombstone, upload
		}
	}
	unindexed := r.findUnindexedNeedles(entries, firstOffset)
	if len(unindexed) == 0 {
		return entries
	}
	for _, e := range entries {
		if unindexed[e.Key] != nil && !r.hasHeader(e) {
			delete(unindexed, e.Key) // An entry with a damaged offset leaves its own needle unindexed.
		}
	}
	restored := make([]Entry, 0, len(entries)+len(unindexed))
	for _, e := range entries {
		for omitted := unindexed[e.Key]; len(omitted) > 0 && omitted[0].offset < e.offset; omitted = omitted[1:] {
			restored, unindexed[e.Key] = append(restored, omitted[0]), omitted[1:]
		}
		restored = append(restored, e)
	}
	return restored
}

func (r *Replica) hasHeader(e Entry) bool {
	_, err := readHeader(r.data, e)
	return e.offset != 0 && err == nil
}

// findUnindexedNeedles returns the needles between those of entries, by key and in offset order.
func (r *Replica) findUnindexedNeedles(entries []Entry, firstOffset int64) map[uint64][]Entry {
	compareOffsets := func(a, b Entry) int { return cmp.Compare(a.offset, b.offset) }
	sorted := entries
	if !slices.IsSortedFunc(entries, compareOffsets) {
		sorted = slices.Clone(entries)
		slices.SortFunc(sorted, compareOffsets)
	}
	unindexed, offset := map[uint64][]Entry{}, firstOffset
	for _, e := range sorted {
		if e.offset < offset {
			continue
		}
		for _, found := range r.scanHeaders(offset, e.offset) {
			unindexed[found.Key] = append(unindexed[found.Key], found)
		}
		offset = e.offset + r.GetRecordSize(e)
	}
	return unindexed
}

// scanHeaders returns the entries of the needles from offset to end, or nil unless they fill exactly that range.
func (r *Replica) scanHeaders(offset, end int64) (entries []Entry) {
	for offset < end {
		e, isValid := r.scanHeader(offset)
		if offset += r.GetRecordSize(e); !isValid || offset > end {
			return nil
		}
		entries = append(entries, e)
	}
	return entries
}

// scanHeader returns the entry of the needle at offset. One without a body counts as a delete.
func (r *Replica) scanHeader(offset int64) (e Entry, isValid bool) {
	var header [headerSize]byte
	if err := readExactly(r.data, header[:], offset); err != nil {
		return Entry{}, false
	}
	key, size := binary.BigEndian.Uint64(header[4:]), int32(binary.BigEndian.Uint32(header[12:]))
	return newEntry(key, offset, cmp.Or(size, -1)), key != 0 && size >= 0
}
