package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"time"
)

// A needle is one upload or delete in the .dat file. An empty file and a delete have no body.
//
//	cookie (4) | key (8) | body size (4) | body | checksum (4) | append time (8, from version 3) | padding (1 to 8)
//	body: data size (4) | data | flags (1) | the fields that the flags announce
const (
	headerSize     = 16
	dataSizeSize   = 4
	checksumSize   = 4
	appendTimeSize = 8
	alignment      = 8
	// maxFieldsSize is that of the flags, a name, a type, a time, a TTL and pairs.
	maxFieldsSize = 1 + 256 + 256 + 5 + 2 + 2 + 65535

	flagCompressed = 0x01
	flagName       = 0x02
	flagType       = 0x04
	flagModifiedAt = 0x08
	flagTTL        = 0x10
	flagPairs      = 0x20
	flagManifest   = 0x80
)

// ErrDamaged marks bytes that cannot be read, or are not what SeaweedFS wrote. Another replica may be intact.
var ErrDamaged = errors.New("damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Needle is a stored file.
type Needle struct {
	Key               uint64
	Cookie            uint32
	Name, ContentType string
	// ModifiedAt is in Unix seconds, and AppendedAt in Unix nanoseconds. Either is 0 if it was not stored.
	ModifiedAt, AppendedAt int64

	// TTL is 0 for a file that does not expire.
	TTL time.Duration
	// Headers is a JSON object of the upload's Seaweed- headers, or nil.
	Headers []byte

	flags    byte
	checksum uint32
	data     *io.SectionReader
}

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, arguments...))
}

func (r *Replica) getTrailerSize() int64 {
	if r.version == 2 {
		return checksumSize
	}
	return checksumSize + appendTimeSize
}

// GetRecordSize returns the space that the needle of an entry takes in the .dat file.
func (r *Replica) GetRecordSize(e Entry) int64 {
	size := headerSize + int64(max(e.size, 0)) + r.getTrailerSize()
	return size + alignment - size%alignment
}

func readExactly(source io.ReaderAt, buffer []byte, offset int64) error {
	size, err := source.ReadAt(buffer, offset)
	switch {
	case size == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return newDamageError("the .dat file ends within the needle")
	}
	return newDamageError("%w", err)
}

// readHeader checks that the needle at the entry's offset is the entry's.
func readHeader(source io.ReaderAt, e Entry) (cookie uint32, err error) {
	var header [headerSize]byte
	if err := readExactly(source, header[:], e.offset); err != nil {
		return 0, err
	}
	key, size := binary.BigEndian.Uint64(header[4:]), int32(binary.BigEndian.Uint32(header[12:]))
	cookie = binary.BigEndian.Uint32(header[:])
	if key != e.Key || size != max(e.size, 0) || e.size < 0 && !e.IsDeleted() {
		return 0, newDamageError("%w", &HeaderError{Key: key, Cookie: cookie, size: size, entry: e})
	}
	return cookie, nil
}

// HeaderError describes a needle that contradicts its index entry. Neither has a checksum, so either may be damaged.
type HeaderError struct {
	Key    uint64
	Cookie uint32

	size  int32
	entry Entry
}

func (h *HeaderError) Error() string {
	return fmt.Sprintf("the needle at offset %d has key %x and size %d, expected %x and %d", h.entry.offset, h.Key, h.size, h.entry.Key, h.entry.size)
}

// FindKeyConflict returns the header that err describes, if the entry may belong to the key of that header. Otherwise it returns nil.
func FindKeyConflict(err error) *HeaderError {
	h, found := errors.AsType[*HeaderError](err)
	// A delete in a volume that was erasure-coded points to its file.
	if found && h.entry.offset != 0 && h.Key != 0 && h.Key != h.entry.Key && (h.size == h.entry.size || h.entry.IsDeleted()) {
		return h
	}
	return nil
}

