package snapshot

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// The manifest file. Integers are little-endian, and the checksum is CRC-32C.
//
//	| magic 8 | version 4 | index 8 | layer id 8 | layer size 8 | ... oldest layer first | checksum 4 |
//
// The version covers the layer format too.
const (
	magic              = "SMALTISN"
	formatVersion      = 1
	manifestHeaderSize = 20
	layerEntrySize     = 16
	checksumSize       = 4
)

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Layer names an immutable file of records.
type Layer struct {
	// ID is the XXH3-64 hash of the file, so a layer has the same name on every node.
	ID   uint64
	Size int64
}

// Manifest describes a snapshot. Its zero value is the empty state at index 0.
type Manifest struct {
	Index uint64
	// Layers is ordered oldest first. A record hides those with the same key in older layers.
	Layers []Layer
}

func sumSizes(layers []Layer) (size int64) {
	for _, layer := range layers {
		size += layer.Size
	}
	return size
}

// Encode returns the manifest in its disk and wire format.
func (m Manifest) Encode() []byte {
	data := byteOrder.AppendUint32([]byte(magic), formatVersion)
	data = byteOrder.AppendUint64(data, m.Index)
	for _, layer := range m.Layers {
		data = byteOrder.AppendUint64(data, layer.ID)
		data = byteOrder.AppendUint64(data, uint64(layer.Size))
	}
	return byteOrder.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// DecodeManifest is the inverse of Manifest.Encode.
func DecodeManifest(data []byte) (Manifest, error) {
	end := len(data) - checksumSize
	if end < manifestHeaderSize || string(data[:len(magic)]) != magic ||
		byteOrder.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return Manifest{}, fmt.Errorf("%w: manifest has an invalid checksum or magic", ErrCorrupt)
	}
	if version := byteOrder.Uint32(data[8:]); version != formatVersion {
		return Manifest{}, fmt.Errorf("snapshot has format version %d, but this binary supports version %d", version, formatVersion)
	}
	if (end-manifestHeaderSize)%layerEntrySize != 0 {
		return Manifest{}, fmt.Errorf("%w: manifest has invalid size %d", ErrCorrupt, len(data))
	}
	manifest := Manifest{Index: byteOrder.Uint64(data[12:])}
	for offset := manifestHeaderSize; offset < end; offset += layerEntrySize {
		layer := Layer{byteOrder.Uint64(data[offset:]), int64(byteOrder.Uint64(data[offset+8:]))}
		if layer.Size <= 0 {
			return Manifest{}, fmt.Errorf("%w: layer %016x has size %d", ErrCorrupt, layer.ID, layer.Size)
		}
		manifest.Layers = append(manifest.Layers, layer)
	}
	return manifest, nil
}
