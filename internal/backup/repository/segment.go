package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
)

// ChunkSize is the length of every chunk of a segment but the last.
const ChunkSize = 16 << 20

// StoredSegment is a decoded Segment.
type StoredSegment struct {
	Name     string
	Manifest *image.Manifest
}

// DecodeSegment is the inverse of Encode.
func DecodeSegment(encoded *Segment) (*StoredSegment, error) {
	manifest, err := image.DecodeManifest(encoded.GetManifest())
	if err != nil {
		return nil, fmt.Errorf("%w: the record of %s is malformed: %w", ErrDamaged, encoded.Name, err)
	}
	return &StoredSegment{encoded.GetName(), manifest}, nil
}

// Encode returns the form of s in a record.
func (s *StoredSegment) Encode() *Segment {
	return &Segment{Name: s.Name, Manifest: s.Manifest.Encode()}
}

// HasAnyKey reports whether the segment has one of keys.
func (s *StoredSegment) HasAnyKey(keys bitmap.Bitmap) bool {
	own := s.Manifest.Keys()
	for index := range min(len(own), len(keys)) {
		if own[index]&keys[index] != 0 {
			return true
		}
	}
	return false
}

func formatChunkName(segmentName string, index int64) string {
	return segmentName + "." + strconv.FormatInt(index, 10)
}

func (s *StoredSegment) countChunks() int64 { return (s.Manifest.Length() + ChunkSize - 1) / ChunkSize }

func (s *StoredSegment) describeChunk(index int64) *ObjectRef {
	return &ObjectRef{Name: formatChunkName(s.Name, index), Length: uint64(min(s.Manifest.Length()-index*ChunkSize, ChunkSize))}
}

// SegmentWriter writes segments one after another, and keeps its two buffers between them.
type SegmentWriter struct {
	repository            *Repository
	name                  string
	headers               []image.Header
	chunkCount            int64
	plaintext, ciphertext []byte
}

// NewSegmentWriter returns a writer. Start precedes each of its segments.
func (r *Repository) NewSegmentWriter() *SegmentWriter { return &SegmentWriter{repository: r} }

// Start discards an unfinished segment, whose chunks the next cleanup deletes.
func (w *SegmentWriter) Start(generation uint64, volume uint32) {
	w.name, w.headers, w.chunkCount, w.plaintext = NewDataName(generation, volume), nil, 0, w.plaintext[:0]
}

// Length returns the length of the segment so far.
func (w *SegmentWriter) Length() int64 { return w.chunkCount*ChunkSize + int64(len(w.plaintext)) }

// AddFile appends a file, whose key must exceed those before it. It checks content against header. After an error, the segment is unusable.
func (w *SegmentWriter) AddFile(ctx context.Context, header image.Header, content io.Reader) error {
	single, err := image.New([]image.Header{header}, func(image.Header, int64) (io.ReadCloser, error) { return io.NopCloser(content), nil })
	if err != nil {
		return err
	}
	record := single.NewReader(0)
	for remaining := single.Manifest().Length(); remaining > 0; {
		if len(w.plaintext) == ChunkSize {
			if err := w.writeChunk(ctx); err != nil {
				return err
			}
		}
		start, count := len(w.plaintext), int(min(remaining, int64(ChunkSize-len(w.plaintext))))
		if start+count > cap(w.plaintext) {
			w.plaintext = slices.Grow(w.plaintext, min(max(count, start), ChunkSize-start))
		}
		w.plaintext, remaining = w.plaintext[:start+count], remaining-int64(count)
		if _, err := io.ReadFull(record, w.plaintext[start:]); err != nil {
			return err
		}
	}
	w.headers = append(w.headers, header)
	return nil
}

func (w *SegmentWriter) writeChunk(ctx context.Context) (err error) {
	name := formatChunkName(w.name, w.chunkCount)
	if w.ciphertext, err = w.repository.encrypt(w.ciphertext[:0], name, w.plaintext); err != nil {
		return err
	}
	w.chunkCount, w.plaintext = w.chunkCount+1, w.plaintext[:0]
	if err = w.repository.target.Put(ctx, name, w.ciphertext); err != nil {
		w.ciphertext = nil // A canceled request may still read it.
	}
	return err
}

// Finish returns the segment once all of it is durable, or nil if it has no file.
func (w *SegmentWriter) Finish(ctx context.Context) (*StoredSegment, error) {
	if len(w.headers) == 0 {
		return nil, nil
	}
	whole, err := image.New(w.headers, nil)
	if err != nil {
		return nil, err
	}
	return &StoredSegment{w.name, whole.Manifest()}, w.writeChunk(ctx)
}

// File is one file of a segment.
type File struct {
	image.Header
	// Content is safe for concurrent use, also after the visit. It returns only authentic bytes.
	Content *io.SectionReader
	// isResident is set if the file ends in the chunk that the visit has read.
	isResident bool
}

// VisitFiles calls visit with the files of segment that are in keys, in key order. It reads only their chunks.
func (r *Repository) VisitFiles(ctx context.Context, segment *StoredSegment, keys bitmap.Bitmap, visit func(File) error) error {
	chunks := &chunkReader{ctx: ctx, repository: r, segment: segment}
	for record := range segment.Manifest.Records() {
		if !keys.Contains(record.Key) {
			continue
		}
		header, _, err := image.OpenRecord(io.NewSectionReader(chunks, record.Offset, record.Length), record)
		if errors.Is(err, image.ErrCorrupt) {
			return fmt.Errorf("%w: %s: %w", ErrDamaged, segment.Name, err)
		} else if err != nil {
			return err
		}
		// A reader of its own keeps the file's first chunk, whatever later files read.
		content := &chunkReader{ctx: ctx, repository: r, segment: segment, index: chunks.index, chunk: chunks.chunk}
		isResident := (record.Offset+header.Length())/ChunkSize == chunks.index && (record.Offset+record.Length-1)/ChunkSize == chunks.index
		if err := visit(File{header, io.NewSectionReader(content, record.Offset+header.Length(), header.Size), isResident}); err != nil {
			return err
		}
	}
	return nil
}

// VerifySegment reads all files of segment, and checks their checksums.
func (r *Repository) VerifySegment(ctx context.Context, segment *StoredSegment) error {
	return r.VisitFiles(ctx, segment, segment.Manifest.Keys(), func(file File) error {
		_, err := io.Copy(io.Discard, image.NewContentReader(file.Content, file.Header))
		if errors.Is(err, image.ErrCorrupt) {
			return fmt.Errorf("%w: %s: %w", ErrDamaged, segment.Name, err)
		}
		return err
	})
}

// chunkReader reads a segment at any offset, and keeps the last chunk.
type chunkReader struct {
	ctx        context.Context
	repository *Repository
	segment    *StoredSegment

	mutex sync.Mutex
	index int64
	chunk []byte // nil before the first read
}

func (c *chunkReader) ReadAt(output []byte, offset int64) (count int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for count < len(output) {
		position := offset + int64(count)
		if index := position / ChunkSize; c.chunk == nil || c.index != index {
			chunk, err := c.repository.ReadObject(c.ctx, c.segment.describeChunk(index))
			if err != nil {
				return count, err
			}
			c.index, c.chunk = index, chunk
		}
		copiedCount, err := bytes.NewReader(c.chunk).ReadAt(output[count:], position%ChunkSize)
		if count += copiedCount; copiedCount == 0 {
			return count, fmt.Errorf("%w: %s ends before offset %d: %s", ErrDamaged, c.segment.Name, position, err.Error())
		}
	}
	return count, nil
}
