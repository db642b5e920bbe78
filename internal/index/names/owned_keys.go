package names

import (
	"math/big"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// Metadata that was restored from a copy can assign a file id again. From cluster version 5 on, a bit marks each
// key from its claim until the deletion of its file, so that a second claim cannot turn that file into garbage.

// keysPerOwnedRow is the number of bits in a row.
const keysPerOwnedRow = 1024

// locateOwnedBit returns the first bit of volume 0 for an invalid fileID.
func locateOwnedBit(fileID []byte) (rowKey []byte, bitIndex int) {
	id, _ := schema.DecodeFileID(fileID)
	return makeNumberedKey(ownedKeyTable, uint64(id.Volume)<<32|uint64(id.Key()/keysPerOwnedRow), ""), int(id.Key() % keysPerOwnedRow)
}

func (v *view) readOwnedBits(rowKey []byte) *big.Int {
	value, _ := v.readValue(rowKey)
	return new(big.Int).SetBytes(value)
}

func (v *view) isOwned(fileID []byte) bool {
	rowKey, bitIndex := locateOwnedBit(fileID)
	return v.readOwnedBits(rowKey).Bit(bitIndex) == 1
}

// setOwnedBit stores bit, which is 0 or 1. It ignores an empty or invalid fileID.
func (t *transaction) setOwnedBit(fileID []byte, bit uint) {
	if _, err := schema.DecodeFileID(fileID); err != nil || t.state.ClusterVersion < uint32(version.Cluster5) {
		return
	}
	rowKey, bitIndex := locateOwnedBit(fileID)
	bits := t.readOwnedBits(rowKey)
	if bits.Bit(bitIndex) == bit {
		return
	}
	if bits.SetBit(bits, bitIndex, bit).Sign() == 0 {
		t.deleteRow(rowKey)
	} else {
		t.writeValue(rowKey, bits.Bytes())
	}
}

// findLoadedFileID returns the file that a row of LoadRows owns, or nil.
func findLoadedFileID(row *schema.Row) []byte {
	object, part := new(schema.Object), new(schema.Part)
	switch key := row.GetKey(); {
	case len(key) == 0:
	case key[0] == objectTable && object.UnmarshalVT(row.Value) == nil:
		return object.FileId
	case key[0] == partTable && part.UnmarshalVT(row.Value) == nil:
		return part.Content.GetFileId()
	}
	return nil
}
