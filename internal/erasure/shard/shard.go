// Package shard has the identity of a shard and the checksums of its blocks.
//
// A shard is a sequence of blocks:
//
//	payload (16,376), content checksum (4), block checksum (4)
//
// In a data shard, the payload is a part of an image, and the content checksum is its CRC-32C. Parity covers both, so a decoded
// block brings the checksum that proves it right. The block checksum is the CRC-32C of both, in every shard, and is not encoded.
// Each is XORed with a hash of the shard's id and the block's index, so a block is valid in one position of one encoding only.
package shard

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"
)

const (
	// BlockSize is the stored length of a block.
	BlockSize = 16 << 10
	// PayloadSize is the number of bytes of the image in a block of a data shard.
	PayloadSize = BlockSize - 8

	blockChecksumOffset = BlockSize - 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// StripeID is drawn at random for each attempt to encode a volume.
type StripeID [16]byte

// String returns 32 hexadecimal digits.
func (id StripeID) String() string { return hex.EncodeToString(id[:]) }

// ID names a shard. The data shards of a stripe have its lowest indexes.
type ID struct {
	Stripe StripeID
	Index  int
}

// String returns "STRIPE.INDEX".
func (id ID) String() string { return fmt.Sprintf("%s.%d", id.Stripe, id.Index) }

// ParseID is the inverse of ID.String.
func ParseID(text string) (id ID, isValid bool) {
	var stripe []byte
	var index uint8
	if _, err := fmt.Sscanf(text, "%x.%d", &stripe, &index); err != nil || len(stripe) != len(id.Stripe) {
		return ID{}, false
	}
	id = ID{Stripe: StripeID(stripe), Index: int(index)}
	return id, id.String() == text
}

func (id ID) computeSalts(blockIndex int64) (contentSalt, blockSalt uint32) {
	var position [32]byte
	copy(position[:], id.Stripe[:])
	binary.LittleEndian.PutUint64(position[16:], uint64(id.Index))
	binary.LittleEndian.PutUint64(position[24:], uint64(blockIndex))
	hash := xxh3.Hash(position[:])
	return uint32(hash), uint32(hash >> 32)
}

// SealDataBlock writes both checksums of a block of a data shard.
func (id ID) SealDataBlock(blockIndex int64, block []byte) {
	contentSalt, blockSalt := id.computeSalts(blockIndex)
	checksum := crc32.Checksum(block[:PayloadSize], castagnoli)
	binary.LittleEndian.PutUint32(block[PayloadSize:], checksum^contentSalt)
	checksum = crc32.Update(checksum, castagnoli, block[PayloadSize:blockChecksumOffset])
	binary.LittleEndian.PutUint32(block[blockChecksumOffset:], checksum^blockSalt)
}

// SealDecodedBlock is SealDataBlock for a decoded block. If it returns false, the decoded content checksum was wrong, and the block must be discarded.
func (id ID) SealDecodedBlock(blockIndex int64, block []byte) bool {
	decoded := [4]byte(block[PayloadSize:])
	id.SealDataBlock(blockIndex, block)
	return decoded == [4]byte(block[PayloadSize:])
}

// SealParityBlock writes the block checksum of a block of a parity shard.
func (id ID) SealParityBlock(blockIndex int64, block []byte) {
	binary.LittleEndian.PutUint32(block[blockChecksumOffset:], id.computeBlockChecksum(blockIndex, block))
}

// IsBlockValid reports whether a block of any shard matches its block checksum.
func (id ID) IsBlockValid(blockIndex int64, block []byte) bool {
	return binary.LittleEndian.Uint32(block[blockChecksumOffset:]) == id.computeBlockChecksum(blockIndex, block)
}

func (id ID) computeBlockChecksum(blockIndex int64, block []byte) uint32 {
	_, blockSalt := id.computeSalts(blockIndex)
	return crc32.Checksum(block[:blockChecksumOffset], castagnoli) ^ blockSalt
}

// GetBlock returns the block at index in a sequence of blocks.
func GetBlock(blocks []byte, index int) []byte { return blocks[index*BlockSize:][:BlockSize:BlockSize] }
