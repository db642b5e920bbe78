package format

import (
	"bytes"
	"errors"
	"io"
	"slices"
)

// FindEmptyNeedles returns the offsets at which an .idx file may have a needle of key without a body.
// The entry size is unknown, so the caller must check each with ParseEmptyNeedle.
func FindEmptyNeedles(index io.Reader, key uint64) (offsets []int64, _ error) {
	entrySizes := [...]int{narrowEntrySize, wideEntrySize}
	var lastOffsets [len(entrySizes)]int64
	block := make([]byte, 128*narrowEntrySize*wideEntrySize)
	for {
		count, err := io.ReadFull(index, block)
		for sizeIndex, entrySize := range entrySizes {
			for raw := range slices.Chunk(block[:count-count%entrySize], entrySize) {
				if e := decodeEntry(raw); e.Key == key && e.size == 0 {
					lastOffsets[sizeIndex] = e.offset
				}
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return slices.DeleteFunc(lastOffsets[:], func(offset int64) bool { return offset == 0 }), nil
		} else if err != nil {
			return nil, err
		}
	}
}

// ParseEmptyNeedle returns the cookie of record, which must be a needle of key without a body.
func ParseEmptyNeedle(record []byte, key uint64) (cookie uint32, _ error) {
	return readHeader(bytes.NewReader(record), Entry{Key: key, WriteCount: 1})
}
