package client

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// maxHedgedSize is the largest content that may be sent to two replicas at once.
// A stream of up to this size is read into memory.
const maxHedgedSize = 8 << 20

// sourceBuffers has no effective limit: the callers bound their uploads in progress.
var sourceBuffers = bufferpool.NewBudget(bufferpool.Unlimited)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// source is the content of an upload, in a form that can be sent more than once.
type source struct {
	// size is -1 if it is unknown.
	size int64
	// sizeHint is the approximate size, if it is positive.
	sizeHint int64
	// head is the whole content, unless tail is set.
	head *io.SectionReader
	// buffered is the memory behind head, or nil.
	buffered *bufferpool.Content
	// tail is the rest of a long stream.
	tail *spool
	// form is set for a formStream.
	form *formEncoder
	// rawFormType is the Content-Type of a stream that is a whole form, which the server parses, or "".
	rawFormType string
	// contentMD5 is the Content-MD5 of the file in such a form, or "".
	contentMD5 string
	// pathName is a name to send in the URL of a form, or "".
	pathName string
	// rewind restores the offset of a stream that can seek, or is nil.
	rewind func()
	sends  sendHistory
	// attemptedID is the id of the last attempt, and firstAttemptTime the start of the first attempt with that id.
	attemptedID      fileid.ID
	firstAttemptTime time.Time
	// sentChecksum is the CRC-32C of the first checksummedBytes. Only content that is not hedgeable, and so has one reader at a time, sets them.
	sentChecksum     uint32
	checksummedBytes int64
	// requestCount counts the requests that may have carried the content to a replica.
	requestCount atomic.Int32
	// rejectedCount counts those of them that were refused as too large, or broke before the end of the content.
	rejectedCount atomic.Int32
}

type randomAccessReader interface {
	io.ReaderAt
	io.Seeker
}

// sizedStream is a reader that states its length, or -1 for a long one of unknown length.
type sizedStream interface{ ContentLength() int64 }

// newSource returns a source that the caller closes.
func (c *Client) newSource(ctx context.Context, content io.Reader) (*source, error) {
	return c.newSourceWith(ctx, content, (*bufferpool.Content).Fill)
}

// newSourceWith is newSource with another function to buffer the start of a stream.
func (c *Client) newSourceWith(ctx context.Context, content io.Reader, fillBuffer func(*bufferpool.Content, io.Reader, int) error) (*source, error) {
	if section, err := getUnreadSection(content); err != nil {
		return nil, &sourceError{err}
	} else if section != nil {
		return &source{size: section.Size(), head: section}, nil
	}
	s, bufferedSize := &source{size: -1}, maxHedgedSize+1
	if seeker, ok := content.(io.Seeker); ok {
		if start, err := seeker.Seek(0, io.SeekCurrent); err == nil {
			s.rewind = func() { _, _ = seeker.Seek(start, io.SeekStart) } // The upload's outcome does not depend on it.
		}
	}
	// As in an outgoing http.Request, a length of 0 may mean that it is unknown.
	if stream, ok := content.(sizedStream); ok && stream.ContentLength() != 0 {
		if s.size = stream.ContentLength(); s.size < 0 || s.size > maxHedgedSize {
			bufferedSize = 0
		}
	}
	if stream, ok := content.(interface{ ExpectedLength() int64 }); ok {
		s.sizeHint = stream.ExpectedLength()
	}
	if stream, ok := content.(interface{ RawFormType() string }); ok {
		s.rawFormType = stream.RawFormType()
	}
	if stream, ok := content.(interface{ GetFormContentMD5() string }); ok {
		s.contentMD5 = stream.GetFormContentMD5()
	}
	if stream, ok := content.(interface{ GetFormPathName() string }); ok {
		s.pathName = stream.GetFormPathName()
	}
	form, _ := content.(formStream)
	if s.rewind == nil { // A read that outlived the call would move the restored offset.
		content = bindToContext(ctx, content)
	}
	s.buffered = sourceBuffers.NewContent(s.size)
	switch err := fillBuffer(s.buffered, content, bufferedSize); err {
	case nil:
		s.tail = newSpool(content, &c.spoolBudget)
		s.tail.prefixLimit = bufferedSize - s.buffered.Size() // It is positive only if fillBuffer ended early.
		if form != nil && s.size < 0 {
			s.form = &formEncoder{stream: form}
		}
	case io.EOF: //nolint:errorlint // A wrapped io.EOF is a truncation.
		s.size = max(s.size, int64(s.buffered.Size())) // sourceReader reports a stream that is shorter than stated.
	default:
		s.close()
		return nil, &sourceError{err}
	}
	s.head = io.NewSectionReader(s.buffered, 0, int64(s.buffered.Size()))
	return s, nil
}

// getUnreadSection returns the rest of content if that can be read in place, and otherwise nil.
// It consumes nothing, so a repeated call saves the same bytes.
func getUnreadSection(content io.Reader) (*io.SectionReader, error) {
	if buffer, ok := content.(*bytes.Buffer); ok {
		content = bytes.NewReader(buffer.Bytes())
	}
	file, ok := content.(randomAccessReader)
	if !ok {
		return nil, nil
	}
	// An *os.File that is a pipe has the methods, and fails to seek.
	if start, err := file.Seek(0, io.SeekCurrent); err == nil {
		if end, err := file.Seek(0, io.SeekEnd); err == nil {
			if _, err := file.Seek(start, io.SeekStart); err != nil || end <= start || hasWrongFileSize(file, end) {
				return nil, err
			}
			return io.NewSectionReader(file, start, end-start), nil
		}
	}
	return nil, nil
}

