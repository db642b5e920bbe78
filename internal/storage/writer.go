package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/async"
)

const (
	// initialWriterBufferSize keeps a slow upload small until it has sent this much.
	initialWriterBufferSize = 64 << 10
	// maxUnchunkedLength is the longest end of a file that goes into its file
	// record. A chunk is written outside the group commit, but costs a page and a sync.
	maxUnchunkedLength = 256 << 10
)

var errWriterFinished = errors.New("writer is committed or closed")

// Writer streams a file of any length into a replica, in 1 MiB of memory.
// Until Commit it holds no key and no lock, so a stalled upload blocks nobody.
// It is for one goroutine at a time.
type Writer struct {
	replica  *Replica
	uploadID uint32
	hasher   xxh3.Hasher
	// pending is the content after the chunks. It is in initial until it outgrows that, and then in chunk.
	pending    []byte
	initial    *buffer
	chunk      *chunkBuffer
	isComplete bool
	// The length and the CRC-32C of the content before pending.
	chunksLength   int64
	chunksChecksum uint32

	// mutex is shared with compaction, which moves the chunks of open writers.
	mutex  sync.Mutex
	chunks []location
	err    error
}

// NewWriter starts an upload. The caller must call Close.
func (r *Replica) NewWriter() *Writer {
	initial := getBuffer(initialWriterBufferSize)
	return &Writer{replica: r, uploadID: rand.Uint32(), initial: initial, pending: initial.bytes[:0]}
}

// Write implements io.Writer. After an error, Commit fails too.
func (w *Writer) Write(content []byte) (int, error) {
	if w.isComplete {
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
	if w.isComplete {
		return 0, errWriterFinished
	}
	for start := w.Size(); ; {
		count, readErr := source.Read(w.getFreeSpace())
		if err := w.advance(count); err != nil || readErr == io.EOF {
			return w.Size() - start, err
		}
		if readErr != nil {
			return w.Size() - start, readErr
		}
	}
}

func (w *Writer) getFreeSpace() []byte {
	if len(w.pending) == cap(w.pending) {
		w.chunk = getChunkBuffer()
		w.pending = append(w.chunk.getPayload()[:0], w.pending...)
		w.initial.release()
		w.initial = nil
	}
	return w.pending[len(w.pending):cap(w.pending)]
}

// advance accepts count bytes that were copied to the free space.
func (w *Writer) advance(count int) error {
	w.pending = w.pending[:len(w.pending)+count]
	_, _ = w.hasher.Write(w.pending[len(w.pending)-count:]) // never fails
	if len(w.pending) < chunkSize && w.Size() <= MaxFileSize {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.Size() > MaxFileSize {
		w.err = cmp.Or(w.err, fmt.Errorf("%w: the content is longer than %d bytes", ErrTooLarge, int64(MaxFileSize)))
	}
	w.flushChunkLocked()
	return w.err
}

func (w *Writer) flushChunkLocked() {
	payload := w.pending
	if w.pending = w.pending[:0]; w.err != nil {
		return
	}
	h := encodeHeader(w.describeContent(kindChunk), payload)
	w.chunksLength, w.chunksChecksum = w.chunksLength+int64(len(payload)), h.getFinalChecksum()
	// Registering first lets a compaction find every chunk in its old segments.
	w.replica.registerChunk(w, len(payload))
	var at location
	at, w.err = w.replica.appendChunk(h, w.chunk, forUpload)
	w.chunks = append(w.chunks, at)
}

func (w *Writer) describeContent(kind recordKind) *headerFields {
	return &headerFields{kind: kind, uploadID: w.uploadID, precedingLength: w.chunksLength, precedingChecksum: w.chunksChecksum}
}

// Size returns the length of the content so far.
func (w *Writer) Size() int64 { return w.chunksLength + int64(len(w.pending)) }

// Digest returns the digest of the content so far.
func (w *Writer) Digest() Digest { return w.hasher.Sum128().Bytes() }

// Checksum returns the CRC-32C of the content so far. It is invalid after Close.
func (w *Writer) Checksum() uint32 { return crc32.Update(w.chunksChecksum, castagnoli, w.pending) }

// Commit ends the content, stores it under upload.Key, and returns when it is
// durable. If it fails, it may be called again, for example in another mode.
func (w *Writer) Commit(upload Upload) (FileInfo, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isComplete = true; len(w.pending) > maxUnchunkedLength {
		w.flushChunkLocked()
	}
	if w.err == nil && len(w.chunks) > 0 {
		w.err = w.replica.syncChunks()
	}
	if w.err != nil {
		return FileInfo{}, w.err
	}
	fields := w.describeContent(kindFile)
	fields.chunks, fields.digest = w.chunks, w.Digest()
	info, err := async.Await(context.Background(), func(done func(FileInfo, error)) { w.replica.startStore(&upload, fields, w.pending, done) })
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
	w.initial.release()
	w.chunk.release()
	w.initial, w.chunk, w.pending, w.isComplete = nil, nil, nil, true
	return nil
}

func (w *Writer) finishLocked() {
	if r := w.replica; len(w.chunks) > 0 {
		r.mutex.Lock()
		delete(r.writers, w)
		r.uploadingBytes -= computeChunkSpace(w.chunksLength)
		r.mutex.Unlock()
	}
	w.chunks, w.err = nil, errWriterFinished
}

func (r *Replica) registerChunk(w *Writer, length int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writers == nil {
		r.writers = map[*Writer]struct{}{}
	}
	r.writers[w] = struct{}{}
	r.uploadingBytes += computeChunkSpace(int64(length))
}
