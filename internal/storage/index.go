package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// The index file is a checkpoint followed by one entry per key. Neither
// crosses a sector boundary. Integers are little-endian.
//
//	checkpoint                        entry (all zeros for a free key)
//	 0  salted hash of the rest (8)    0  location (8)
//	 8  log location (8)               8  record length (22 bits)
//	16  entry count (8)                   state (2 bits)
//	24  live bytes (8)                    pages of chunks (24 bits)
//	32  file count (8)                14  salted hash of the key and the rest (2)
//	40  tombstone count (8)
const (
	checkpointSize = 48
	entrySize      = 16

	entriesPerScanRead = 4096
)

type entryState uint8

const (
	stateFree entryState = iota
	stateStored
	stateDeleted
	// stateLost is a key whose entry or record header is unreadable.
	stateLost
)

// entry is what a key holds.
type entry struct {
	location       location
	recordLength   uint32
	chunkPageCount uint32
	state          entryState
}

func makeStoredEntry(h header, at location) entry {
	return entry{at, uint32(h.recordLength()), uint32(computeChunkSpace(h.precedingLength()) / vfs.PageSize), stateStored}
}

// toTombstone keeps the location, from which Stat describes a deleted file.
func (e entry) toTombstone() entry {
	e.state = stateDeleted
	return e
}

// getStoredBytes returns the length of the file's record and chunks.
func (e entry) getStoredBytes() int64 {
	return int64(e.recordLength) + int64(e.chunkPageCount)*vfs.PageSize
}

// checkStored returns the reason why the key has no readable file, if any.
func (e entry) checkStored() error {
	switch e.state {
	case stateStored:
		return nil
	case stateFree:
		return ErrNotFound
	case stateDeleted:
		return ErrDeleted
	default:
		return fmt.Errorf("%w: the index entry or record header is unreadable", ErrCorrupt)
	}
}

func hashEntry(s salt, key uint32, encoded []byte) uint16 {
	return uint16(xxh3.HashSeed(encoded[:entrySize-2], uint64(s)+uint64(key)))
}

func appendEntry(output []byte, s salt, key uint32, e entry) []byte {
	start := len(output)
	output = binary.LittleEndian.AppendUint64(output, uint64(e.location))
	fields := uint64(e.recordLength) | uint64(e.state)<<22 | uint64(e.chunkPageCount)<<24
	output = binary.LittleEndian.AppendUint64(output, fields)
	binary.LittleEndian.PutUint16(output[start+14:], hashEntry(s, key, output[start:]))
	return output
}

func decodeEntry(encoded []byte, s salt, key uint32) entry {
	if [entrySize]byte(encoded) == [entrySize]byte{} {
		return entry{}
	}
	if binary.LittleEndian.Uint16(encoded[14:]) != hashEntry(s, key, encoded) {
		return entry{state: stateLost}
	}
	fields := binary.LittleEndian.Uint64(encoded[8:])
	return entry{
		location:       location(binary.LittleEndian.Uint64(encoded)),
		recordLength:   uint32(fields & (1<<22 - 1)),
		state:          entryState(fields >> 22 & 3),
		chunkPageCount: uint32(fields >> 24 & (1<<24 - 1)),
	}
}

// totals are sums over the entries of a replica.
type totals struct {
	liveBytes      int64
	fileCount      int
	tombstoneCount int
}

func (t *totals) replaceEntry(previous, next entry) {
	t.addEntry(previous, -1)
	t.addEntry(next, 1)
}

func (t *totals) addEntry(e entry, sign int) {
	switch e.state {
	case stateStored:
		t.liveBytes += int64(sign) * e.getStoredBytes()
		t.fileCount += sign
	case stateDeleted:
		t.tombstoneCount += sign
	default:
	}
}

// checkpoint states that the index reflects every record before logLocation.
type checkpoint struct {
	logLocation location
	entryCount  int64
	totals      totals
}

// indexFile reads and writes the index of one replica.
type indexFile struct {
	*cachedFile
	salt salt
}

func getEntryOffset(key int64) int64 { return checkpointSize + key*entrySize }

// readCheckpoint returns false if the index is missing, truncated or has no valid checkpoint.
func (x indexFile) readCheckpoint() (checkpoint, bool, error) {
	var encoded [checkpointSize]byte
	var size int64
	err := x.use(func(file vfs.File) (err error) {
		if _, err = file.ReadAt(encoded[:], 0); err == nil {
			size, err = file.Size()
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return checkpoint{}, false, nil
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[index*8:]) }
	c := checkpoint{location(getField(1)), int64(getField(2)), totals{int64(getField(3)), int(getField(4)), int(getField(5))}}
	return c, getField(0) == xxh3.HashSeed(encoded[8:], uint64(x.salt)) && size >= getEntryOffset(c.entryCount), err
}

// writeCheckpoint does not sync: if the write is lost, recovery starts from
// the previous checkpoint. The entries must be durable already.
func (x indexFile) writeCheckpoint(c checkpoint) error {
	encoded := make([]byte, 8, checkpointSize)
	for _, field := range []int64{int64(c.logLocation), c.entryCount, c.totals.liveBytes, int64(c.totals.fileCount), int64(c.totals.tombstoneCount)} {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(field))
	}
	binary.LittleEndian.PutUint64(encoded, xxh3.HashSeed(encoded[8:], uint64(x.salt)))
	return x.writeAt(0, encoded)
}

// writeEntries writes each run of consecutive keys with one call, and returns
// one more than the highest key.
func (x indexFile) writeEntries(entries map[uint32]entry) (entryCount int64, err error) {
	var run []byte
	keys := slices.Sorted(maps.Keys(entries))
	for i, key := range keys {
		run = appendEntry(run, x.salt, key, entries[key])
		if i+1 == len(keys) || keys[i+1] != key+1 {
			entryCount = int64(key) + 1
			if err := x.writeAt(getEntryOffset(entryCount)-int64(len(run)), run); err != nil {
				return 0, err
			}
			run = run[:0]
		}
	}
	return entryCount, nil
}

func (x indexFile) readEntry(key uint32) (entry, error) {
	encoded := getBuffer(entrySize)
	defer encoded.release()
	if err := x.readAt(getEntryOffset(int64(key)), encoded.bytes); err != nil {
		return entry{}, err
	}
	return decodeEntry(encoded.bytes, x.salt, key), nil
}

// scan calls visit for each of the first entryCount keys that is not free.
func (x indexFile) scan(entryCount int64, visit func(key uint32, e entry)) error {
	page := getBuffer(entriesPerScanRead * entrySize)
	defer page.release()
	for first := int64(0); first < entryCount; first += entriesPerScanRead {
		count := min(entriesPerScanRead, entryCount-first)
		if err := x.readAt(getEntryOffset(first), page.bytes[:count*entrySize]); err != nil {
			return err
		}
		for i := range count {
			key := uint32(first + i)
			if e := decodeEntry(page.bytes[i*entrySize:][:entrySize], x.salt, key); e.state != stateFree {
				visit(key, e)
			}
		}
	}
	return nil
}
