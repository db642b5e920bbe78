package volumeserver

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"hash"
	"io"
	"mime"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	// minClientRate is in bytes per second; see Config.ClientTimeout.
	minClientRate = 1 << 10

	// maxFormOverhead bounds the bytes of a multipart body other than the file's.
	maxFormOverhead = 1 << 20
)

// bodyReader reads a request body within the limits for slow clients.
type bodyReader struct {
	body       io.Reader
	controller *http.ResponseController
	timeout    time.Duration
	// allowance is how long the next read may wait. Waiting spends it, and bytes earn it back, up to timeout.
	allowance time.Duration
	readBytes int64
	// limitBytes bounds readBytes.
	limitBytes int64
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	_ = b.controller.SetReadDeadline(startTime.Add(b.allowance)) // Fails only on a closed connection.
	count, err := b.body.Read(buffer)
	earned := time.Duration(count) * time.Second / minClientRate
	b.allowance = min(b.allowance-time.Since(startTime)+earned, b.timeout)
	b.readBytes += int64(count)
	switch {
	case b.readBytes > b.limitBytes:
		return count, rpc.Errorf(rpc.TooLarge, "the body has more than %d bytes besides the file", maxFormOverhead)
	case err == nil:
		return count, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return count, rpc.Errorf(rpc.InvalidArgument, "truncated body: after %d bytes it stalled, or fell %v behind %d bytes per second", b.readBytes, b.timeout, minClientRate)
	case err != io.EOF:
		return count, rpc.Errorf(rpc.InvalidArgument, "truncated body: %v after %d bytes", err, b.readBytes)
	}
	// The server now reads from the connection only to notice that it closes.
	_ = b.controller.SetReadDeadline(time.Time{})
	return count, io.EOF
}

// contentReader reads the content of the file in a request. It returns io.EOF
// only if the whole request has arrived and passed every check.
type contentReader struct {
	name, contentType string
	// knownSize is the size of the content, or negative if that is known only at its end.
	knownSize int64

	server      *Server
	body        bodyReader
	form        *formReader // nil for a raw body.
	source      io.Reader
	size        int64
	md5         hash.Hash // nil without Content-MD5.
	expectedMD5 []byte
	err         error
}

// openContent reads a request up to the first byte of its file.
func (s *Server) openContent(w http.ResponseWriter, r *fileRequest) (*contentReader, error) {
	if err := httpapi.CheckBodyLength(r.Request); err != nil {
		return nil, err
	}
	c := &contentReader{name: r.pathName, contentType: r.Header.Get("Content-Type"), knownSize: r.ContentLength, server: s}
	c.body = bodyReader{
		body: r.Body, controller: http.NewResponseController(w),
		timeout: s.config.ClientTimeout, allowance: s.config.ClientTimeout, limitBytes: s.config.MaxFileSize + maxFormOverhead,
	}
	c.source = &c.body
	headers := []http.Header{r.Header}
	if r.Method == http.MethodPost && hasPrefixFold(c.contentType, "multipart/form-data") {
		if err := s.checkSize(r.ContentLength - maxFormOverhead); err != nil {
			return nil, err
		}
		if encoding := r.Header.Get("Content-Encoding"); encoding != "" {
			return nil, rpc.Errorf(rpc.InvalidArgument, "Content-Encoding %q is not supported on a multipart body: set it on the file's part", encoding)
		}
		form, err := openForm(&c.body, c.contentType)
		if err != nil {
			return nil, err
		}
		c.form, c.source, c.knownSize, c.contentType = form, form.content, -1, form.file.Header.Get("Content-Type")
		c.name = cmp.Or(form.file.FileName(), c.name)
		headers = append(headers, http.Header(form.file.Header))
	} else if disposition := r.Header.Get("Content-Disposition"); disposition != "" {
		_, parameters, err := mime.ParseMediaType(disposition)
		if err != nil {
			return nil, rpc.Errorf(rpc.InvalidArgument, "malformed Content-Disposition %q: %v", disposition, err)
		}
		c.name = cmp.Or(parameters["filename"], c.name)
	}
	// These say nothing about the content: curl sends the first by default.
	if c.contentType == "application/x-www-form-urlencoded" || c.contentType == "application/octet-stream" {
		c.contentType = ""
	}
	if err := s.checkSize(c.knownSize); err != nil {
		return nil, err
	}
	for _, header := range headers {
		if err := c.applyHeaders(header); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func hasPrefixFold(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}

func (c *contentReader) applyHeaders(header http.Header) error {
	for name := range header {
		if strings.HasPrefix(name, "Seaweed-") || name == "Content-Range" {
			return rpc.Errorf(rpc.InvalidArgument, "header %s is not supported: a file is its whole content, a name and a content type", name)
		}
	}
	if encoded := header.Get("Content-Md5"); encoded != "" {
		expected, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(expected) != md5.Size {
			return rpc.Errorf(rpc.InvalidArgument, "Content-MD5 %q is not 16 bytes in base64", encoded)
		}
		c.md5, c.expectedMD5 = md5.New(), expected
	}
	switch encoding := header.Get("Content-Encoding"); strings.ToLower(encoding) {
	case "", "identity":
	case "gzip", "x-gzip":
		decompressed, err := gzip.NewReader(c.source)
		if err != nil {
			return describeBodyError(err)
		}
		c.source, c.knownSize = decompressed, -1
	default:
		return rpc.Errorf(rpc.InvalidArgument, "Content-Encoding %q is not supported: use gzip or none", encoding)
	}
	return nil
}

func (c *contentReader) Read(buffer []byte) (count int, err error) {
	if c.err != nil {
		return 0, c.err
	}
	count, err = c.source.Read(buffer)
	c.size += int64(count)
	if c.md5 != nil {
		c.md5.Write(buffer[:count])
	}
	switch sizeErr := c.server.checkSize(c.size); {
	case sizeErr != nil:
		c.err = sizeErr
	case err == io.EOF:
		c.err = cmp.Or(c.checkEnd(), io.EOF)
	case err != nil:
		c.err = describeBodyError(err)
	}
	return count, c.err
}

// checkEnd reads the rest of the request, after the content.
func (c *contentReader) checkEnd() error {
	if c.form != nil {
		if err := c.form.checkEnd(); err != nil {
			return err
		}
	}
	if c.source != &c.body {
		if _, err := io.Copy(io.Discard, &c.body); err != nil {
			return err
		}
	}
	if c.md5 == nil {
		return nil
	}
	if actual := c.md5.Sum(nil); !bytes.Equal(actual, c.expectedMD5) {
		encode := base64.StdEncoding.EncodeToString
		return rpc.Errorf(rpc.InvalidArgument, "Content-MD5 is %s, but the content has the MD5 %s", encode(c.expectedMD5), encode(actual))
	}
	return nil
}

func describeBodyError(err error) error {
	if coded, found := errors.AsType[*rpc.Error](err); found {
		return coded
	}
	return rpc.Errorf(rpc.InvalidArgument, "malformed or truncated body: %v", err)
}
