package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

// The index file is a B-tree of two levels: blocks (indexblock.go), and a
// directory of their addresses, which is also in memory. Sector 0 is the header,
// of 8-byte fields, and the directory is the end of the file.
//
//	 0  salted hash of the rest   56  first sector of the directory
//	 8  index version             64  block count
//	16  log location              72  salted hash of the directory
//	24  live bytes                80  disk id
//	32  file count                88  salt of the disk
//	40  tombstone count           96  checksum of the disk's identity
//	48  key limit
//
// From cluster version 3 on, a salted hash and the chunk watermark may follow.
//
// A block keeps its range of keys for life. A change that fits overwrites it,
// which is atomic; otherwise new blocks and a new directory are appended. So an
// earlier header stays valid, and its blocks are at worst ahead of its checkpoint.
const (
	indexVersion     = 2
	indexHeaderSize  = 104
	watermarkSize    = 16
	blockAddressSize = 8

	// sectorsPerTransfer bounds one read or write of consecutive blocks.
	sectorsPerTransfer = 128
)

// checkpoint states that the index reflects every record before logLocation.
type checkpoint struct {
	logLocation location
	totals      totals
	// chunkWatermark is that of ReplicaStore, or 0.
	chunkWatermark uint64
}

// index is an immutable description of a replica's index file. A write returns a new one.
type index struct {
	*cachedFile
	salt salt
	// blocks are in key order, and the first has firstKey 0.
	blocks []blockAddress
	// keyLimit is above every key of the blocks.
	keyLimit        uint32
	directorySector uint32 // 0 while the file is empty
	// isDamaged is set while the file has a sector that must not be used again.
	isDamaged bool
}

func countSectors(length int) uint32 { return uint32((length + sectorSize - 1) / sectorSize) }

func getSectorOffset(sector uint32) int64 { return int64(sector) * sectorSize }

func (x *index) getEndSector() uint32 {
	return x.directorySector + countSectors(len(x.blocks)*blockAddressSize)
}

func (x *index) getSize() int64 { return getSectorOffset(x.getEndSector()) }

func (x *index) encodeDirectory() []byte {
	encoded := make([]byte, 0, getSectorOffset(countSectors(len(x.blocks)*blockAddressSize)))
	for _, at := range x.blocks {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, at.firstKey), at.sector)
	}
	return encoded[:cap(encoded)]
}

func (x *index) hash(encoded []byte) uint64 { return xxh3.HashSeed(encoded, uint64(x.salt)) }

func (x *index) writeHeader(c checkpoint) error {
	encoded := make([]byte, 8, indexHeaderSize)
	for _, field := range []uint64{
		indexVersion, uint64(c.logLocation), uint64(c.totals.liveBytes), uint64(c.totals.fileCount), uint64(c.totals.tombstoneCount),
		uint64(x.keyLimit), uint64(x.directorySector), uint64(len(x.blocks)), x.hash(x.encodeDirectory()),
		x.disk.identity.DiskID, x.disk.identity.Salt, uint64(x.disk.getIdentity().Checksum),
	} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	binary.LittleEndian.PutUint64(encoded, x.hash(encoded[8:]))
	if c.chunkWatermark != 0 {
		field := binary.LittleEndian.AppendUint64(nil, c.chunkWatermark)
		encoded = append(binary.LittleEndian.AppendUint64(encoded, x.hash(field)), field...)
	}
	return x.writeAt(0, encoded)
}

// indexHeader is an encoded header.
type indexHeader []byte

func (h indexHeader) getField(number int) uint64 { return binary.LittleEndian.Uint64(h[number*8:]) }

func (h indexHeader) isValid(s salt) bool { return h.getField(0) == xxh3.HashSeed(h[8:], uint64(s)) }

// getIdentity returns the copy of the disk's identity, which lacks the format version and the cluster id.
func (h indexHeader) getIdentity() identity {
	return identity{DiskID: h.getField(10), Salt: h.getField(11), Checksum: uint32(h.getField(12))}
}

// load reads the header and the directory. It fails with ErrCorrupt if the file
// is missing, truncated, unreadable or of another version.
func (x *index) load() (*index, checkpoint, error) {
	encoded := make(indexHeader, indexHeaderSize+watermarkSize)
	count, err := x.readAvailable(0, encoded)
	if err != nil {
		return nil, checkpoint{}, err
	}
	h, watermark := encoded[:indexHeaderSize], encoded[indexHeaderSize:]
	if !watermark.isValid(x.salt) {
		clear(watermark)
	}
	if count < indexHeaderSize || !h.isValid(x.salt) || h.getField(1) != indexVersion {
		return nil, checkpoint{}, fmt.Errorf("%w: %s has no header of version %d", ErrCorrupt, x.path, indexVersion)
	}
	loaded := &index{
		cachedFile: x.cachedFile, salt: x.salt,
		keyLimit: uint32(h.getField(6)), directorySector: uint32(h.getField(7)), blocks: make([]blockAddress, h.getField(8)),
	}
	directory := make([]byte, loaded.getSize()-getSectorOffset(loaded.directorySector))
	if err := x.readAt(getSectorOffset(loaded.directorySector), directory); err != nil {
		return nil, checkpoint{}, err
	}
	if h.getField(9) != x.hash(directory) {
		return nil, checkpoint{}, fmt.Errorf("%w: %s has an invalid directory", ErrCorrupt, x.path)
	}
	for i := range loaded.blocks {
		address := directory[i*blockAddressSize:]
		loaded.blocks[i] = blockAddress{binary.LittleEndian.Uint32(address), binary.LittleEndian.Uint32(address[4:])}
	}
	return loaded, checkpoint{location(h.getField(2)), totals{int64(h.getField(3)), int(h.getField(4)), int(h.getField(5))}, watermark.getField(1)}, nil
}

