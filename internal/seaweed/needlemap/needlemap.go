// Package needlemap encodes the map of an imported volume, from SeaweedFS's keys to the files that
// have their contents. A map is itself a file. Integers are little-endian.
//
//	header    magic (8), entry count (4), progress length (4)
//	index     for each page of 128 entries, its first key (8)
//	entries   in key order: key (8), cookie (4), file (8), superseded file (8), chunk list (8)
//	stamps    for each entry (24)
//	progress
//
// A volume server keeps the index in memory, and reads one page for a lookup. Only an importer reads the last two sections.
package needlemap

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	magic          = "SMALTIM1"
	headerSize     = 16
	keySize        = 8
	entrySize      = 36
	entriesPerPage = 128
	stampSize      = 24
)

// Stamp is an importer's description of the source of an entry.
type Stamp [stampSize]byte

// Entry describes one key of SeaweedFS. Files are packed as part<<32 | key.
type Entry struct {
	Key    uint64
	Cookie uint32
	// File has the content, or is 0 if the key was deleted at the source.
	File uint64
	// Superseded, unless 0, had the content before an overwrite or a delete at the source. A delete that
	// used an earlier map may reach only that file, so the key is deleted if either file is.
	Superseded uint64
	// ChunkList, unless 0, has the ids of the chunks from which File was joined. They are deleted with it.
	ChunkList uint64
	Stamp     Stamp
}

// ListFiles returns the files of the entry.
func (e *Entry) ListFiles() []uint64 {
	return slices.DeleteFunc([]uint64{e.Superseded, e.File, e.ChunkList}, func(file uint64) bool { return file == 0 })
}

// layout has the offsets of the sections of a map.
type layout struct {
	entryCount                     int64
	entries, stamps, progress, end int64
}

func newLayout(entryCount, progressLength int64) layout {
	l := layout{entryCount: entryCount, entries: headerSize + (entryCount+entriesPerPage-1)/entriesPerPage*keySize}
	l.stamps = l.entries + entryCount*entrySize
	l.progress = l.stamps + entryCount*stampSize
	l.end = l.progress + progressLength
	return l
}

func decodeHeader(header []byte, mapSize int64) (layout, error) {
	if len(header) < headerSize || string(header[:len(magic)]) != magic {
		return layout{}, fmt.Errorf("the map starts with %.8q, expected %q", header, magic)
	}
	l := newLayout(int64(binary.LittleEndian.Uint32(header[8:])), int64(binary.LittleEndian.Uint32(header[12:])))
	if l.end != mapSize {
		return layout{}, fmt.Errorf("the map has %d bytes, expected %d for %d entries", mapSize, l.end, l.entryCount)
	}
	return l, nil
}

// GetSize returns the length of a map without progress.
func GetSize(entryCount int) int64 { return newLayout(int64(entryCount), 0).end }

// Encode returns the map of entries, which are in ascending order of key.
func Encode(entries []Entry, progress []byte) []byte {
	order := binary.LittleEndian
	encoded := append(make([]byte, 0, GetSize(len(entries))+int64(len(progress))), magic...)
	encoded = order.AppendUint32(order.AppendUint32(encoded, uint32(len(entries))), uint32(len(progress)))
	for page := range slices.Chunk(entries, entriesPerPage) {
		encoded = order.AppendUint64(encoded, page[0].Key)
	}
	for _, entry := range entries {
		encoded = order.AppendUint32(order.AppendUint64(encoded, entry.Key), entry.Cookie)
		encoded = order.AppendUint64(order.AppendUint64(order.AppendUint64(encoded, entry.File), entry.Superseded), entry.ChunkList)
	}
	for _, entry := range entries {
		encoded = append(encoded, entry.Stamp[:]...)
	}
	return append(encoded, progress...)
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) (entries []Entry, progress []byte, err error) {
	l, err := decodeHeader(encoded, int64(len(encoded)))
	if err != nil {
		return nil, nil, err
	}
	entries = make([]Entry, l.entryCount)
	for index := range l.entryCount {
		entries[index] = decodeEntry(encoded[l.entries+index*entrySize:])
		entries[index].Stamp = Stamp(encoded[l.stamps+index*stampSize:])
	}
	return entries, slices.Clone(encoded[l.progress:]), nil
}

func decodeEntry(encoded []byte) Entry {
	order := binary.LittleEndian
	return Entry{
		Key: order.Uint64(encoded), Cookie: order.Uint32(encoded[8:]),
		File: order.Uint64(encoded[12:]), Superseded: order.Uint64(encoded[20:]), ChunkList: order.Uint64(encoded[28:]),
	}
}
