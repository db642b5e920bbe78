package needlemap

import (
	"encoding/binary"
	"slices"
)

// ReadRange returns length bytes of a map from offset, which are valid until the next call.
type ReadRange func(offset, length int64) ([]byte, error)

// Index locates the pages of a map. It is immutable.
type Index struct {
	layout    layout
	firstKeys []uint64
}

// ReadIndex reads the index of a map of mapSize bytes.
func ReadIndex(read ReadRange, mapSize int64) (*Index, error) {
	header, err := read(0, min(headerSize, mapSize))
	if err != nil {
		return nil, err
	}
	l, err := decodeHeader(header, mapSize)
	if err != nil {
		return nil, err
	}
	encoded, err := read(0, l.entries)
	if err != nil {
		return nil, err
	}
	index := &Index{layout: l, firstKeys: make([]uint64, (l.entries-headerSize)/keySize)}
	_, err = binary.Decode(encoded[headerSize:], binary.LittleEndian, index.firstKeys)
	return index, err
}

// Find returns the entry of key, without its stamp.
func (x *Index) Find(read ReadRange, key uint64) (entry Entry, found bool, err error) {
	page, isFirst := slices.BinarySearch(x.firstKeys, key)
	if !isFirst {
		page--
	}
	if page < 0 {
		return Entry{}, false, nil
	}
	first := int64(page) * entriesPerPage
	encoded, err := read(x.layout.entries+first*entrySize, min(entriesPerPage, x.layout.entryCount-first)*entrySize)
	for candidate := range slices.Chunk(encoded, entrySize) {
		if binary.LittleEndian.Uint64(candidate) == key {
			return decodeEntry(candidate), true, nil
		}
	}
	return Entry{}, false, err
}

// VisitEntries calls visit with each entry of a map of mapSize bytes, without its stamp.
func VisitEntries(read ReadRange, mapSize int64, visit func(Entry)) error {
	const entriesPerRead = 16 * entriesPerPage
	index, err := ReadIndex(read, mapSize)
	if err != nil {
		return err
	}
	for first, l := int64(0), index.layout; first < l.entryCount; first += entriesPerRead {
		encoded, err := read(l.entries+first*entrySize, min(entriesPerRead, l.entryCount-first)*entrySize)
		if err != nil {
			return err
		}
		for entry := range slices.Chunk(encoded, entrySize) {
			visit(decodeEntry(entry))
		}
	}
	return nil
}
