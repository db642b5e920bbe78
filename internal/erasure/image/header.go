// Package image has the canonical form of a set of files of one volume: a record for each, in key order, with nothing between them.
// A record is a header and the file's content. Erasure coding cuts an image into shards.
package image

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
)

// A header is little-endian:
//
//	CRC-32C of the rest of the header (4), key (4), size (8), CRC-32C of the content (4), digest (16),
//	modification time (8), length of the name (2), length of the content type (2), name, content type
const fixedHeaderLength = 48

// The limits of the format.
const (
	MaxKey      = 1<<24 - 1
	MaxFileSize = 1 << 40
)

// ErrCorrupt means that the bytes of an image, a manifest or a file fail a check.
var ErrCorrupt = errors.New("image is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Header describes a file.
type Header struct {
	Key  uint32
	Size int64
	// Checksum is the CRC-32C of the content.
	Checksum uint32
	// Digest is that of the volume's scheme.
	Digest [16]byte
	// ModifiedAt is in Unix seconds.
	ModifiedAt  int64
	Name        string
	ContentType string
}

// Length returns the length of the encoded header, which is the offset of the content in the record.
func (h Header) Length() int64 { return int64(fixedHeaderLength + len(h.Name) + len(h.ContentType)) }

func (h Header) checkLimits() error {
	switch {
	case h.Key > MaxKey:
		return fmt.Errorf("key %d is over %d", h.Key, MaxKey)
	case h.Size < 0 || h.Size > MaxFileSize:
		return fmt.Errorf("size %d of key %d is outside [0, %d]", h.Size, h.Key, int64(MaxFileSize))
	case max(len(h.Name), len(h.ContentType)) > math.MaxUint16:
		return fmt.Errorf("the name or content type of key %d has over %d bytes", h.Key, math.MaxUint16)
	}
	return nil
}

func (h Header) encode() []byte {
	encoded := make([]byte, 4, h.Length())
	encoded = binary.LittleEndian.AppendUint32(encoded, h.Key)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(h.Size))
	encoded = binary.LittleEndian.AppendUint32(encoded, h.Checksum)
	encoded = append(encoded, h.Digest[:]...)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(h.ModifiedAt))
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(len(h.Name)))
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(len(h.ContentType)))
	encoded = append(append(encoded, h.Name...), h.ContentType...)
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoli))
	return encoded
}

// ReadHeader reads the header of a record, and nothing after it. It returns io.EOF only if source ends before the first byte.
func ReadHeader(source io.Reader) (Header, error) {
	var fixed [fixedHeaderLength]byte
	if _, err := io.ReadFull(source, fixed[:]); err != nil {
		return Header{}, err
	}
	nameLength := int(binary.LittleEndian.Uint16(fixed[44:]))
	text := make([]byte, nameLength+int(binary.LittleEndian.Uint16(fixed[46:])))
	if _, err := io.ReadFull(source, text); err != nil {
		return Header{}, rejectEOF(err)
	}
	if crc32.Update(crc32.Checksum(fixed[4:], castagnoli), castagnoli, text) != binary.LittleEndian.Uint32(fixed[:]) {
		return Header{}, fmt.Errorf("%w: a header does not match its checksum", ErrCorrupt)
	}
	header := Header{
		Key:         binary.LittleEndian.Uint32(fixed[4:]),
		Size:        int64(binary.LittleEndian.Uint64(fixed[8:])),
		Checksum:    binary.LittleEndian.Uint32(fixed[16:]),
		Digest:      [16]byte(fixed[20:]),
		ModifiedAt:  int64(binary.LittleEndian.Uint64(fixed[36:])),
		Name:        string(text[:nameLength]),
		ContentType: string(text[nameLength:]),
	}
	if err := header.checkLimits(); err != nil {
		return Header{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return header, nil
}

// rejectEOF turns the end of a source inside a record into an error that no caller takes for the end of the image.
func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
