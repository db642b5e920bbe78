// Package bitmap has the dense set of file keys that nodes exchange and store as a list of words.
package bitmap

import (
	"iter"
	"math/bits"
)

// Bitmap is a set of keys: key k is bit k%64 of word k/64.
type Bitmap []uint64

// New returns the set of keys.
func New(keys []uint32) (b Bitmap) {
	for _, key := range keys {
		b.Add(key)
	}
	return b
}

// Contains reports whether key is in the set.
func (b Bitmap) Contains(key uint32) bool {
	return int(key/64) < len(b) && b[key/64]>>(key%64)&1 != 0
}

// Add inserts key.
func (b *Bitmap) Add(key uint32) {
	b.grow(int(key/64) + 1)
	(*b)[key/64] |= 1 << (key % 64)
}

// AddAll inserts the keys of other.
func (b *Bitmap) AddAll(other Bitmap) {
	b.grow(len(other))
	for i, word := range other {
		(*b)[i] |= word
	}
}

func (b *Bitmap) grow(wordCount int) {
	if wordCount > len(*b) {
		*b = append(*b, make([]uint64, wordCount-len(*b))...)
	}
}

// Count returns the number of keys.
func (b Bitmap) Count() int {
	count := 0
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// Subtract returns a new set of the keys that are not in other.
func (b Bitmap) Subtract(other Bitmap) Bitmap {
	difference := append(Bitmap(nil), b...)
	for i := range min(len(b), len(other)) {
		difference[i] &^= other[i]
	}
	return difference
}

// Intersect returns a new set of the keys that are also in other.
func (b Bitmap) Intersect(other Bitmap) Bitmap { return b.Subtract(b.Subtract(other)) }

// Keys yields the keys in increasing order.
func (b Bitmap) Keys() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
