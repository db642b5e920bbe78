package storage

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

type entryState uint8

const (
	stateFree entryState = iota
	stateStored
	stateDeleted
	// stateLost is a key whose index block or record header is corrupt.
	stateLost
	// stateUnreadable is a key whose index block has a read fault. Only a lookup has it.
	stateUnreadable
	// stateUnscanned is a key that is free unless an unscanned range has its record. Only a lookup has it.
	stateUnscanned
)

// entry is what a key holds.
type entry struct {
	location       location
	recordLength   uint32
	chunkPageCount uint32
	// headerLength is 0 unless the record has the whole content and the disk has the current format.
	headerLength uint16
	// tailLength is the payload of the record, if hasTailLength. Only a file with extents has it.
	tailLength    uint16
	hasTailLength bool
	state         entryState
}

// makeStoredEntry also calls raiseChunkWatermark.
func (r *ReplicaStore) makeStoredEntry(h header, at location) entry {
	r.raiseChunkWatermark(h)
	chunkBytes := int64(h.chunkCount())*vfs.PageSize + alignUp(h.precedingLength())
	e := entry{location: at, recordLength: uint32(h.recordLength()), chunkPageCount: uint32(chunkBytes / vfs.PageSize), state: stateStored}
	if chunkBytes == 0 && r.disk.format.isCurrent.Load() {
		e.headerLength = uint16(len(h))
	} else if chunkBytes > 0 && h.kind() == kindExtentFile {
		e.tailLength, e.hasTailLength = uint16(h.payloadLength()), true
	}
	return e
}

// getFileSize returns false if only the record has the size, as for a file of format version 2.
func (e entry) getFileSize() (size int64, isKnown bool) {
	if !e.hasTailLength {
		return int64(e.recordLength) - int64(e.headerLength), e.headerLength > 0
	}
	chunkBytes, extentSpace := int64(e.chunkPageCount)*vfs.PageSize, computeChunkSpace(ExtentSize)
	extentCount := (chunkBytes + extentSpace - 1) / extentSpace
	return chunkBytes - extentCount*vfs.PageSize + int64(e.tailLength), true
}

// toTombstone keeps the location, from which Stat describes a deleted file.
func (e entry) toTombstone() entry {
	e.state = stateDeleted
	return e
}

// applyRecord returns the entry after a record of the log. A tombstone is final, and otherwise the later record wins.
func (e entry) applyRecord(next entry) entry {
	if e.state == stateDeleted || next.state == stateDeleted {
		return e.toTombstone()
	}
	if e.location > next.location {
		return e
	}
	return next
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
	case stateUnreadable:
		return fmt.Errorf("%w: index block: %w", ErrCorrupt, ErrUnreadable)
	case stateUnscanned:
		return fmt.Errorf("%w: %w", ErrCorrupt, ErrUnscanned)
	default:
		return fmt.Errorf("%w: the index entry or record header is unreadable", ErrCorrupt)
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
