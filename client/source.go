package client

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

// maxBufferedSize is how much of a stream is kept in memory to be sent again.
const maxBufferedSize = 16 << 20

// source is the content of an upload, in a form that can be sent more than once.
type source struct {
	// head is the whole content, unless tail is set.
	head *io.SectionReader
	// tail is the rest of a long stream.
	tail *spool
}

type randomAccessReader interface {
	io.ReaderAt
	io.Seeker
}

func newSource(content io.Reader) (*source, error) {
	if file, ok := content.(randomAccessReader); ok {
		// An *os.File that is a pipe has the methods, and fails to seek.
		if start, err := file.Seek(0, io.SeekCurrent); err == nil {
			if end, err := file.Seek(0, io.SeekEnd); err == nil && end > start {
				return &source{head: io.NewSectionReader(file, start, end-start)}, nil
			}
		}
	}
	head, err := io.ReadAll(io.LimitReader(content, maxBufferedSize))
	if err != nil {
		return nil, &sourceError{err}
	}
	buffered := &source{head: io.NewSectionReader(bytes.NewReader(head), 0, int64(len(head)))}
	if len(head) == maxBufferedSize {
		buffered.tail = newSpool(content)
	}
	return buffered, nil
}

// getSize returns the length of the content, or -1 if it is unknown.
func (s *source) getSize() int64 {
	if s.tail != nil {
		return -1
	}
	return s.head.Size()
}

func (s *source) isRepeatable() bool { return s.tail == nil || s.tail.getLoss() == nil }

// describeFailure returns the error of an attempt, with errNotRepeatable if there can be no other.
func (s *source) describeFailure(err error) error {
	if err == nil || s.isRepeatable() {
		return err
	}
	return fmt.Errorf("%w (%w: %w)", err, errNotRepeatable, s.tail.getLoss())
}

func (s *source) close() {
	if s.tail != nil {
		s.tail.close()
	}
}

// sourceError is a failure of the caller's reader, which no retry can cure.
type sourceError struct{ cause error }

func (e *sourceError) Error() string { return fmt.Sprintf("read the content: %v", e.cause) }
func (e *sourceError) Unwrap() error { return e.cause }

// sourceReader reads a source from its start.
type sourceReader struct {
	source  *source
	offset  int64
	failure atomic.Pointer[sourceError]
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.readNext(buffer)
	r.offset += int64(count)
	// An error that only wraps io.EOF is a truncation, not the end of the content.
	if err == io.EOF { //nolint:errorlint // See above.
		if r.offset >= r.source.head.Size() {
			return count, io.EOF
		}
		err = io.ErrUnexpectedEOF
	}
	if err == nil {
		return count, nil
	}
	failure := &sourceError{err}
	r.failure.Store(failure)
	return count, failure
}

func (r *sourceReader) readNext(buffer []byte) (int, error) {
	source := r.source
	if remaining := source.head.Size() - r.offset; remaining > 0 {
		return source.head.ReadAt(buffer[:min(remaining, int64(len(buffer)))], r.offset)
	}
	if source.tail == nil {
		return 0, io.EOF
	}
	return source.tail.readAt(buffer, r.offset-source.head.Size())
}

// isInline reports whether the content is known to fit in one frame.
func (s *source) isInline() bool {
	size := s.getSize()
	return size >= 0 && size <= protocol.MaxInlineSize
}
