package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Index version 1 is a header followed by one entry per key. It is only read,
// to be converted at start-up.
//
//	header                            entry (all zeros for a free key)
//	 0  salted hash of the rest (8)    0  location (8)
//	 8  log location (8)               8  record length (22 bits)
//	16  entry count (8)                   state (2 bits)
//	24  live bytes (8)                    pages of chunks (24 bits)
//	32  file count (8)                14  salted hash of the key and the rest (2)
//	40  tombstone count (8)
const (
	denseHeaderSize = 48
	denseEntrySize  = 16
)

// convertDenseIndex fails with ErrCorrupt unless the file is an intact index of version 1.
func (r *Replica) convertDenseIndex() (checkpoint, error) {
	x := r.index
	h := make(indexHeader, denseHeaderSize)
	if err := x.readAt(0, h); err != nil {
		return checkpoint{}, err
	}
	if !h.isValid(x.salt) {
		return checkpoint{}, fmt.Errorf("%w: %s has no valid header", ErrCorrupt, x.path)
	}
	c := checkpoint{location(h.getField(1)), totals{int64(h.getField(3)), int(h.getField(4)), int(h.getField(5))}}
	keyLimit := uint32(h.getField(2))
	return c, r.replaceIndex(func(appender *blockAppender) (checkpoint, error) {
		page := getBuffer(entriesPerRun * denseEntrySize)
		defer page.release()
		for firstKey := uint32(0); firstKey < keyLimit; firstKey += entriesPerRun {
			entries := page.bytes[:min(entriesPerRun, keyLimit-firstKey)*denseEntrySize]
			if err := x.readAt(denseHeaderSize+int64(firstKey)*denseEntrySize, entries); err != nil {
				return c, err
			}
			run, err := decodeDenseEntries(entries, r.salt, firstKey)
			if err == nil {
				err = appender.appendRun(run)
			}
			if err != nil {
				return c, err
			}
		}
		return c, nil
	})
}

func decodeDenseEntries(encoded []byte, s salt, firstKey uint32) (entries []keyedEntry, err error) {
	for key := firstKey; len(encoded) > 0; key, encoded = key+1, encoded[denseEntrySize:] {
		if [denseEntrySize]byte(encoded) == [denseEntrySize]byte{} {
			continue
		}
		if binary.LittleEndian.Uint16(encoded[14:]) != uint16(xxh3.HashSeed(encoded[:14], uint64(s)+uint64(key))) {
			return nil, fmt.Errorf("%w: the index entry of key %d is invalid", ErrCorrupt, key)
		}
		fields := binary.LittleEndian.Uint64(encoded[8:])
		e := entry{
			location:       location(binary.LittleEndian.Uint64(encoded)),
			recordLength:   uint32(fields & (1<<22 - 1)),
			state:          entryState(fields >> 22 & 3),
			chunkPageCount: uint32(fields >> 24 & (1<<24 - 1)),
		}
		if e.state != stateFree {
			entries = append(entries, keyedEntry{key, e})
		}
	}
	return entries, nil
}
