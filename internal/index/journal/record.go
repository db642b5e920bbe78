package journal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// MaxCommandSize is the size limit of a command, in bytes.
const MaxCommandSize = 1 << 20

const headerSize = 16

// ErrCorrupt reports a damaged or missing record.
var ErrCorrupt = errors.New("command journal is corrupt")

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Record is a command and its position in the total order, which starts at 1.
type Record struct {
	Sequence uint64
	Command  []byte
}

// AppendTo appends the encoding of r to buffer.
func (r Record) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint32(buffer, 0)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(r.Command)))
	buffer = append(byteOrder.AppendUint64(buffer, r.Sequence), r.Command...)
	byteOrder.PutUint32(buffer[start:], crc32.Checksum(buffer[start+4:], castagnoli))
	return buffer
}

// DecodeRecords returns the longest prefix of data that has valid, consecutive records from
// firstSequence on, and its size in bytes. The commands alias data.
func DecodeRecords(data []byte, firstSequence uint64) (records []Record, size int) {
	for sequence := firstSequence; len(data)-size >= headerSize; sequence++ {
		rest := data[size:]
		end := decodeRecordSize(rest)
		if end > int64(min(len(rest), headerSize+MaxCommandSize)) || byteOrder.Uint64(rest[8:]) != sequence ||
			byteOrder.Uint32(rest) != crc32.Checksum(rest[4:end], castagnoli) {
			break
		}
		records = append(records, Record{sequence, rest[headerSize:end:end]})
		size += int(end)
	}
	return records, size
}

func decodeRecordSize(header []byte) int64 { return headerSize + int64(byteOrder.Uint32(header[4:])) }