// findBlock returns the number of the block for key, or -1 if there are no blocks.
func (x *index) findBlock(key uint32) int {
	number, found := slices.BinarySearchFunc(x.blocks, key, func(at blockAddress, key uint32) int { return cmp.Compare(at.firstKey, key) })
	if found {
		return number
	}
	return number - 1
}

func (x *index) readBlock(at blockAddress, block indexBlock) error {
	err := x.readAt(getSectorOffset(at.sector), block)
	if err == nil && !block.isValid(x.salt, at) {
		return fmt.Errorf("%w: sector %d of %s is invalid", ErrCorrupt, at.sector, x.path)
	}
	return err
}

// readEntry returns what key holds, with at most one read. If that read finds key free, so are the keys of free.
func (x *index) readEntry(key uint32) (e entry, free keyRange, err error) {
	number := -1
	if key < x.keyLimit {
		number = x.findBlock(key)
	}
	if number < 0 || x.blocks[number].sector == 0 {
		return e, free, x.disk.Err()
	}
	block := bufferpool.Get(sectorSize)
	defer block.Release()
	if err := x.readBlock(x.blocks[number], block.Bytes); err != nil {
		return e, free, err
	}
	endKey := x.keyLimit
	if number+1 < len(x.blocks) {
		endKey = x.blocks[number+1].firstKey
	}
	e, free = indexBlock(block.Bytes).findEntry(x.blocks[number], endKey, key)
	return e, free, nil
}

// blockScanner reads blocks, and with them the following ones if their sectors are consecutive.
type blockScanner struct {
	index   *index
	window  *bufferpool.Buffer
	first   int // the number of the first block in window
	entries []keyedEntry
}

func (x *index) newScanner() blockScanner {
	window := bufferpool.Get(sectorsPerTransfer * sectorSize)
	window.Bytes = window.Bytes[:0]
	return blockScanner{index: x, window: window}
}

func (s *blockScanner) release() { s.window.Release() }

// readEntries returns the entries of a block, which are valid until the next
// call. Block numbers must increase, and stay below endNumber.
func (s *blockScanner) readEntries(number, endNumber int) ([]keyedEntry, error) {
	x, at := s.index, s.index.blocks[number]
	if at.sector == 0 {
		return nil, nil
	}
	if number >= s.first+len(s.window.Bytes)/sectorSize {
		count := 1
		for count < sectorsPerTransfer && number+count < endNumber && x.blocks[number+count].sector == at.sector+uint32(count) {
			count++
		}
		s.first, s.window.Bytes = number, s.window.Bytes[:count*sectorSize]
		if err := x.readAt(getSectorOffset(at.sector), s.window.Bytes); errors.Is(err, ErrCorrupt) {
			clear(s.window.Bytes) // its blocks are read one by one
		} else if err != nil {
			return nil, err
		}
	}
	block := indexBlock(s.window.Bytes[(number-s.first)*sectorSize:][:sectorSize])
	if !block.isValid(x.salt, at) {
		if err := x.readBlock(at, block); err != nil {
			return nil, err
		}
	}
	s.entries = block.appendEntries(s.entries[:0], at)
	return s.entries, nil
}

// scan calls visit for each key that is not free, and returns the numbers of the unreadable blocks.
func (x *index) scan(visit func(key uint32, e entry)) (damaged []int, err error) {
	scanner := x.newScanner()
	defer scanner.release()
	for number := range x.blocks {
		entries, err := scanner.readEntries(number, len(x.blocks))
		if errors.Is(err, ErrCorrupt) {
			damaged = append(damaged, number)
		} else if err != nil {
			return nil, err
		}
		for _, e := range entries {
			visit(e.key, e.entry)
		}
	}
	return damaged, nil
}

// dropBlocks returns an index in which the keys of the given blocks are free.
func (x *index) dropBlocks(numbers []int) *index {
	next := *x
	next.blocks, next.isDamaged = slices.Clone(x.blocks), true
	for _, number := range numbers {
		next.blocks[number].sector = 0
	}
	return &next
}

// splitChanges divides changes, in key order, into those up to the end of a block and the rest.
func (x *index) splitChanges(changes []keyedEntry, number int) (inBlock, rest []keyedEntry) {
	count := len(changes)
	if number+1 < len(x.blocks) {
		count, _ = slices.BinarySearchFunc(changes, x.blocks[number+1].firstKey, compareKey)
	}
	return changes[:count], changes[count:]
}
