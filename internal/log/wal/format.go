package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A segment is a header, frames, and zeros. Integers are little-endian, checksums are CRC-32C.
//
//	header  | magic 8 | version 4 | segment 8 | oldest segment 8 | previous segment's size 8 | checksum 4 |
//	frame   | header checksum 4 | payload size 4 | payload checksum 4 | payload |
//	payload | record size 4 | record | record size 4 | record | ...
//
// A frame's header checksum also covers its segment number and offset, so neither a frame that
// was written to the wrong address nor one embedded in a record is valid. A frame with no payload
// is a sync mark: it follows the last synced frame until the next frame overwrites it.
const (
	magic             = "SMALTIWL"
	formatVersion     = 1
	segmentHeaderSize = 40
	frameHeaderSize   = 12
	recordHeaderSize  = 4
)

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

type segmentHeader struct {
	number        uint64
	oldestSegment uint64 // the oldest segment that belongs to the log
	previousSize  int64  // where the frames of the previous segment end
}

func (h segmentHeader) encode() []byte {
	data := byteOrder.AppendUint32([]byte(magic), formatVersion)
	data = byteOrder.AppendUint64(data, h.number)
	data = byteOrder.AppendUint64(data, h.oldestSegment)
	data = byteOrder.AppendUint64(data, uint64(h.previousSize))
	return byteOrder.AppendUint32(data, computeChecksum(data))
}

func decodeSegmentHeader(data []byte, number uint64) (segmentHeader, error) {
	if len(data) < segmentHeaderSize || string(data[:len(magic)]) != magic ||
		byteOrder.Uint32(data[36:]) != computeChecksum(data[:36]) {
		return segmentHeader{}, fmt.Errorf("%w: segment %d has an invalid header", ErrCorrupt, number)
	}
	if version := byteOrder.Uint32(data[8:]); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("segment %d has format version %d, but this binary supports version %d",
			number, version, formatVersion)
	}
	header := segmentHeader{byteOrder.Uint64(data[12:]), byteOrder.Uint64(data[20:]), int64(byteOrder.Uint64(data[28:]))}
	if header.number != number || header.oldestSegment == 0 || header.oldestSegment > number {
		return segmentHeader{}, fmt.Errorf("%w: segment %d has header %+v", ErrCorrupt, number, header)
	}
	return header, nil
}

func computeHeaderChecksum(frame []byte, segment uint64, offset int64) uint32 {
	var covered [24]byte
	byteOrder.PutUint64(covered[0:], segment)
	byteOrder.PutUint64(covered[8:], uint64(offset))
	copy(covered[16:], frame[4:frameHeaderSize])
	// The low bit is set so that zeros are never a valid header.
	return computeChecksum(covered[:]) | 1
}

// encodeFrameHeader fills the first frameHeaderSize bytes of frame.
func encodeFrameHeader(frame []byte, segment uint64, offset int64) {
	payload := frame[frameHeaderSize:]
	byteOrder.PutUint32(frame[4:], uint32(len(payload)))
	byteOrder.PutUint32(frame[8:], computeChecksum(payload))
	byteOrder.PutUint32(frame, computeHeaderChecksum(frame, segment, offset))
}

// decodeFrame returns the payload of the frame at offset in the content of a segment.
func decodeFrame(content []byte, segment uint64, offset int64) (payload []byte, valid bool) {
	frame := content[offset:]
	if len(frame) < frameHeaderSize || frame[0]&1 == 0 {
		return nil, false
	}
	size := int64(byteOrder.Uint32(frame[4:]))
	if size > int64(len(frame)-frameHeaderSize) || byteOrder.Uint32(frame) != computeHeaderChecksum(frame, segment, offset) {
		return nil, false
	}
	payload = frame[frameHeaderSize : frameHeaderSize+size]
	return payload, byteOrder.Uint32(frame[8:]) == computeChecksum(payload)
}

// Batch is a group of records that become durable atomically. Its zero value is empty.
type Batch struct {
	frame []byte
}

// Append adds the record that encode appends to its argument.
func (b *Batch) Append(encode func(buffer []byte) []byte) {
	if len(b.frame) == 0 {
		b.frame = append(b.frame, make([]byte, frameHeaderSize)...)
	}
	start := len(b.frame)
	b.frame = encode(byteOrder.AppendUint32(b.frame, 0))
	byteOrder.PutUint32(b.frame[start:], uint32(len(b.frame)-start-recordHeaderSize))
}

// Size returns the number of bytes that the batch takes on disk, which is 0 if it is empty.
func (b *Batch) Size() int { return len(b.frame) }

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() { b.frame = b.frame[:0] }
