package format

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// An index entry has 16 bytes, or 17 if SeaweedFS was built for large disks:
//
//	key (8) | offset ÷ 8 (4) | [most significant byte of that] | size of the needle's body (4, signed)
const (
	narrowEntrySize = 16
	wideEntrySize   = 17
	// probeCount is how many entries are compared with their needles to find the entry size.
	probeCount      = 8
	indexBufferSize = 1 << 20
)

// Entry is the state of a key in a replica.
type Entry struct {
	Key uint64
	// DeleteCount is how often the key was deleted since the last vacuum, and WriteCount how often it was
	// written since then. Unlike offsets and append times, they are equal in replicas that agree.
	DeleteCount, WriteCount uint16
	// IsSuperseded is set if the index has a later entry of the key.
	IsSuperseded bool

	size   int32
	offset int64
}

// IsDeleted reports whether the key's last operation is a delete.
func (e Entry) IsDeleted() bool { return e.WriteCount == 0 }

// newEntry returns the entry of a key without a history. SeaweedFS writes a delete with the size -1, or in a vacuum with
// neither an offset nor a size. Any other entry counts as a write, which damage makes unreadable.
func newEntry(key uint64, offset int64, size int32) Entry {
	if size == -1 || offset == 0 && size == 0 {
		return Entry{Key: key, DeleteCount: 1, offset: offset, size: -1}
	}
	return Entry{Key: key, WriteCount: 1, offset: offset, size: size}
}

// follow returns e with the history of the key's previous entry.
func (e Entry) follow(previous Entry) Entry {
	increment := func(count uint16) uint16 { return max(count+1, count) } // It saturates.
	switch e.DeleteCount = previous.DeleteCount; {
	case !e.IsDeleted():
		e.WriteCount = increment(previous.WriteCount)
	case !previous.IsDeleted():
		e.DeleteCount = increment(previous.DeleteCount)
	}
	return e
}

func decodeEntry(raw []byte) Entry {
	units := int64(binary.BigEndian.Uint32(raw[8:]))
	if len(raw) == wideEntrySize {
		units |= int64(raw[12]) << 32
	}
	return newEntry(binary.BigEndian.Uint64(raw), units*alignment, int32(binary.BigEndian.Uint32(raw[len(raw)-4:])))
}

// readIndex sets r.entries. It ignores an incomplete last entry.
func (r *Replica) readIndex(index *io.SectionReader, firstOffset int64, isCommitting bool) error {
	entrySize, matchCount, mismatchCount := r.findEntrySize(index)
	switch {
	case isCommitting && mismatchCount > 0:
		return errVacuumCommit
	case matchCount == 0 && mismatchCount > 0:
		return errors.New("the .idx file does not describe the .dat file")
	}
	entries, raw := make([]Entry, 0, index.Size()/entrySize), make([]byte, entrySize)
	reader, indexedEnd := bufio.NewReaderSize(index, int(min(index.Size(), indexBufferSize))), firstOffset
	for range cap(entries) {
		if _, err := io.ReadFull(reader, raw); err != nil {
			return fmt.Errorf("read the index: %w", err)
		}
		e := decodeEntry(raw)
		if e.Key == 0 && e.offset == 0 {
			continue // A power loss can leave zeros.
		}
		entries = append(entries, e)
		if e.offset != 0 {
			indexedEnd = max(indexedEnd, e.offset+r.GetRecordSize(e))
		}
	}
	r.entries = r.keepLastEntries(r.restoreRebuiltIndex(entries, firstOffset))
	unindexed, end := r.scanNeedles(indexedEnd)
	if len(unindexed) > 0 {
		r.entries = r.keepLastEntries(append(r.entries, unindexed...))
	}
	r.UnreadableTailSize = max(r.data.Size()-end, 0)
	return nil
}

// findEntrySize returns the size at which more entries match their needles. The .vif file may be missing or hold 0.
func (r *Replica) findEntrySize(index *io.SectionReader) (entrySize int64, matchCount, mismatchCount int) {
	matchCount, mismatchCount = r.probeIndex(index, narrowEntrySize)
	if mismatchCount > 0 {
		if wideMatchCount, wideMismatchCount := r.probeIndex(index, wideEntrySize); wideMatchCount > matchCount {
			return wideEntrySize, wideMatchCount, wideMismatchCount
		}
	}
	return narrowEntrySize, matchCount, mismatchCount
}

// probeIndex compares the first entry, the last, and some between them with the headers of their needles.
func (r *Replica) probeIndex(index *io.SectionReader, entrySize int64) (matchCount, mismatchCount int) {
	entryCount, raw := index.Size()/entrySize, make([]byte, entrySize)
	sampleCount := min(entryCount, probeCount)
	for sample := range sampleCount {
		_, err := index.ReadAt(raw, sample*(entryCount-1)/max(sampleCount-1, 1)*entrySize)
		if e := decodeEntry(raw); e.offset == 0 || r.shards != nil && e.IsDeleted() { // A delete in an .ecx file points to its file.
			continue
		} else if err == nil {
			_, err = readHeader(r.data, e)
		}
		if err == nil {
			matchCount++
		} else {
			mismatchCount++
		}
	}
	return matchCount, mismatchCount
}

// scanNeedles returns entries for the intact needles from offset on, which the index lacks: SeaweedFS syncs
// neither file, so a power loss can take the entries of acknowledged requests. A needle without a body is a delete
// or an empty file. It counts as a delete if its key has a file, and is ignored otherwise.
func (r *Replica) scanNeedles(offset int64) (entries []Entry, end int64) {
	scannedKeys := map[uint64]bool{}
	for {
		var header [headerSize]byte
		if _, err := r.data.ReadAt(header[:], offset); err != nil {
			return entries, offset
		}
		e := newEntry(binary.BigEndian.Uint64(header[4:]), offset, int32(binary.BigEndian.Uint32(header[12:])))
		needle, err := r.parseNeedle(r.data, e)
		if err != nil || e.Key == 0 || e.size < 0 || needle.verify() != nil {
			return entries, offset
		}
		offset += r.GetRecordSize(e)
		if e.size == 0 {
			if _, isIndexed := r.FindEntry(e.Key); !isIndexed && !scannedKeys[e.Key] {
				continue
			}
			e = newEntry(e.Key, e.offset, -1)
		}
		entries, scannedKeys[e.Key] = append(entries, e), true
	}
}

// keepLastEntries sorts entries by key, and reduces those of one key to the last. It adds the others to r.superseded.
func (r *Replica) keepLastEntries(entries []Entry) []Entry {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	kept := entries[:0]
	for _, e := range entries {
		if last := len(kept) - 1; last >= 0 && kept[last].Key == e.Key {
			kept[last].IsSuperseded = true
			r.superseded = append(r.superseded, kept[last])
			e, kept = e.follow(kept[last]), kept[:last]
		}
		kept = append(kept, e)
	}
	return kept
}

// Entries returns an entry for each key, in key order. The caller must not modify them.
func (r *Replica) Entries() []Entry { return r.entries }

// FindEntry returns the entry of a key.
func (r *Replica) FindEntry(key uint64) (Entry, bool) {
	position, found := slices.BinarySearchFunc(r.entries, key, func(e Entry, key uint64) int { return cmp.Compare(e.Key, key) })
	if !found {
		return Entry{}, false
	}
	return r.entries[position], true
}
