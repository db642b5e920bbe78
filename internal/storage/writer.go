package storage

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/zeebo/xxh3"
)

// initialWriterBufferSize keeps a slow upload small until it has sent this much.
const initialWriterBufferSize = 64 << 10

var errWriterFinished = errors.New("writer is committed or closed")

// Writer streams a file of any length into a replica, in about 1 MiB of
// memory. Until Commit it holds no key and no lock, so a stalled upload blocks
// nobody. It is for one goroutine at a time.
type Writer struct {
	replica *Replica
	// pending is the content after the last chunk. It is flushed only when it
	// exceeds chunkSize, so a file of up to that size is a single record.
	pending *buffer
	size    int64
	hasher  xxh3.Hasher
	// chunksChecksum is the CRC-32C of the content before pending.
	chunksChecksum uint32

	// mutex is shared with compaction, which moves the chunks of open writers.
	mutex  sync.Mutex
	chunks []location
	err    error
}

// NewWriter starts an upload. The caller must call Close.
func (r *Replica) NewWriter() *Writer {
	w := &Writer{replica: r, pending: getBuffer(initialWriterBufferSize)}
	w.pending.bytes = w.pending.bytes[:0]
	return w
}

// Write implements io.Writer. After an error, Commit fails too.
func (w *Writer) Write(content []byte) (int, error) {
	if w.pending == nil {
		return 0, errWriterFinished
	}
	written := 0
	for written < len(content) {
		count := copy(w.getFreeSpace(), content[written:])
		if err := w.advance(count); err != nil {
			return written, err
		}
		written += count
	}
	return written, nil
}

// ReadFrom implements io.ReaderFrom. It reads straight into the writer's buffer.
func (w *Writer) ReadFrom(source io.Reader) (int64, error) {
	if w.pending == nil {
		return 0, errWriterFinished
	}
	for start := w.size; ; {
		count, readErr := source.Read(w.getFreeSpace())
		if err := w.advance(count); err != nil || readErr == io.EOF {
			return w.size - start, err
		}
		if readErr != nil {
			return w.size - start, readErr
		}
	}
}

func (w *Writer) getFreeSpace() []byte {
	if full := w.pending; len(full.bytes) == cap(full.bytes) {
		w.pending = getBuffer(chunkSize)
		w.pending.bytes = append(w.pending.bytes[:0], full.bytes...)
		full.release()
	}
	return w.pending.bytes[len(w.pending.bytes):cap(w.pending.bytes)]
}

// advance accepts count bytes that were copied to the free space.
func (w *Writer) advance(count int) error {
	pending := w.pending.bytes[:len(w.pending.bytes)+count]
	_, _ = w.hasher.Write(pending[len(pending)-count:]) // never fails
	w.size += int64(count)
	if len(pending) <= chunkSize {
		w.pending.bytes = pending
		return nil
	}
	err := w.flushChunk(pending[:chunkSize])
	w.pending.bytes = append(pending[:0], pending[chunkSize:]...)
	return err
}

func (w *Writer) flushChunk(payload []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.size > MaxFileSize {
		w.err = cmp.Or(w.err, fmt.Errorf("%w: the content is longer than %d bytes", ErrTooLarge, int64(MaxFileSize)))
	}
	if w.err != nil {
		return w.err
	}
	// Registering first lets a compaction find every chunk in its old segments.
	w.replica.registerChunk(w)
	w.chunks = append(w.chunks, 0)
	index := len(w.chunks) - 1
	h := encodeHeader(&headerFields{kind: kindChunk, chunkCount: index, precedingChecksum: w.chunksChecksum}, payload)
	w.chunksChecksum = h.getFinalChecksum()
	w.chunks[index], w.err = w.replica.appendChunk(h, payload, forUpload)
	return w.err
}

// Size returns the length of the content so far.
func (w *Writer) Size() int64 { return w.size }

// Digest returns the digest of the content so far.
func (w *Writer) Digest() Digest { return w.hasher.Sum128().Bytes() }

// Checksum returns the CRC-32C of the content so far. It is invalid after Close.
func (w *Writer) Checksum() uint32 {
	return crc32.Update(w.chunksChecksum, castagnoli, w.pending.bytes)
}

// Commit stores the content under upload.Key, and returns when it is durable.
// If it fails, it may be called again, for example in another mode.
func (w *Writer) Commit(upload Upload) (FileInfo, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return FileInfo{}, w.err
	}
	if len(w.chunks) > 0 {
		// Chunks are durable before a record lists them, so recovery never reads them.
		if err := w.replica.syncLog(); err != nil {
			return FileInfo{}, err
		}
	}
	fields := &headerFields{chunkCount: len(w.chunks), chunks: w.chunks, precedingChecksum: w.chunksChecksum, digest: w.Digest()}
	info, err := waitForResult(func(done func(FileInfo, error)) {
		w.replica.startStore(&upload, fields, w.pending.bytes, done)
	})
	if err == nil {
		w.finishLocked()
	}
	return info, err
}

// Close releases the writer. Content that was not committed becomes garbage.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finishLocked()
	w.pending.release()
	w.pending = nil
	return nil
}

func (w *Writer) finishLocked() {
	if r := w.replica; len(w.chunks) > 0 {
		r.mutex.Lock()
		delete(r.writers, w)
		r.uploadingBytes -= int64(len(w.chunks)) * chunkRecordSize
		r.mutex.Unlock()
	}
	w.chunks, w.err = nil, errWriterFinished
}

func (r *Replica) registerChunk(w *Writer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writers == nil {
		r.writers = map[*Writer]struct{}{}
	}
	r.writers[w] = struct{}{}
	r.uploadingBytes += chunkRecordSize
}

// appendChunk writes a chunk record on the caller's goroutine, without a sync.
func (r *Replica) appendChunk(h header, payload []byte, class spaceClass) (location, error) {
	if err := r.disk.space.reserve(chunkRecordSize, class); err != nil {
		return 0, err
	}
	last, at, err := r.allocate(chunkRecordSize)
	if err != nil {
		return 0, err
	}
	h.bind(r.salt, at)
	if err := last.writeAt(at.offset(), h, payload); err != nil {
		return 0, err
	}
	// Otherwise the next small append would wait for all chunks to be written.
	return at, last.startWriteback(at.offset(), chunkRecordSize)
}
