package storage

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
)

// An index block is one sector with the entries of a range of keys, in key
// order. A free key takes no space, and a tombstone without a record one byte.
//
//	0  checksum (4)  CRC-32C of the rest, XOR hash(first key, sector)
//	4  tags          a uvarint per entry: (distance from the previous key) << 2 | tag
//	   zeros         at least one
//	   values        from the end backward, one per entry that has a record:
//	                 location (8), record length (3), and pages of chunks (3)
//	                 or header length (2) and 0xff. With extents, the record length has
//	                 tailFlag, and the length of its payload (2) precedes the location.
//
// The first distance is from the key before the block's first key, so none is zero.
const (
	sectorSize     = 512
	valueSize      = 14
	tailLengthSize = 2

	// tagTombstone is stateDeleted without a record. The other tags are the entry's state.
	tagTombstone = 0
	// headerLengthPrefix is above the page count of the longest file.
	headerLengthPrefix = 0xff << 16
	// tailFlag is above the length of any record that lists chunks.
	tailFlag = 1 << 23
)

// keyedEntry is an entry and its key.
type keyedEntry struct {
	key uint32
	entry
}

func compareKey(e keyedEntry, key uint32) int { return cmp.Compare(e.key, key) }

func sortEntries(entries map[uint32]entry) []keyedEntry {
	sorted := make([]keyedEntry, len(entries))
	for i, key := range slices.Sorted(maps.Keys(entries)) {
		sorted[i] = keyedEntry{key, entries[key]}
	}
	return sorted
}

// blockAddress locates the block for the keys from firstKey to the next block's firstKey.
type blockAddress struct {
	firstKey uint32
	// sector is 0 for a damaged block whose entries were rebuilt into memory.
	sector uint32
}

// indexBlock is an encoded block of sectorSize bytes.
type indexBlock []byte

// encode fills the block with a prefix of entries, and returns that prefix's length.
func (b indexBlock) encode(s salt, at blockAddress, entries []keyedEntry) (count int) {
	clear(b)
	tagsEnd, valuesStart, previousKey := checksumSize, sectorSize, at.firstKey-1
	for _, e := range entries {
		tag, valueLength := uint64(e.state), 0
		if e.hasTailLength {
			valueLength = tailLengthSize + valueSize
		} else if e.location != 0 {
			valueLength = valueSize
		} else if e.state == stateDeleted {
			tag = tagTombstone
		}
		var encoded [binary.MaxVarintLen64]byte
		tagLength := binary.PutUvarint(encoded[:], uint64(e.key-previousKey)<<2|tag)
		if tagsEnd+tagLength+valueLength >= valuesStart {
			break
		}
		tagsEnd += copy(b[tagsEnd:], encoded[:tagLength])
		valuesStart -= valueLength
		if valueLength > 0 {
			e.encodeValue(b[valuesStart:])
		}
		previousKey = e.key
		count++
	}
	binary.LittleEndian.PutUint32(b, b.computeChecksum(s, at))
	return count
}

func (e entry) encodeValue(value []byte) {
	lengthField, lastField := e.recordLength, e.chunkPageCount
	if e.hasTailLength {
		binary.LittleEndian.PutUint16(value, e.tailLength)
		value, lengthField = value[tailLengthSize:], lengthField|tailFlag
	} else if e.headerLength > 0 {
		lastField = headerLengthPrefix | uint32(e.headerLength)
	}
	binary.LittleEndian.PutUint64(value, uint64(e.location))
	binary.LittleEndian.PutUint32(value[8:], lengthField|lastField<<24)
	binary.LittleEndian.PutUint16(value[12:], uint16(lastField>>8))
}

// decodeLengths returns the last two fields of a value that starts with its location.
func decodeLengths(value []byte) (lengthField, lastField uint32) {
	return binary.LittleEndian.Uint32(value[8:]) & (1<<24 - 1), binary.LittleEndian.Uint32(value[10:]) >> 8
}

func (b indexBlock) computeChecksum(s salt, at blockAddress) uint32 {
	return crc32.Checksum(b[checksumSize:], castagnoli) ^ uint32(s.hash(uint64(at.firstKey)<<32|uint64(at.sector)))
}

func (b indexBlock) isValid(s salt, at blockAddress) bool {
	return binary.LittleEndian.Uint32(b) == b.computeChecksum(s, at)
}

// blockCursor is a position in a valid block.
type blockCursor struct {
	block                indexBlock
	key                  uint32
	tag                  entryState
	tagsEnd, valuesStart int
	hasTailLength        bool
}

func (b indexBlock) newCursor(at blockAddress) blockCursor {
	return blockCursor{block: b, key: at.firstKey - 1, tagsEnd: checksumSize, valuesStart: sectorSize}
}

// advance moves to the next entry, or returns false.
func (c *blockCursor) advance() bool {
	code, length := binary.Uvarint(c.block[c.tagsEnd:c.valuesStart])
	c.key, c.tag, c.tagsEnd = c.key+uint32(code>>2), entryState(code&3), c.tagsEnd+length
	if c.tag == stateStored || c.tag == stateDeleted {
		c.valuesStart -= valueSize
		lengthField, lastField := decodeLengths(c.block[c.valuesStart:])
		if c.hasTailLength = lengthField >= tailFlag && lastField > 0 && lastField < headerLengthPrefix; c.hasTailLength {
			c.valuesStart -= tailLengthSize
		}
	}
	return code != 0 && c.tagsEnd < c.valuesStart
}

func (c *blockCursor) getEntry() entry {
	switch c.tag {
	case tagTombstone:
		return entry{state: stateDeleted}
	case stateLost:
		return entry{state: stateLost}
	default:
		value, e := c.block[c.valuesStart:], entry{state: c.tag, hasTailLength: c.hasTailLength}
		if e.hasTailLength {
			value, e.tailLength = value[tailLengthSize:], binary.LittleEndian.Uint16(value)
		}
		e.location = location(binary.LittleEndian.Uint64(value))
		if e.recordLength, e.chunkPageCount = decodeLengths(value); e.hasTailLength {
			e.recordLength -= tailFlag
		}
		if e.chunkPageCount >= headerLengthPrefix {
			e.chunkPageCount, e.headerLength = 0, uint16(e.chunkPageCount)
		}
		return e
	}
}

// findEntry returns the entry of key or, if it has none, the free keys around it. The block's keys are below endKey.
func (b indexBlock) findEntry(at blockAddress, endKey, key uint32) (e entry, free keyRange) {
	free = keyRange{at.firstKey, endKey}
	for c := b.newCursor(at); c.advance(); free.first = c.key + 1 {
		if c.key == key {
			return c.getEntry(), keyRange{}
		}
		if c.key > key {
			return entry{}, keyRange{free.first, c.key}
		}
	}
	return entry{}, free
}

func (b indexBlock) appendEntries(output []keyedEntry, at blockAddress) []keyedEntry {
	for c := b.newCursor(at); c.advance(); {
		output = append(output, keyedEntry{c.key, c.getEntry()})
	}
	return output
}

// appendMerged appends entries with changes applied, without the free keys. Both are in key order.
func appendMerged(output, entries, changes []keyedEntry) []keyedEntry {
	for _, change := range changes {
		count, isReplaced := slices.BinarySearchFunc(entries, change.key, compareKey)
		if output, entries = append(output, entries[:count]...), entries[count:]; isReplaced {
			entries = entries[1:]
		}
		if change.state != stateFree {
			output = append(output, change)
		}
	}
	return append(output, entries...)
}
