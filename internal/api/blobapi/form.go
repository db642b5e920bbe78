package blobapi

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"slices"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// fieldChunkSize is the step in which a first part without a file name is buffered.
	fieldChunkSize = 16 << 10
	// fileFieldName is the name that SeaweedFS's clients give to the file's part.
	fileFieldName = "file"
	// maxPartHeaderSize bounds the headers of a part. The limit of multipart.Reader is 10 MiB.
	maxPartHeaderSize = 16 << 10
	// maxCheckedFieldSize exceeds every default value of a parameter.
	maxCheckedFieldSize = 64
)

var (
	errAmbiguousForm = rpc.Errorf(rpc.InvalidArgument,
		"the multipart body has several parts: the file's needs a filename, and the others may have at most %d bytes", maxFormOverhead)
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
	f := &formReader{body: formBody{
		source: bufio.NewReader(body), delimiter: []byte("\n--" + boundary), closingDelimiter: "--" + boundary + "--", memory: memory,
	}}
	f.parts = multipart.NewReader(&f.body, boundary)
	return f, memory.grow(formMemory)
}

// readNextPart returns io.EOF after the closing delimiter.
func (f *formReader) readNextPart() (formPart, error) {
	if f.isAtEnd {
		return formPart{}, io.EOF
	}
	if f.current != nil {
		_ = f.current.Close() // It discards the content. NextRawPart reports a failure to read.
	}
	var err error
	f.body.isInHeaders, f.body.headerBytes = true, 0
	f.current, err = f.parts.NextRawPart() // NextPart would decode quoted-printable content.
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
	part := formPart{header: header, name: parseFileName(header.Get("Content-Disposition")), content: f.current}
	if part.name == "" {
		err = part.checkField()
	}
	return part, err
}

// checkedFieldNames omits the unsupported parameters that an application's form may have for its own use, such as type and width.
var checkedFieldNames = []string{"ttl", "replication", "dataCenter", "dataNode", "diskType"}

// checkField refuses a field that asks for storage that the file would not get, or that shows the file to be one of several chunks.
func (p *formPart) checkField() error {
	_, parameters, _ := mime.ParseMediaType(p.header.Get("Content-Disposition"))
	name := parameters["name"]
	if !slices.Contains(checkedFieldNames, name) && chunkCountFields[name] == nil {
		return nil
	}
	value, err := io.ReadAll(io.LimitReader(p.content, maxCheckedFieldSize))
	if err != nil {
		return describeBodyError(err)
	}
	p.content = io.MultiReader(bytes.NewReader(value), p.content)
	if err := checkMarkers(map[string][]string{name: {string(value)}}, chunkCountFields); err != nil {
		return err
	}
	return httpapi.CheckParameter(name, string(value))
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
			first = part
			if mayBeField, err := f.bufferField(&first); !mayBeField {
				return first, err
			}
		}
	}
}

// bufferField reads a first part without a file name, which is the file unless another part follows.
// It stops, and returns false, when the part is too long for a field.
func (f *formReader) bufferField(part *formPart) (mayBeField bool, err error) {
	maxSize := maxFormOverhead
	if _, parameters, _ := mime.ParseMediaType(part.header.Get("Content-Disposition")); parameters["name"] == fileFieldName {
		maxSize = fieldChunkSize
	}
	var chunks net.Buffers
	for range maxSize / fieldChunkSize {
		if err := f.body.memory.grow(fieldChunkSize); err != nil {
			return false, err
		}
		chunk, err := io.ReadAll(io.LimitReader(part.content, fieldChunkSize))
		if err != nil {
			return false, describeBodyError(err)
		}
		if chunks = append(chunks, chunk); len(chunk) < fieldChunkSize {
			part.content = &chunks
			return true, nil
		}
	}
	part.content = io.MultiReader(&chunks, part.content)
	return false, nil
}

// checkEnd reads the parts after the file.
func (f *formReader) checkEnd() (err error) {
	for err == nil && !f.isAtEnd {
		err = f.checkNextPart()
	}
	return err
}

// checkNextPart reads up to the content of the next part after the file.
func (f *formReader) checkNextPart() error {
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
	return nil
}

// formBody is the input of a multipart.Reader. It bounds the headers of a part, and replaces the control characters
// in them, which that would refuse. And it returns io.EOF only directly after the closing delimiter:
// multipart.Reader would report a body that ends in the headers of a part as complete.
type formBody struct {
	source           *bufio.Reader
	memory           *reservation
	delimiter        []byte // It begins with the preceding line feed.
	closingDelimiter string
	// tail has the last bytes that were read: enough for closingDelimiter and padding after it.
	tail []byte
	// isLinePending means that the last read ended within a line that getReadLength must end at.
	isLinePending bool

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
	var count int
	_, err := b.source.Peek(1)
	if err == nil {
		available, _ := b.source.Peek(min(len(buffer), b.source.Buffered()))
		count, _ = b.source.Read(buffer[:b.getReadLength(available)]) // The bytes are buffered.
	}
	if b.isInHeaders {
		b.replaceControlCharacters(buffer[:count])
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

// getReadLength ends a read after each header line, and after each line that may be a delimiter. multipart.Reader
// thus cannot read ahead, and isInHeaders is set for all headers and for no content.
func (b *formBody) getReadLength(available []byte) int {
	lineStart := 0
	if !b.isInHeaders && !b.isLinePending && !b.continuesDelimiter(available) {
		if lineStart = bytes.Index(available, b.delimiter) + 1; lineStart == 0 {
			return len(available)
		}
	}
	lineLength := bytes.IndexByte(available[lineStart:], '\n') + 1
	if b.isLinePending = lineLength == 0; b.isLinePending {
		return len(available)
	}
	return lineStart + lineLength
}

// continuesDelimiter reports whether a delimiter begins in tail and ends in available.
func (b *formBody) continuesDelimiter(available []byte) bool {
	index := bytes.LastIndexByte(b.tail, '\n')
	if index < 0 {
		return false
	}
	rest, isPrefix := bytes.CutPrefix(b.delimiter, b.tail[index:])
	return isPrefix && bytes.HasPrefix(available, rest)
}

// replaceControlCharacters takes the bytes that were read last, and keeps their line break.
func (b *formBody) replaceControlCharacters(line []byte) {
	for index, character := range line {
		rest := line[index+1:]
		if character == '\r' && len(rest) == 0 {
			rest, _ = b.source.Peek(1) // The next read fails too.
		}
		isLineBreak := character == '\n' || character == '\r' && bytes.HasPrefix(rest, []byte("\n"))
		if (character < ' ' || character == 0x7f) && character != '\t' && !isLineBreak {
			line[index] = '_'
		}
	}
}
