package storage

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// A chunk record is a chunk of format version 2: a page that ends with a record header, and the
// payload, padded to whole pages. New ones are written only while a rollback to 0.1.0 is possible.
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

func (w *Writer) appendChunkRecordLocked(payload []byte) error {
	start, err := w.allocateChunkLocked(len(payload))
	if err != nil {
		return err
	}
	h := encodeHeader(&headerFields{kind: kindChunk, uploadID: w.uploadID, precedingLength: w.chunksLength, precedingChecksum: w.chunksChecksum}, payload)
	headerOffset := vfs.PageSize - len(h)
	at := start + location(headerOffset)
	h.bind(w.replica.salt, at)
	w.chunks, w.chunksLength, w.chunksChecksum = append(w.chunks, at), h.getFileSize(), h.getFinalChecksum()

	staging := w.replica.disk.getStagingBuffer()
	defer staging.Release()
	clear(staging.Bytes[:headerOffset])
	return w.replica.writeChunkPages(start, padToPage(append(append(staging.Bytes[:headerOffset], h...), payload...)), false)
}

// startChunkedAppend is StartAppend for content that is too long for one record of format version 2.
func (r *ReplicaStore) startChunkedAppend(upload Upload, content [][]byte, done func(FileInfo, error)) {
	queuedBytes := int64(sumLengths(content))
	if err := r.disk.admitAppend(queuedBytes); err != nil {
		done(FileInfo{}, err)
		return
	}
	isStarted := r.committer.startTask(func() {
		w := r.NewWriter()
		for _, part := range content {
			_, _ = w.Write(part) // Commit returns the error.
		}
		r.disk.addQueuedBytes(-queuedBytes)
		info, err := w.Commit(upload)
		_ = w.Close() // never fails
		done(info, err)
	})
	if !isStarted {
		r.disk.addQueuedBytes(-queuedBytes)
		done(FileInfo{}, ErrClosed)
	}
}