// parseNeedle reads all of a needle but its data, which stays in source.
func (r *Replica) parseNeedle(source io.ReaderAt, e Entry) (*Needle, error) {
	cookie, err := readHeader(source, e)
	if err != nil {
		return nil, err
	}
	dataOffset, dataSize, fieldsSize := e.offset+headerSize, int64(0), int64(0)
	if e.size > 0 {
		var raw [dataSizeSize]byte
		if err := readExactly(source, raw[:], dataOffset); err != nil {
			return nil, err
		}
		dataOffset, dataSize = dataOffset+dataSizeSize, int64(binary.BigEndian.Uint32(raw[:]))
		if fieldsSize = int64(e.size) - dataSizeSize - dataSize; fieldsSize < 1 || fieldsSize > maxFieldsSize {
			return nil, newDamageError("a body of %d bytes cannot have %d bytes of data", e.size, dataSize)
		}
	}
	rest := make([]byte, fieldsSize+r.getTrailerSize())
	if err := readExactly(source, rest, dataOffset+dataSize); err != nil {
		return nil, err
	}
	n := &Needle{Key: e.Key, Cookie: cookie, data: io.NewSectionReader(source, dataOffset, dataSize)}
	if r.version > 2 {
		n.AppendedAt = int64(binary.BigEndian.Uint64(rest[fieldsSize+checksumSize:]))
	}
	if e.size == 0 && n.AppendedAt != 0 {
		n.TTL = r.TTL // An empty file has no fields, and expires with its volume.
	}
	if e.size <= 0 {
		return n, nil // A delete may have the checksum of its file.
	}
	n.checksum = binary.BigEndian.Uint32(rest[fieldsSize:])
	return n, n.parseFields(rest[:fieldsSize])
}

func (n *Needle) parseFields(fields []byte) error {
	isTruncated := false
	take := func(size int64) []byte {
		if size > int64(len(fields)) {
			isTruncated = true
			return nil
		}
		field := fields[:size]
		fields = fields[size:]
		return field
	}
	takeInteger := func(size int64) (value int64) {
		for _, digit := range take(size) {
			value = value<<8 | int64(digit)
		}
		return value
	}
	n.flags = byte(takeInteger(1))
	if n.flags&flagName != 0 {
		n.Name = string(take(takeInteger(1)))
	}
	if n.flags&flagType != 0 {
		n.ContentType = string(take(takeInteger(1)))
	}
	if n.flags&flagModifiedAt != 0 {
		n.ModifiedAt = takeInteger(5)
	}
	if n.flags&flagTTL != 0 {
		n.TTL = decodeTTL(uint16(takeInteger(2)))
	}
	if n.flags&flagPairs != 0 {
		n.Headers = take(takeInteger(2))
	}
	if isTruncated || len(fields) > 0 {
		return newDamageError("the fields after the data do not match the flags %#02x", n.flags)
	}
	return nil
}

// decodeTTL decodes a count and a unit, of one byte each. It limits the result to 255 years.
func decodeTTL(raw uint16) time.Duration {
	const day = 24 * time.Hour
	units := [...]time.Duration{0, time.Minute, time.Hour, day, 7 * day, 30 * day, 365 * day}
	return time.Duration(raw>>8) * units[min(int(raw&0xff), len(units)-1)]
}

// MatchesChecksum compares a CRC-32C with the stored checksum of a needle, which releases before 3.09 masked.
func MatchesChecksum(stored, checksum uint32) bool {
	return stored == checksum || stored == bits.RotateLeft32(checksum, -15)+0xa282ead8
}

// StatesChecksum reports, without reading the data, whether it is uncompressed and should have a CRC-32C.
func (n *Needle) StatesChecksum(checksum uint32) bool {
	return !n.isCompressed() && MatchesChecksum(n.checksum, checksum)
}

func (n *Needle) checkData(checksum uint32) error {
	if !MatchesChecksum(n.checksum, checksum) {
		return newDamageError("the data has checksum %08x, expected %08x", checksum, n.checksum)
	}
	return nil
}

func (n *Needle) verify() error {
	_, err := io.Copy(io.Discard, n.openData())
	return err
}

func (n *Needle) openData() io.Reader { return &dataReader{needle: n} }

// dataReader withholds the last bytes of data that fails its checksum, so no consumer takes that for complete.
type dataReader struct {
	needle   *Needle
	offset   int64
	checksum uint32
}

func (d *dataReader) Read(buffer []byte) (int, error) {
	data := d.needle.data
	if d.offset == data.Size() {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), data.Size()-d.offset)]
	if err := readExactly(data, buffer, d.offset); err != nil {
		return 0, err
	}
	checksum, end := crc32.Update(d.checksum, castagnoli, buffer), d.offset+int64(len(buffer))
	if end == data.Size() {
		if err := d.needle.checkData(checksum); err != nil {
			return 0, err
		}
	}
	d.checksum, d.offset = checksum, end
	return len(buffer), nil
}
