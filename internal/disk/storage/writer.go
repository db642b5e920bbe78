package storage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

var errWriterFinished = errors.New("writer is committed or closed")

// Writer streams a file of any length into a replica. Until Commit it holds no key and no lock,
// so a stalled upload blocks nobody, and keeps about 12 KiB of memory.
// It is safe for concurrent use.
type Writer struct {
	replica  *ReplicaStore
	uploadID uint32
	// kind is that of the file record, and so decides the layout of the chunks.
	kind    recordKind
	maxSize int64
	size    atomic.Int64

	// mutex is also taken by compaction, which moves the chunks of open writers.
	mutex sync.Mutex
	// Content goes to the chunks in units of unitSize. pending has the rest, which becomes the file record's payload.
	unitSize int
	pending  *bufferpool.Buffer
	extent   openExtent
	chunks   []location
	// The length and the CRC-32C of the content before pending.
	chunksLength   int64
	chunksChecksum uint32
	// allocatedLength is the content that chunks have room for, and allocatedBytes their share of Replica.uploadingBytes.
	allocatedLength, allocatedBytes int64

	isComplete bool
	committed  *Upload // from a successful Commit until Close
	err        error
}

// NewWriter starts an upload. The caller must call Close.
func (r *ReplicaStore) NewWriter() *Writer {
	w := &Writer{replica: r, uploadID: rand.Uint32(), kind: kindExtentFile, maxSize: MaxFileSize, unitSize: extentBlockSize}
	w.pending = r.disk.options.Buffers.Get(0)
	return w
}

// NewSizedWriter is NewWriter for content of a known size. If one record can hold it, it stays in memory until Commit.
func (r *ReplicaStore) NewSizedWriter(size int64) *Writer {
	w := r.NewWriter()
	if size <= MaxAppendSize {
		w.pending.Release()
		w.pending = r.disk.options.Buffers.Get(int(size))
		w.pending.Bytes = w.pending.Bytes[:0]
		w.kind, w.unitSize, w.maxSize = kindFile, MaxAppendSize+1, MaxAppendSize
	}
	return w
}

// Write implements io.Writer. After an error, Commit fails too.
func (w *Writer) Write(content []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isComplete {
		return 0, errWriterFinished
	}
	if w.err == nil && w.Size()+int64(len(content)) > w.maxSize {
		w.err = fmt.Errorf("%w: the content is longer than %d bytes", ErrTooLarge, w.maxSize)
	}
	for rest := content; len(rest) > 0 && w.err == nil; {
		unit := rest[:min(len(rest), w.unitSize-len(w.pending.Bytes))]
		rest = rest[len(unit):]
		if len(unit) < w.unitSize {
			if w.appendPendingLocked(unit); len(w.pending.Bytes) < w.unitSize {
				break
			}
			unit, w.pending.Bytes = w.pending.Bytes, w.pending.Bytes[:0]
		}
		w.err = w.appendExtentBlockLocked(unit)
	}
	if w.err != nil {
		return 0, w.err
	}
	w.size.Add(int64(len(content)))
	return len(content), nil
}

func (w *Writer) appendPendingLocked(content []byte) {
	if length := len(w.pending.Bytes) + len(content); length > cap(w.pending.Bytes) {
		larger := w.replica.disk.options.Buffers.Get(length)
		larger.Bytes = append(larger.Bytes[:0], w.pending.Bytes...)
		w.pending.Release()
		w.pending = larger
	}
	w.pending.Bytes = append(w.pending.Bytes, content...)
}

// allocateChunkLocked returns the first page of the writer's next chunk.
func (w *Writer) allocateChunkLocked(contentLength int) (location, error) {
	r, space := w.replica, computeChunkSpace(contentLength)
	w.allocatedLength += int64(contentLength)
	// Registering first lets a compaction find every chunk in its old segments.
	r.mutex.Lock()
	if r.writers == nil {
		r.writers = map[*Writer]struct{}{}
	}
	r.writers[w] = struct{}{}
	r.mutex.Unlock()
	start, err := r.allocateChunk(contentLength, forUpload)
	if err == nil { // Space that the log lacks would hide as much garbage.
		r.mutex.Lock()
		r.uploadingBytes, w.allocatedBytes = r.uploadingBytes+space, w.allocatedBytes+space
		r.mutex.Unlock()
	}
	return start, err
}

