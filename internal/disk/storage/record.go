package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"
)

// A record is a header followed by a payload. Integers are little-endian.
//
//	 0  marker (4)             constant per replica; lets a scan resynchronize
//	 4  header checksum (4)    CRC-32C from byte 8 to the payload, XOR hash(location)
//	 8  kind (1)
//	 9  preceding length (7)   content of this file, in chunks, before the payload
//	16  key (4)
//	20  payload length (4)
//	24  preceding checksum (4) CRC-32C of that content
//	28  upload id (4)          random; ties chunks to their file record
//	32  name length (2)
//	34  content type length (2)
//	36  modification time (8)
//	44  digest (16)
//	60  name, content type
//	    chunk locations (8 each; file records only)
//	    block checksums (4 each)
//	    payload
//
// A block checksum is the CRC-32C of the file's content up to the end of that
// block. One pass thus yields the block checksums and the file's checksum, and
// any run of blocks is verified from the checksums at its two ends. The header
// checksum binds them to the volume, the replica, the key and the block number.
const (
	fixedHeaderSize = 60
	locationSize    = 8
	checksumSize    = 4
	keySize         = 4

	blockSize = 16 << 10

	maxTombstonesPerRecord = 1 << 20 / keySize
)

type recordKind uint8

const (
	// kindFile has the attributes of a file and its content, or the end of that
	// content after the chunk records that it lists.
	kindFile recordKind = iota + 1
	// kindChunk is a chunk record (chunkrecord.go). It has no key.
	kindChunk
	// kindTombstones has deleted keys as its payload.
	kindTombstones
	// kindExtentFile is like kindFile, but its chunks are extents (extent.go).
	kindExtentFile
)

func (k recordKind) isFile() bool { return k == kindFile || k == kindExtentFile }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// location is a segment number (24 bits) and a byte offset (40 bits) in its
// record file or chunk file. Locations order records by age. Segments are
// numbered from 1, so 0 refers to no record.
type location uint64

const (
	offsetBits     = 40
	maxSegmentSize = 1<<offsetBits - 1
)

func makeLocation(segment uint32, offset int64) location {
	return location(segment)<<offsetBits | location(offset)
}

func (l location) segment() uint32 { return uint32(l >> offsetBits) }
func (l location) offset() int64   { return int64(l & maxSegmentSize) }
func (l location) String() string {
	return fmt.Sprintf("segment %d offset %d", l.segment(), l.offset())
}

// salt is a secret of one replica. Because checksums depend on it, neither
// another replica's bytes nor uploaded content can pass for a record.
type salt uint64

func (s salt) marker() uint32 { return uint32(s>>32) | 1 }

func (s salt) hash(value uint64) uint64 {
	var input [8]byte
	binary.LittleEndian.PutUint64(input[:], value)
	return xxh3.HashSeed(input[:], uint64(s))
}

// header is an encoded record header.
type header []byte

// headerFields are the inputs of encodeHeader, besides the payload.
type headerFields struct {
	kind              recordKind
	key               uint32
	uploadID          uint32
	precedingLength   int64
	precedingChecksum uint32
	attributes        Attributes
	digest            Digest
	chunks            []location
	// blockChecksums are computed from the payload unless they cover all of it.
	blockChecksums *BlockChecksums
}

func countBlocks(length int) int { return (length + blockSize - 1) / blockSize }

// encodeHeader checksums payload and returns a header that is not yet bound to a location.
func encodeHeader(fields *headerFields, payload ...[]byte) header {
	payloadLength := sumLengths(payload)
	name, contentType := fields.attributes.Name, fields.attributes.ContentType
	h := make([]byte, fixedHeaderSize, fixedHeaderSize+len(name)+len(contentType)+
		len(fields.chunks)*locationSize+countBlocks(payloadLength)*checksumSize)
	binary.LittleEndian.PutUint64(h[8:], uint64(fields.kind)|uint64(fields.precedingLength)<<8)
	binary.LittleEndian.PutUint32(h[16:], fields.key)
	binary.LittleEndian.PutUint32(h[20:], uint32(payloadLength))
	binary.LittleEndian.PutUint32(h[24:], fields.precedingChecksum)
	binary.LittleEndian.PutUint32(h[28:], fields.uploadID)
	binary.LittleEndian.PutUint16(h[32:], uint16(len(name)))
	binary.LittleEndian.PutUint16(h[34:], uint16(len(contentType)))
	binary.LittleEndian.PutUint64(h[36:], uint64(fields.attributes.ModifiedAt))
	copy(h[44:], fields.digest[:])
	h = append(append(h, name...), contentType...)
	for _, at := range fields.chunks {
		h = binary.LittleEndian.AppendUint64(h, uint64(at))
	}
	if known := fields.blockChecksums; known != nil && known.length == int64(payloadLength) {
		return known.appendTo(h)
	}
	computed := BlockChecksums{checksum: fields.precedingChecksum}
	for _, part := range payload {
		computed.addContent(part)
	}
	return computed.appendTo(h)
}

