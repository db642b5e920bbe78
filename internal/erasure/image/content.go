package image

import (
	"fmt"
	"hash/crc32"
	"io"
)

// OpenRecord reads the header of record from source, which is at the record's offset, and checks it against the manifest.
// The returned reader is that of NewContentReader.
func OpenRecord(source io.Reader, record Record) (Header, io.Reader, error) {
	header, err := ReadHeader(source)
	if err != nil {
		return Header{}, nil, fmt.Errorf("read the header of key %d: %w", record.Key, rejectEOF(err))
	}
	if length := header.Length() + header.Size; header.Key != record.Key || length != record.Length {
		return Header{}, nil, fmt.Errorf("%w: offset %d has key %d with the length %d, but the manifest has key %d with the length %d",
			ErrCorrupt, record.Offset, header.Key, length, record.Key, record.Length)
	}
	return header, NewContentReader(source, header), nil
}

// NewContentReader returns the next header.Size bytes of source. It withholds the last of them, and fails with ErrCorrupt,
// unless they match header.Checksum. It fails with io.ErrUnexpectedEOF if source is shorter.
func NewContentReader(source io.Reader, header Header) io.Reader {
	return &contentReader{source: source, header: header}
}

type contentReader struct {
	source   io.Reader
	header   Header
	offset   int64
	checksum uint32
	// isPartial is set if source starts inside the content, whose checksum then cannot be computed.
	isPartial bool
}

func (r *contentReader) Read(output []byte) (count int, err error) {
	if remaining := r.header.Size - r.offset; remaining > 0 {
		count, err = r.source.Read(output[:min(int64(len(output)), remaining)])
		r.checksum = crc32.Update(r.checksum, castagnoli, output[:count])
		r.offset += int64(count)
	}
	switch {
	case r.offset < r.header.Size && err != nil:
		return count, fmt.Errorf("read key %d at offset %d: %w", r.header.Key, r.offset, rejectEOF(err))
	case r.offset < r.header.Size:
		return count, nil
	case !r.isPartial && r.checksum != r.header.Checksum:
		return 0, fmt.Errorf("%w: the content of key %d has the checksum %08x, not %08x", ErrCorrupt, r.header.Key, r.checksum, r.header.Checksum)
	}
	return count, io.EOF
}
