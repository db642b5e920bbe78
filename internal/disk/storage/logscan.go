package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	replayPrefetchLength = 8 << 10
	markerSearchLength   = 64 << 10
	// maxSkipLength bounds the distance between two reads of a scan after consecutive read faults.
	maxSkipLength = 1 << 20
)

// logVisitor is told that the record at a location stores or deletes key.
type logVisitor func(at location, key uint32, next entry) error

// scanLog visits the complete records that start between two locations, and returns the end of the last one.
// It calls skip, in log order, for each range in which a read fault may hide the start of a record.
func (r *ReplicaStore) scanLog(s *segmentFile, from, end location, visit logVisitor, skip func(byteRange)) (location, error) {
	validEnd := from
	for at := from; at < end; {
		rec, err := r.readRecordFrom(s.cachedFile, at, replayPrefetchLength)
		if errors.Is(err, ErrUnreadable) { // The sector may belong to a later record.
			if rec, err = r.readRecordFrom(s.random, at, 0); errors.Is(err, ErrUnreadable) {
				skip(byteRange{at, 1})
			}
		}
		if errors.Is(err, ErrCorrupt) {
			if at, err = r.findMarker(s, at+1, end, skip); err == nil {
				continue
			}
		}
		if err != nil {
			return 0, err
		}
		at += location(rec.header.recordLength())
		isComplete, err := r.visitRecord(&rec, visit, skip)
		rec.release()
		if err != nil {
			return 0, err
		}
		if isComplete {
			validEnd = at
		}
	}
	return validEnd, nil
}

// findMarker returns the first location from which a record could start, or end.
func (r *ReplicaStore) findMarker(s *segmentFile, from, end location, skip func(byteRange)) (location, error) {
	marker := binary.LittleEndian.AppendUint32(nil, r.salt.marker())
	window := bufferpool.Get(markerSearchLength)
	defer window.Release()
	for skipLength := int64(vfs.PageSize); from < end; {
		length, pageEnd := markerSearchLength, makeLocation(from.segment(), alignUp(from.offset()+int64(len(marker))))
		count, err := s.readAvailable(from.offset(), window.Bytes)
		if errors.Is(err, ErrUnreadable) {
			length = int(pageEnd - from)
			count, err = s.random.readAvailable(from.offset(), window.Bytes[:length])
		}
		if errors.Is(err, ErrUnreadable) {
			next := min(pageEnd+location(skipLength-vfs.PageSize), end)
			skip(byteRange{from, int64(next - from)})
			from, skipLength = next, min(2*skipLength, maxSkipLength)
			continue
		}
		if err != nil {
			return 0, err
		}
		if index := bytes.Index(window.Bytes[:count], marker); index >= 0 {
			return from + location(index), nil
		}
		from, skipLength = from+location(length-len(marker)+1), vfs.PageSize
	}
	return end, nil
}

// visitRecord visits the keys of a record unless its payload is torn. A file with a corrupt
// or unreadable block is visited: it may have been acknowledged, and its other blocks may be their last copy.
func (r *ReplicaStore) visitRecord(rec *record, visit logVisitor, skip func(byteRange)) (isComplete bool, err error) {
	h := rec.header
	if !h.kind().isFile() && h.kind() != kindTombstones {
		return false, fmt.Errorf("%w: the record at %v has the unknown kind %d", ErrNewerFormat, rec.location, h.kind())
	}
	payload := rec.prefetched[:min(len(rec.prefetched), h.payloadLength())]
	if len(payload) < h.payloadLength() {
		data := bufferpool.Get(h.payloadLength())
		defer data.Release()
		payload = data.Bytes
		err = r.readPayload(rec, 0, payload)
	}
	switch {
	case errors.Is(err, ErrUnreadable) && h.kind().isFile() && r.canIndexUnverified(rec):
		return true, visit(rec.location, h.key(), r.makeStoredEntry(h, rec.location))
	case errors.Is(err, ErrUnreadable):
		skip(byteRange{rec.location, int64(h.recordLength())})
		return false, nil
	case errors.Is(err, ErrCorrupt): // The file ends inside the record.
		return false, nil
	case err != nil:
		return false, err
	case !h.verifyBlocks(0, payload) && (!h.kind().isFile() || rec.hasUnwrittenSector(payload)):
		return false, nil
	case h.kind().isFile():
		return true, visit(rec.location, h.key(), r.makeStoredEntry(h, rec.location))
	case h.uploadID() == headerTombstoneID:
		return true, visit(rec.location, h.key(), entry{state: stateDeleted})
	}
	for ; len(payload) >= keySize && err == nil; payload = payload[keySize:] {
		err = visit(rec.location, binary.LittleEndian.Uint32(payload)&MaxKey, entry{state: stateDeleted})
	}
	return true, err
}

// canIndexUnverified reports whether the log has the whole length of rec, and rec cannot be a compaction's torn copy of an intact record.
func (r *ReplicaStore) canIndexUnverified(rec *record) bool {
	first := r.segments[0]
	size, err := first.records.getSize()
	return err == nil && rec.location+location(rec.header.recordLength()) <= makeLocation(first.number, size)
}

// hasUnwrittenSector reports whether an invalid block of payload overlaps a sector of zeros, which is what a torn append leaves.
func (rec *record) hasUnwrittenSector(payload []byte) bool {
	misalignment := int((rec.location.offset() + int64(len(rec.header))) % sectorSize)
	for start := 0; start < len(payload); start += blockSize {
		end := min(start+blockSize, len(payload))
		if rec.header.verifyBlocks(start/blockSize, payload[start:end]) {
			continue
		}
		for offset := start - misalignment; offset < end; offset += sectorSize {
			if bytes.HasPrefix(zeroPage[:], payload[max(offset, 0):min(offset+sectorSize, len(payload))]) {
				return true
			}
		}
	}
	return false
}