func (h header) kind() recordKind       { return recordKind(h[8]) }
func (h header) precedingLength() int64 { return int64(binary.LittleEndian.Uint64(h[8:]) >> 8) }
func (h header) key() uint32            { return binary.LittleEndian.Uint32(h[16:]) }
func (h header) payloadLength() int     { return int(binary.LittleEndian.Uint32(h[20:])) }
func (h header) uploadID() uint32       { return binary.LittleEndian.Uint32(h[28:]) }
func (h header) nameLength() int        { return int(binary.LittleEndian.Uint16(h[32:])) }
func (h header) contentTypeLength() int { return int(binary.LittleEndian.Uint16(h[34:])) }
func (h header) digest() Digest         { return Digest(h[44:fixedHeaderSize]) }
func (h header) chunkCount() int        { return h.kind().countChunks(h.precedingLength()) }
func (h header) recordLength() int      { return len(h) + h.payloadLength() }

// parseLength returns the length of the header whose fixed part starts h, or
// false if those bytes cannot start a record of this replica.
func (h header) parseLength(s salt) (int, bool) {
	if len(h) < fixedHeaderSize || binary.LittleEndian.Uint32(h) != s.marker() || h.key() > MaxKey ||
		h.payloadLength() > MaxAppendSize || h.precedingLength() > MaxFileSize ||
		max(h.nameLength(), h.contentTypeLength()) > MaxAttributeLength {
		return 0, false
	}
	length := h.locationsOffset() + countBlocks(h.payloadLength())*checksumSize
	if h.kind().isFile() {
		length += h.chunkCount() * locationSize
	}
	return length, true
}

func (h header) computeChecksum(s salt, at location) uint32 {
	return crc32.Checksum(h[8:], castagnoli) ^ uint32(s.hash(uint64(at)))
}

// bind makes the header valid at one location of one replica.
func (h header) bind(s salt, at location) {
	binary.LittleEndian.PutUint32(h, s.marker())
	binary.LittleEndian.PutUint32(h[4:], h.computeChecksum(s, at))
}

func (h header) isBound(s salt, at location) bool {
	return binary.LittleEndian.Uint32(h[4:]) == h.computeChecksum(s, at)
}

// checkFileOf returns an ErrCorrupt unless h, which was read at a location, is a file record of key.
func (h header) checkFileOf(key uint32, at location) error {
	if !h.kind().isFile() || h.key() != key {
		return fmt.Errorf("%w: the record at %v belongs to another key", ErrCorrupt, at)
	}
	return nil
}

func (h header) locationsOffset() int {
	return fixedHeaderSize + h.nameLength() + h.contentTypeLength()
}

// getChecksumBefore returns the CRC-32C of the content before a block of the payload.
func (h header) getChecksumBefore(block int) uint32 {
	if block == 0 {
		return binary.LittleEndian.Uint32(h[24:])
	}
	return binary.LittleEndian.Uint32(h[len(h)-(countBlocks(h.payloadLength())-block+1)*checksumSize:])
}

// getFinalChecksum returns the CRC-32C of the content up to the end of the payload.
func (h header) getFinalChecksum() uint32 {
	return h.getChecksumBefore(countBlocks(h.payloadLength()))
}

// verifyBlocks reports whether data, a run of whole blocks, is the payload from firstBlock on.
func (h header) verifyBlocks(firstBlock int, data []byte) bool {
	checksum := crc32.Update(h.getChecksumBefore(firstBlock), castagnoli, data)
	return checksum == h.getChecksumBefore(firstBlock+countBlocks(len(data)))
}

func (h header) getFileSize() int64 {
	return h.precedingLength() + int64(h.payloadLength())
}

func (h header) getFileInfo() FileInfo {
	text := string(h[fixedHeaderSize:h.locationsOffset()])
	return FileInfo{
		Attributes: Attributes{
			Name:        text[:h.nameLength()],
			ContentType: text[h.nameLength():],
			ModifiedAt:  int64(binary.LittleEndian.Uint64(h[36:])),
		},
		Size:     h.getFileSize(),
		Checksum: h.getFinalChecksum(),
		Digest:   h.digest(),
	}
}

// encodeTombstones returns a record for at most maxTombstonesPerRecord keys.
func encodeTombstones(keys []uint32) (header, [][]byte) {
	payload := make([]byte, 0, len(keys)*keySize)
	for _, key := range keys {
		payload = binary.LittleEndian.AppendUint32(payload, key)
	}
	return encodeHeader(&headerFields{kind: kindTombstones}, payload), [][]byte{payload}
}

// computeTombstoneBytes returns the space that keyCount tombstones take after a compaction.
func computeTombstoneBytes(keyCount int) int64 {
	recordCount := (keyCount + maxTombstonesPerRecord - 1) / maxTombstonesPerRecord
	return int64(recordCount*fixedHeaderSize + countBlocks(keyCount*keySize)*checksumSize + keyCount*keySize)
}
