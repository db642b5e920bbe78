// Package bytepool recycles byte slices by size class.
package bytepool

import (
	"math/bits"
	"sync"
)

// A capacity is a power of two plus slack, so that content of a round size fits
// together with its framing.
const (
	slack      = 1 << 10
	minBits    = 10
	classCount = 9

	// MaxLength is the length of the largest slice.
	MaxLength = 1<<(minBits+classCount-1) + slack
)

var classes [classCount]sync.Pool

func findClass(length int) int { return bits.Len(uint(max(length-slack-1, 0)) >> minBits) }

// Get returns a slice of length bytes, at most MaxLength, of arbitrary content.
func Get(length int) *[]byte {
	class := findClass(length)
	slice, found := classes[class].Get().(*[]byte)
	if !found {
		slice = new(make([]byte, 1<<(minBits+class)+slack))
	}
	*slice = (*slice)[:length]
	return slice
}

// Put recycles a result of Get.
func Put(slice *[]byte) { classes[findClass(cap(*slice))].Put(slice) }