// getAllocatedChunkLocked describes a chunk with the room that is not yet written.
func (w *Writer) getAllocatedChunkLocked(index int) chunk {
	return w.kind.describeChunk(w.chunks[index], w.uploadID, index, w.allocatedLength)
}

func (w *Writer) listChunkPagesLocked() (ranges []byteRange) {
	for index := range w.chunks {
		ranges = append(ranges, w.getAllocatedChunkLocked(index).getPages())
	}
	return ranges
}

func (w *Writer) describeChunksLocked() *headerFields {
	return &headerFields{kind: w.kind, uploadID: w.uploadID, precedingLength: w.chunksLength, precedingChecksum: w.chunksChecksum, chunks: w.chunks}
}

// Size returns the length of the content so far. It does not wait for a Write in progress.
func (w *Writer) Size() int64 { return w.size.Load() }

// ReadAt implements io.ReaderAt for the content so far, also after Commit. It verifies what it reads from the disk.
func (w *Writer) ReadAt(output []byte, offset int64) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reader, err := w.openReaderLocked()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	reader.Prefetch(offset, reader.info.Size-offset) // A replica that catches up reads to the end.
	return reader.ReadAt(output, offset)
}

func (w *Writer) openReaderLocked() (*Reader, error) {
	if w.committed != nil {
		reader, err := w.replica.Open(w.committed.Key)
		if err == nil && reader.info.Digest != w.committed.Digest {
			return nil, errors.Join(ErrConflict, reader.Close())
		}
		return reader, err
	}
	w.flushExtentLocked()
	if w.err != nil {
		return nil, w.err
	}
	h := encodeHeader(w.describeChunksLocked(), w.pending.Bytes)
	return &Reader{replica: w.replica, info: h.getFileInfo(), file: record{header: h, prefetched: w.pending.Bytes}}, nil
}

// Commit ends the content, stores it under upload.Key, and returns when it is
// durable. If it fails, it may be called again, for example in another mode.
func (w *Writer) Commit(upload Upload) (FileInfo, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isComplete = true
	if w.err == nil {
		w.err = w.finishExtentLocked()
	}
	if w.err == nil && len(w.chunks) > 0 {
		w.err = w.replica.syncChunks()
	}
	if w.err != nil {
		return FileInfo{}, w.err
	}
	w.replica.committingWriterCount.Add(1)
	defer w.replica.committingWriterCount.Add(-1)
	info, err := async.Await(context.Background(), func(done func(FileInfo, error)) {
		w.replica.startStore(&upload, w.describeChunksLocked(), [][]byte{w.pending.Bytes}, done)
	})
	if err == nil {
		w.finishLocked()
		w.committed = &upload
	}
	return info, err
}

// Close releases the writer. Content that was not committed becomes garbage.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finishLocked()
	w.committed = nil
	return nil
}

// Abort is Close for a writer that was never committed. It also frees the space of the chunks.
func (w *Writer) Abort() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, pages := range w.listChunkPagesLocked() {
		_ = w.replica.freeChunkPages(pages) // After an error, the pages remain as garbage.
	}
	w.finishLocked()
}

func (w *Writer) finishLocked() {
	if r := w.replica; w.allocatedLength > 0 {
		r.mutex.Lock()
		delete(r.writers, w)
		r.uploadingBytes -= w.allocatedBytes
		r.mutex.Unlock()
	}
	w.extent.releaseStaging()
	w.pending.Release()
	w.pending, w.chunks, w.allocatedBytes, w.isComplete, w.err = nil, nil, 0, true, errWriterFinished
}
