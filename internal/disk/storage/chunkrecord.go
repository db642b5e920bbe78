package storage

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// A chunk record is a chunk of format version 2: a page that ends with a record header, and the
// payload, padded to whole pages. Only cluster version 1 wrote them.
const (
	// chunkRecordSize is also the limit of that format for any payload.
	chunkRecordSize    = 1 << 20
	maxChunkHeaderSize = fixedHeaderSize + chunkRecordSize/blockSize*checksumSize
)

// checkHeader returns an ErrCorrupt unless h is the header of this chunk.
func (c chunk) checkHeader(h header) error {
	if h.kind() != kindChunk || h.uploadID() != c.uploadID || h.precedingLength() != c.start || h.payloadLength() != c.length {
		return fmt.Errorf("%w: the record at %v is not this file's chunk at offset %d", ErrCorrupt, c.location, c.start)
	}
	return nil
}

func (r *ReplicaStore) readChunkHeader(c chunk) (record, error) {
	s, err := r.findSegment(c.location)
	if err != nil {
		return record{}, err
	}
	rec, err := r.readRecordFrom(s.chunks.random, c.location, maxChunkHeaderSize)
	if err == nil {
		if err = c.checkHeader(rec.header); err != nil {
			rec.release()
		}
	}
	return rec, err
}

// rebindChunkRecord makes the header in pages valid at destination, if it is valid at source.
func rebindChunkRecord(pages []byte, s salt, source, destination location) {
	if h := header(pages[source%vfs.PageSize : vfs.PageSize]); h.isBound(s, source) {
		h.bind(s, destination)
	}
}
