package volumeserver

import (
	"bytes"
	"io"
	"mime"
	"mime/multipart"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

// maxFieldSize is the longest first part without a file name that may be a form field and not the file.
const maxFieldSize = 16 << 10

var errAmbiguousForm = rpc.Errorf(rpc.InvalidArgument,
	"the multipart body has several parts: the file's needs a valid filename, and a field before it at most %d bytes", maxFieldSize)

// formReader reads a multipart body. Its file is the part with a file name, or else its only part.
type formReader struct {
	parts   *multipart.Reader // nil after the closing delimiter.
	file    *multipart.Part
	content io.Reader
}

// openForm reads body up to the first byte of its file.
func openForm(body io.Reader, contentType string) (*formReader, error) {
	_, parameters, err := mime.ParseMediaType(contentType)
	boundary := parameters["boundary"]
	if err != nil || boundary == "" {
		return nil, rpc.Errorf(rpc.InvalidArgument, "Content-Type %q has no multipart boundary", contentType)
	}
	parts := multipart.NewReader(&delimitedBody{body: body, closingDelimiter: "--" + boundary + "--"}, boundary)
	var first *formReader
	for partCount := 0; ; partCount++ {
		part, err := parts.NextPart()
		switch {
		case err == io.EOF && partCount == 0:
			return nil, rpc.Errorf(rpc.InvalidArgument, "the multipart body has no part")
		case err == io.EOF && partCount == 1:
			return first, nil
		case err == io.EOF:
			return nil, errAmbiguousForm
		case err != nil:
			return nil, describeBodyError(err)
		case part.FileName() != "":
			return &formReader{parts: parts, file: part, content: part}, nil
		case partCount == 0:
			value, readErr := io.ReadAll(io.LimitReader(part, maxFieldSize+1))
			if readErr != nil {
				return nil, describeBodyError(readErr)
			}
			if first = (&formReader{file: part, content: bytes.NewReader(value)}); len(value) > maxFieldSize {
				return &formReader{parts: parts, file: part, content: io.MultiReader(first.content, part)}, nil
			}
		}
	}
}

// checkEnd reads the parts after the file.
func (f *formReader) checkEnd() error {
	for f.parts != nil {
		part, err := f.parts.NextPart()
		switch {
		case err == io.EOF:
			f.parts = nil
		case err != nil:
			return describeBodyError(err)
		case f.file.FileName() == "":
			return errAmbiguousForm
		case part.FileName() != "":
			return rpc.Errorf(rpc.InvalidArgument, "the multipart body has a second file, %q: a file id holds one", part.FileName())
		}
	}
	return nil
}

// delimitedBody returns io.EOF only directly after the closing delimiter. multipart.Reader
// would report a body that ends in the headers of a part as complete.
type delimitedBody struct {
	body             io.Reader
	closingDelimiter string
	// tail has the last bytes that were read, at most as many as closingDelimiter.
	tail []byte
}

func (d *delimitedBody) Read(buffer []byte) (int, error) {
	count, err := d.body.Read(buffer)
	length := len(d.closingDelimiter)
	d.tail = append(d.tail, buffer[max(count-length, 0):count]...)
	d.tail = append(d.tail[:0], d.tail[max(len(d.tail)-length, 0):]...)
	if err == io.EOF && string(d.tail) != d.closingDelimiter {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}
