package image

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// MaxLength is the length of the longest image.
const MaxLength = 1 << 42

// Record is the location of a file's header and content in an image.
type Record struct {
	Key            uint32
	Offset, Length int64
}

// Manifest locates the records of an image, with about 4.2 bytes of memory for each. It is immutable.
type Manifest struct {
	keys bitmap.Bitmap
	// ranks has, for each word of keys, the number of keys in the words before it.
	ranks []uint32
	// lowEnds has the low 32 bits of the end offset of each record.
	lowEnds []uint32
	// carries has, for each multiple of 4 GiB, the index of the first record that ends at or after it.
	carries []int
}

// add appends a record, whose key must be higher than all others.
func (m *Manifest) add(key uint32, length int64) error {
	end := m.Length() + length
	if end > MaxLength {
		return fmt.Errorf("key %d takes the image past %d bytes", key, int64(MaxLength))
	}
	m.keys.Add(key)
	for len(m.ranks) <= int(key/64) {
		m.ranks = append(m.ranks, uint32(len(m.lowEnds)))
	}
	for len(m.carries) < int(end>>32) {
		m.carries = append(m.carries, len(m.lowEnds))
	}
	m.lowEnds = append(m.lowEnds, uint32(end))
	return nil
}

// trim frees the unused capacity of the slices.
func (m *Manifest) trim() {
	m.keys, m.ranks, m.lowEnds = slices.Clone(m.keys), slices.Clone(m.ranks), slices.Clone(m.lowEnds)
}

// getOffset returns the total length of the first recordCount records.
func (m *Manifest) getOffset(recordCount int) int64 {
	if recordCount == 0 {
		return 0
	}
	carryCount, _ := slices.BinarySearch(m.carries, recordCount)
	return int64(carryCount)<<32 | int64(m.lowEnds[recordCount-1])
}

// Length returns the length of the image.
func (m *Manifest) Length() int64 { return m.getOffset(len(m.lowEnds)) }

// Keys returns the keys of the image. The caller must not change them.
func (m *Manifest) Keys() bitmap.Bitmap { return m.keys }

// FindRecord returns the record of key.
func (m *Manifest) FindRecord(key uint32) (record Record, isFound bool) {
	if !m.keys.Contains(key) {
		return Record{}, false
	}
	index := int(m.ranks[key/64]) + bits.OnesCount64(m.keys[key/64]&(1<<(key%64)-1))
	offset := m.getOffset(index)
	return Record{Key: key, Offset: offset, Length: m.getOffset(index+1) - offset}, true
}

// Records yields the records in the order of their keys.
func (m *Manifest) Records() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for key := range m.keys.Keys() {
			if record, _ := m.FindRecord(key); !yield(record) {
				return
			}
		}
	}
}

// Encode returns two varints for each record: the number of absent keys before it, and its length.
func (m *Manifest) Encode() (encoded []byte) {
	var nextKey uint32
	for record := range m.Records() {
		encoded = binary.AppendUvarint(encoded, uint64(record.Key-nextKey))
		encoded = binary.AppendUvarint(encoded, uint64(record.Length))
		nextKey = record.Key + 1
	}
	return encoded
}

// DecodeManifest is the inverse of Encode. The encoding has no checksum, so its container needs one.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	manifest := &Manifest{}
	for nextKey := uint64(0); len(encoded) > 0; {
		var fields [2]uint64
		for index := range fields {
			value, byteCount := binary.Uvarint(encoded)
			if byteCount <= 0 || value > MaxLength {
				return nil, fmt.Errorf("%w: the manifest has an invalid number at key %d", ErrCorrupt, nextKey)
			}
			fields[index], encoded = value, encoded[byteCount:]
		}
		key, length := nextKey+fields[0], int64(fields[1])
		if key > MaxKey || length < fixedHeaderLength {
			return nil, fmt.Errorf("%w: the manifest has key %d with the length %d", ErrCorrupt, key, length)
		}
		if err := manifest.add(uint32(key), length); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		nextKey = key + 1
	}
	manifest.trim()
	return manifest, nil
}
