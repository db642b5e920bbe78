package metadata

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

const (
	keysPerWord   = 64
	wordsPerBlock = 16
	wordIndexEnd  = fileid.KeyLimit / keysPerWord

	encodedBlockSize = 2 + 8*wordsPerBlock
)

// bitmap is a set of file keys. The zero value is empty.
//
// It stores only the 1,024-key blocks that have a member, sorted, in one
// allocation without pointers. A dense set costs 1.06 bits per key, a range of
// keys that were granted but never used costs nothing, and the garbage
// collector does not scan the contents.
type bitmap struct {
	blocks []block
	// isShared is set if another bitmap may refer to blocks, which are then read-only.
	isShared bool
}

type block struct {
	index uint32
	words [wordsPerBlock]uint64
}

// findBlock returns the position at which the block with blockIndex is, or
// would be inserted.
func (b *bitmap) findBlock(blockIndex uint32) (position int, found bool) {
	if int(blockIndex) < len(b.blocks) && b.blocks[blockIndex].index == blockIndex {
		return int(blockIndex), true
	}
	low, high := 0, len(b.blocks)
	for low < high {
		if middle := (low + high) / 2; b.blocks[middle].index < blockIndex {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(b.blocks) && b.blocks[low].index == blockIndex
}

// getWord returns the bits of the keys 64*wordIndex to 64*wordIndex+63, lowest
// key in the lowest bit.
func (b *bitmap) getWord(wordIndex uint32) uint64 {
	position, found := b.findBlock(wordIndex / wordsPerBlock)
	if !found {
		return 0
	}
	return b.blocks[position].words[wordIndex%wordsPerBlock]
}

func (b *bitmap) contains(key uint32) bool {
	return b.getWord(key/keysPerWord)>>(key%keysPerWord)&1 != 0
}

// addWord joins word into the set and returns the bits that were not set before.
func (b *bitmap) addWord(wordIndex uint32, word uint64) (added uint64) {
	if added = word &^ b.getWord(wordIndex); added == 0 {
		return 0
	}
	if b.isShared {
		*b = bitmap{blocks: slices.Clone(b.blocks)}
	}
	position, found := b.findBlock(wordIndex / wordsPerBlock)
	if !found {
		if count := len(b.blocks); count == cap(b.blocks) {
			// Doubling, as append does, would waste a third of the node's memory.
			b.blocks = append(make([]block, 0, count+count/8+1), b.blocks...)
		}
		b.blocks = slices.Insert(b.blocks, position, block{index: wordIndex / wordsPerBlock})
	}
	b.blocks[position].words[wordIndex%wordsPerBlock] |= added
	return added
}

// shareIfEqual makes b use the memory of other until either of them changes.
func (b *bitmap) shareIfEqual(other *bitmap) {
	if slices.Equal(b.blocks, other.blocks) {
		other.isShared = true
		*b = *other
	}
}

// allWords yields the index and the bits of each nonzero word, in key order.
func (b *bitmap) allWords() iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for position := range b.blocks {
			current := &b.blocks[position]
			for offset, word := range &current.words {
				if word != 0 && !yield(current.index*wordsPerBlock+uint32(offset), word) {
					return
				}
			}
		}
	}
}

// dense returns the set as a plain bit array: key k is bit k%64 of word k/64.
func (b *bitmap) dense() []uint64 {
	if len(b.blocks) == 0 {
		return nil
	}
	words := make([]uint64, (b.blocks[len(b.blocks)-1].index+1)*wordsPerBlock)
	for position := range b.blocks {
		copy(words[b.blocks[position].index*wordsPerBlock:], b.blocks[position].words[:])
	}
	return words
}

// appendTo appends the blocks in ascending order, little endian:
//
//	+-----------------+--------------+-----+---------------+
//	| block index (2) | word 0 (8)   | ... | word 15 (8)   |  repeated
//	+-----------------+--------------+-----+---------------+
func (b *bitmap) appendTo(encoded []byte) []byte {
	encoded = slices.Grow(encoded, len(b.blocks)*encodedBlockSize)
	for position := range b.blocks {
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(b.blocks[position].index))
		for _, word := range &b.blocks[position].words {
			encoded = binary.LittleEndian.AppendUint64(encoded, word)
		}
	}
	return encoded
}

func decodeBitmap(encoded []byte) (bitmap, error) {
	if len(encoded)%encodedBlockSize != 0 {
		return bitmap{}, fmt.Errorf("bitmap length %d is not a multiple of the block size %d", len(encoded), encodedBlockSize)
	}
	blocks := make([]block, len(encoded)/encodedBlockSize)
	for position := range blocks {
		source := encoded[position*encodedBlockSize:]
		index := uint32(binary.LittleEndian.Uint16(source))
		if index >= wordIndexEnd/wordsPerBlock || position > 0 && index <= blocks[position-1].index {
			return bitmap{}, fmt.Errorf("bitmap block index %d at position %d is out of order or out of range", index, position)
		}
		blocks[position].index = index
		for offset := range wordsPerBlock {
			blocks[position].words[offset] = binary.LittleEndian.Uint64(source[2+8*offset:])
		}
	}
	return bitmap{blocks: blocks}, nil
}