// hasWrongFileSize reports whether content is a file that does not end at size, as in sysfs or some FUSE file systems.
func hasWrongFileSize(content io.ReaderAt, size int64) bool {
	if _, isFile := content.(fs.File); !isFile {
		return false
	}
	count, err := content.ReadAt(make([]byte, 2), size-1)
	return count == 2 || count == 0 && err == io.EOF
}

// consumeBuffer empties a *bytes.Buffer once its content is saved, as reading it would have.
func consumeBuffer(content io.Reader, uploadErr error) {
	if buffer, ok := content.(*bytes.Buffer); ok && uploadErr == nil {
		buffer.Reset()
	}
}

// isInline reports whether the content fits in one frame.
func (s *source) isInline() bool { return s.tail == nil && s.size <= protocol.MaxInlineSize }

func (s *source) isHedgeable() bool { return s.tail == nil && s.size <= maxHedgedSize }

func (s *source) isRepeatable() bool { return s.tail == nil || s.tail.getLoss() == nil }

// recordAttempt precedes each attempt to upload the content to id.
func (s *source) recordAttempt(id fileid.ID) {
	if s.firstAttemptTime.IsZero() || id != s.attemptedID {
		s.attemptedID, s.firstAttemptTime = id, time.Now()
	}
}

// describeFirstAttempt returns the zero value without recordAttempt.
func (s *source) describeFirstAttempt() protocol.FirstAttempt {
	if s.firstAttemptTime.IsZero() {
		return protocol.FirstAttempt{}
	}
	return protocol.FirstAttempt{StartUnix: s.firstAttemptTime.Unix(), AgeSeconds: int64(time.Since(s.firstAttemptTime) / time.Second)}
}

// describeFailure returns the error of an attempt, with errNotRepeatable if there can be no other.
func (s *source) describeFailure(err error) error {
	if err == nil || s.isRepeatable() {
		return err
	}
	return fmt.Errorf("%w (%w: %w)", err, errNotRepeatable, s.tail.getLoss())
}

// summarizeContent describes the file that an upload of s saves. If the content cannot be read again, no file matches the result.
func (s *source) summarizeContent() *protocol.ContentSummary {
	size, checksum := s.size, s.sentChecksum
	if s.tail != nil {
		size = s.head.Size() + s.tail.readBytes
	} else if s.isHedgeable() {
		hash := crc32.New(castagnoli)
		if _, err := io.Copy(hash, io.LimitReader(&sourceReader{source: s}, size)); err != nil {
			return &protocol.ContentSummary{Size: math.MaxInt64}
		}
		checksum = hash.Sum32()
	}
	return &protocol.ContentSummary{Size: uint64(size), Checksum: checksum}
}

// extendChecksum takes the bytes that a reader has read at offset. Each reader starts at offset 0.
func (s *source) extendChecksum(content []byte, offset int64) {
	if repeatedBytes := s.checksummedBytes - offset; 0 <= repeatedBytes && repeatedBytes < int64(len(content)) {
		s.sentChecksum = crc32.Update(s.sentChecksum, castagnoli, content[repeatedBytes:])
		s.checksummedBytes = offset + int64(len(content))
	}
}

func (s *source) close() {
	if s.buffered != nil {
		s.buffered.Release()
	}
	if s.tail != nil {
		s.tail.close()
	}
	if s.rewind != nil {
		s.rewind()
	}
}

// sourceError is a failure of the caller's reader, which is not retried.
type sourceError struct{ cause error }

func (e *sourceError) Error() string { return fmt.Sprintf("read the content: %v", e.cause) }
func (e *sourceError) Unwrap() error { return e.cause }

// sourceReader reads a source from its start. Its errors are io.EOF and *sourceError.
type sourceReader struct {
	source *source
	offset int64
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.readNext(buffer)
	if !r.source.isHedgeable() {
		r.source.extendChecksum(buffer[:count], r.offset)
	}
	r.offset += int64(count)
	if size := r.source.size; r.source.tail != nil && size >= 0 && r.offset >= size && (err == nil || err == io.EOF) { //nolint:errorlint // See below.
		err = r.checkEnd()
	}
	// An error that only wraps io.EOF is a truncation, not the end of the content.
	if err == io.EOF && r.offset < r.source.size { //nolint:errorlint // See above.
		err = io.ErrUnexpectedEOF
	}
	if err != nil && err != io.EOF { //nolint:errorlint // See above.
		return 0, &sourceError{err}
	}
	return count, err
}

// checkEnd returns io.EOF if the content ends at its stated size. A server saves the file when it
// has the last bytes, so those are withheld until the stream returns io.EOF. It may still fail, as on a wrong checksum.
func (r *sourceReader) checkEnd() error {
	count, err := 0, error(nil)
	for count == 0 && err == nil {
		count, err = r.readNext(make([]byte, 1))
	}
	if count > 0 || r.offset > r.source.size {
		return fmt.Errorf("it exceeds its ContentLength of %d bytes", r.source.size)
	}
	return err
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
