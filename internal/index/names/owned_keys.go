package names

import (
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// Metadata that was restored from a copy can assign a file id again. From cluster version 5 on, a bit marks each
// key from its claim until the deletion of its file, so that a second claim cannot turn that file into garbage.

// completionRowNumber is the row that the last command of PlanOwnedKeys writes. No file key belongs to it.
const completionRowNumber = math.MaxUint64

// locateOwnedBit returns the first bit of volume 0 for an invalid fileID.
func locateOwnedBit(fileID []byte) (rowKey []byte, bitIndex int) {
	id, _ := schema.DecodeFileID(fileID)
	return makeNumberedKey(ownedKeyTable, uint64(id.Volume)<<32|uint64(id.Key()/schema.KeysPerOwnedRow), ""), int(id.Key() % schema.KeysPerOwnedRow)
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

// findOwnedFileID returns the file that a row owns, or nil.
func findOwnedFileID(key, value []byte) []byte {
	if len(key) == 0 || !isValidKey(key) {
		return nil
	}
	switch key[0] {
	case claimTable, garbageTable:
		return key[numberedKeySize:]
	case objectTable:
		if object := new(schema.Object); object.UnmarshalVT(value) == nil {
			return object.FileId
		}
	case partTable:
		if part := new(schema.Part); part.UnmarshalVT(value) == nil {
			return part.Content.GetFileId()
		}
	}
	return nil
}

// PlanOwnedKeys returns the commands that mark the files from before cluster version 5, or none if those are applied or
// that version is not active. It reads every row that owns a file. An error of checkCanceled ends it.
func PlanOwnedKeys(reader Reader, checkCanceled func() error) (commands []*schema.Command, _ error) {
	s, bitsByRow := newSnapshot(reader), map[uint64]*big.Int{}
	if s.state.ClusterVersion < uint32(version.Cluster5) || s.hasRow(makeNumberedKey(ownedKeyTable, completionRowNumber, "")) {
		return nil, s.err
	}
	for _, table := range []byte{claimTable, garbageTable, objectTable, partTable} {
		for row := range s.scanPrefix([]byte{table}, nil) {
			if fileID := findOwnedFileID(row.key, row.value); len(fileID) > 0 {
				rowKey, bitIndex := locateOwnedBit(fileID)
				number, _ := splitNumberedKey(rowKey)
				if bitsByRow[number] == nil {
					bitsByRow[number] = new(big.Int)
				}
				bitsByRow[number].SetBit(bitsByRow[number], bitIndex, 1)
			}
			s.recordError(checkCanceled())
		}
	}
	addCommand := func(marks *schema.MarkOwnedKeys) {
		commands = append(commands, &schema.Command{ClusterVersion: uint32(version.Cluster5), Kind: &schema.Command_MarkOwnedKeys{MarkOwnedKeys: marks}})
	}
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(bitsByRow)), schema.MaxItemCount) {
		marks := new(schema.MarkOwnedKeys)
		for _, number := range numbers {
			marks.Ranges = append(marks.Ranges, &schema.OwnedKeys{RowNumber: number, Bits: bitsByRow[number].Bytes()})
		}
		addCommand(marks)
	}
	addCommand(&schema.MarkOwnedKeys{Ranges: []*schema.OwnedKeys{{RowNumber: completionRowNumber, Bits: []byte{1}}}})
	return getResult(&s.view, commands)
}

// markOwnedKeys may set the bit of a file that was deleted after the plan, which only keeps its row.
func (t *transaction) markOwnedKeys(command *schema.MarkOwnedKeys) {
	for _, keys := range command.Ranges {
		rowKey := makeNumberedKey(ownedKeyTable, keys.RowNumber, "")
		bits := t.readOwnedBits(rowKey)
		t.writeValue(rowKey, bits.Or(bits, new(big.Int).SetBytes(keys.Bits)).Bytes())
	}
}
