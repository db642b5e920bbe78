package vfs

import "slices"

// sectorSize is the unit of allocation, and of atomicity in a torn write.
const sectorSize = 512

// sector is immutable, so writes, syncs and clones share it. Copies of whole files
// would cost enough time under the race detector to trigger the timeouts under test.
type sector [sectorSize]byte

var zeroSector sector

// content is the bytes of a file. Those of its last sector beyond size are zero.
type content struct {
	size           int64
	sectors        []*sector // nil for a hole.
	allocatedBytes int64
}

func (c *content) clone() content { return content{c.size, slices.Clone(c.sectors), c.allocatedBytes} }

func countSectors(size int64) int64 { return (size + sectorSize - 1) / sectorSize }

func (c *content) apply(change contentChange) {
	end := change.offset + change.length
	switch change.kind {
	case changeWrite:
		c.resize(max(c.size, end))
		c.writeAt(change.data, change.offset)
	case changeAllocate:
		c.resize(max(c.size, end))
		for index := change.offset / sectorSize; index < countSectors(end); index++ {
			c.setSector(index, c.getSector(index))
		}
	case changePunch:
		c.punch(change.offset, min(end, int64(len(c.sectors))*sectorSize))
	case changeTruncate:
		c.resize(change.offset)
	}
}

func (c *content) getSector(index int64) *sector {
	if c.sectors[index] == nil {
		return &zeroSector
	}
	return c.sectors[index]
}

func (c *content) setSector(index int64, next *sector) {
	if c.sectors[index] != nil {
		c.allocatedBytes -= sectorSize
	}
	if c.sectors[index] = next; next != nil {
		c.allocatedBytes += sectorSize
	}
}

func (c *content) resize(size int64) {
	sectorCount := int(countSectors(size))
	if size < c.size {
		c.punch(size, int64(len(c.sectors))*sectorSize)
		c.sectors = c.sectors[:sectorCount]
	}
	c.size, c.sectors = size, append(c.sectors, make([]*sector, sectorCount-len(c.sectors))...)
}

// writeAt retains data, which must not change.
func (c *content) writeAt(data []byte, offset int64) {
	for len(data) > 0 {
		index, start := offset/sectorSize, int(offset%sectorSize)
		length := min(len(data), sectorSize-start)
		if length == sectorSize {
			c.setSector(index, (*sector)(data))
		} else {
			changed := *c.getSector(index)
			copy(changed[start:], data)
			c.setSector(index, &changed)
		}
		data, offset = data[length:], offset+int64(length)
	}
}

// punch frees the whole sectors of [offset, end), and zeroes the rest of that range.
func (c *content) punch(offset, end int64) {
	for offset < end {
		index := offset / sectorSize
		length := min(end-offset, sectorSize-offset%sectorSize)
		if length == sectorSize {
			c.setSector(index, nil)
		} else if c.sectors[index] != nil {
			c.writeAt(zeroSector[:length], offset)
		}
		offset += length
	}
}

func (c *content) readAt(buffer []byte, offset int64) int {
	length := int(min(int64(len(buffer)), max(c.size-offset, 0)))
	for count := 0; count < length; {
		position := offset + int64(count)
		count += copy(buffer[count:length], c.getSector(position / sectorSize)[position%sectorSize:])
	}
	return length
}

// countMissingBytes returns the space that a write to the range would allocate.
func (c *content) countMissingBytes(offset, length int64) int64 {
	var missingBytes int64
	for index := offset / sectorSize; index < countSectors(offset+length); index++ {
		if index >= int64(len(c.sectors)) || c.sectors[index] == nil {
			missingBytes += sectorSize
		}
	}
	return missingBytes
}
