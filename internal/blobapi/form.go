package blobapi

import (
	"bytes"
	"cmp"
	"io"
	"mime"
	"mime/multipart"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	// maxFieldSize is the longest first part without a file name that may be a form field and not the file.
	maxFieldSize = 16 << 10
	// maxPartHeaderSize bounds the headers of a part. The limit of multipart.Reader is 10 MiB.
	maxPartHeaderSize = 16 << 10
	headerReadSize    = 512
)

var (
	errAmbiguousForm = rpc.Errorf(rpc.InvalidArgument,
		"the multipart body has several parts: the file's needs a filename, and a field before it at most %d bytes", maxFieldSize)
	errPartHeaderTooLarge = rpc.Errorf(rpc.TooLarge, "the headers of a part of the multipart body exceed the limit of %d bytes", maxPartHeaderSize)
)

// formReader reads a multipart body. Its file is the part with a file name, or else its only part.
type formReader struct {
	body        formBody
	parts       *multipart.Reader
	current     *multipart.Part
	isAtEnd     bool
	isFileNamed bool
}

type formPart struct {
	header  http.Header
	name    string
	content io.Reader
}

func newFormReader(body io.Reader, contentType string, memory *reservation) (*formReader, error) {
	_, parameters, err := mime.ParseMediaType(contentType)
	boundary := parameters["boundary"]
	if err != nil || boundary == "" {
		return nil, rpc.Errorf(rpc.InvalidArgument, "Content-Type %q has no multipart boundary", contentType)
	}
	f := &formReader{body: formBody{source: body, closingDelimiter: "--" + boundary + "--", memory: memory}}
	f.parts = multipart.NewReader(&f.body, boundary)
	return f, memory.grow(formMemory)
}

// readNextPart returns io.EOF after the closing delimiter.
func (f *formReader) readNextPart() (formPart, error) {
	if f.isAtEnd {
		return formPart{}, io.EOF
	}
	if f.current != nil {
		_ = f.current.Close() // It discards the content. NextPart reports a failure to read.
	}
	var err error
	f.body.isInHeaders, f.body.headerBytes = true, 0
	f.current, err = f.parts.NextPart()
	f.body.isInHeaders = false
	switch err = cmp.Or(f.body.headerErr, err); {
	case err == io.EOF: //nolint:errorlint // An error that wraps io.EOF is a truncation.
		f.isAtEnd = true
		return formPart{}, io.EOF
	case err != nil:
		return formPart{}, describeBodyError(err)
	}
	header := http.Header(f.current.Header)
	f.current.Header = nil // The part outlives the use of its headers.
	return formPart{header: header, name: parseFileName(header.Get("Content-Disposition")), content: f.current}, nil
}

// findFile reads up to the first byte of the file.
func (f *formReader) findFile() (formPart, error) {
	var first formPart
	for partCount := 0; ; partCount++ {
		part, err := f.readNextPart()
		switch {
		case f.isAtEnd && partCount == 0:
			return part, rpc.Errorf(rpc.InvalidArgument, "the multipart body has no part")
		case f.isAtEnd && partCount == 1:
			return first, nil
		case f.isAtEnd:
			return part, errAmbiguousForm
		case err != nil:
			return part, err
		case part.name != "":
			f.isFileNamed = true
			return part, nil
		case partCount == 0:
			if err := f.body.memory.grow(maxFieldSize); err != nil {
				return part, err
			}
			value, err := io.ReadAll(io.LimitReader(part.content, maxFieldSize+1))
			if err != nil {
				return part, describeBodyError(err)
			}
			first = formPart{header: part.header, content: bytes.NewReader(value)}
			if len(value) > maxFieldSize {
				first.content = io.MultiReader(first.content, part.content)
				return first, nil
			}
		}
	}
}

// checkEnd reads the parts after the file.
func (f *formReader) checkEnd() error {
	for {
		part, err := f.readNextPart()
		switch {
		case f.isAtEnd:
			return nil
		case err != nil:
			return err
		case !f.isFileNamed:
			return errAmbiguousForm
		case part.name != "":
			return rpc.Errorf(rpc.InvalidArgument, "the multipart body has a second file, %.64q: a file id holds one", part.name)
		}
	}
}

// formBody adds two checks to the input of a multipart.Reader. It bounds the headers of a part. And it
// returns io.EOF only directly after the closing delimiter: multipart.Reader would report a body that ends
// in the headers of a part as complete.
type formBody struct {
	source           io.Reader
	memory           *reservation
	closingDelimiter string
	// tail has the last bytes that were read: enough for closingDelimiter and padding after it.
	tail []byte

	isInHeaders bool
	headerBytes int
	headerErr   error
}

func (b *formBody) Read(buffer []byte) (int, error) {
	if b.isInHeaders && b.headerBytes >= maxPartHeaderSize {
		b.headerErr = errPartHeaderTooLarge
	}
	if b.headerErr != nil {
		return 0, b.headerErr
	}
	if b.isInHeaders {
		// A short read keeps the content after the headers out of their count.
		buffer = buffer[:min(len(buffer), headerReadSize)]
	}
	count, err := b.source.Read(buffer)
	if b.isInHeaders {
		b.headerBytes += count
		b.headerErr = b.memory.grow(2*count + bytes.Count(buffer[:count], []byte{'\n'})*headerLineMemory)
	}
	length := 2 * len(b.closingDelimiter)
	b.tail = append(b.tail, buffer[max(count-length, 0):count]...)
	b.tail = append(b.tail[:0], b.tail[max(len(b.tail)-length, 0):]...)
	if err == io.EOF && !bytes.HasSuffix(bytes.TrimRight(b.tail, " \t"), []byte(b.closingDelimiter)) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}
