package blobapi

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/md5"
	"encoding/base64"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Content reads the file in a request. It returns io.EOF only if the whole request has
// arrived and passed every check.
type Content struct {
	// Attributes are normalized.
	Attributes Attributes
	// StatedTime is the time in the request, in Unix seconds. It may be in the future, and is not positive if there is no valid one.
	StatedTime int64
	// Size is the size of the content, or negative if that is known only at its end.
	Size int64
	// SizeHint is the size of the body, with any form framing and compression, or negative if it is unknown.
	SizeHint int64
	// ReadsTrailerInSteps makes Read return 0 and nil after each piece of the trailer, which is the rest of a form after its file.
	ReadsTrailerInSteps bool

	maxSize     int64
	memory      reservation
	body        bodyReader
	form        *formReader // nil for a raw body.
	source      io.Reader
	readBytes   int64
	md5         hash.Hash // nil without Content-MD5.
	expectedMD5 []byte
	err         error
	// trailerOffset is the position of the trailer in the body, or 0 until Read takes steps through it.
	trailerOffset int64
}

// OpenContent reads the request up to the first byte of its file. It may be called once.
func (u *Upload) OpenContent() (*Content, error) {
	if !u.FileDeadline.IsZero() && hasFormBody(u.Request) {
		return u.openFormBeforeDeadline()
	}
	return u.openBody(u.Request.Body, false)
}

func (u *Upload) openBody(body io.Reader, isRawForm bool) (*Content, error) {
	r, h, c := u.Request, u.handler, &u.content
	if err := httpapi.CheckBodyLength(r); err != nil {
		return nil, err
	}
	limits := auth.GetLimits(u.Token)
	*c = Content{
		Size: r.ContentLength, SizeHint: r.ContentLength,
		maxSize: GetMaxSize(cmp.Or(u.MaxFileSize, h.MaxFileSize), limits), memory: reservation{h.Buffers, c.memory.byteCount}, source: &c.body,
	}
	if c.SizeHint < 0 {
		if expected, err := strconv.ParseUint(r.Header.Get("X-Expected-Entity-Length"), 10, 63); err == nil {
			c.SizeHint = int64(expected)
		}
	}
	c.body = bodyReader{
		body: body, controller: http.NewResponseController(u.writer),
		timeout: h.ClientTimeout, allowance: h.ClientTimeout, limitBytes: c.maxSize + maxFormOverhead,
	}
	open := c.openRawBody
	if isRawForm {
		c.maxSize, limits = c.maxSize+maxFormOverhead, auth.Limits{} // That node enforces the limits.
		open = func(http.Header) error { return nil }                // OpenContent has checked the request's header.
	} else if hasFormBody(r) {
		open = c.openFormBody
	}
	if err := open(r.Header); err != nil {
		return nil, err
	}
	c.Attributes.Name = cmp.Or(c.Attributes.Name, u.pathName)
	if text := u.query.Get("ts"); text != "" {
		c.StatedTime, _ = strconv.ParseInt(strings.TrimSpace(text), 10, 64) // Normalize replaces an invalid time.
		c.Attributes.ModifiedAt = c.StatedTime
	}
	c.Attributes = c.Attributes.NormalizeUpload(u.Token)
	return c, c.Attributes.EnforceType(limits)
}

// hasFormBody reports whether the file is a part of the body. The body of a PUT
// with "Content-Disposition: inline" is the file itself, whatever its type.
func hasFormBody(r *http.Request) bool {
	mediaType, _ := splitContentType(r.Header.Get("Content-Type"))
	if mediaType != "multipart/form-data" {
		return false
	}
	disposition, _ := splitContentType(r.Header.Get("Content-Disposition"))
	return r.Method != http.MethodPut || disposition != "inline"
}

func (c *Content) openRawBody(header http.Header) error {
	if err := c.applyHeaders(header); err != nil {
		return err
	}
	c.Attributes = Attributes{Name: parseFileName(header.Get("Content-Disposition")), ContentType: header.Get("Content-Type")}
	return CheckSize(c.Size, c.maxSize)
}

func (c *Content) openFormBody(header http.Header) (err error) {
	if err := CheckSize(c.SizeHint-maxFormOverhead, c.maxSize); err != nil {
		return err
	}
	if encoding := header.Get("Content-Encoding"); encoding != "" {
		return rpc.Errorf(rpc.InvalidArgument, "Content-Encoding %q is not supported on a multipart body: set it on the file's part", encoding)
	}
	if err := c.applyHeaders(header); err != nil {
		return err
	}
	if c.form, err = newFormReader(&c.body, header.Get("Content-Type"), &c.memory); err != nil {
		return err
	}
	file, err := c.form.findFile()
	if err != nil {
		return err
	}
	c.source, c.Size = file.content, -1
	c.Attributes = Attributes{Name: trimDirectory(file.name), ContentType: file.header.Get("Content-Type")}
	return c.applyHeaders(file.header)
}

func (c *Content) applyHeaders(header http.Header) error {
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
		if c.md5 != nil && !bytes.Equal(expected, c.expectedMD5) {
			return rpc.Errorf(rpc.InvalidArgument, "Content-MD5 %q of the file's part differs from that of the request", encoded)
		}
		c.md5, c.expectedMD5 = md5.New(), expected
	}
	switch encoding := header.Get("Content-Encoding"); strings.ToLower(encoding) {
	case "", "identity":
	case "gzip", "x-gzip":
		if c.Size > c.body.limitBytes {
			return CheckSize(c.Size, c.maxSize)
		}
		if err := c.memory.grow(gzipMemory); err != nil {
			return err
		}
		decompressed, err := gzip.NewReader(c.source)
		if err != nil {
			return describeBodyError(err)
		}
		c.source, c.Size = decompressed, -1
	default:
		return rpc.Errorf(rpc.InvalidArgument, "Content-Encoding %q is not supported: use gzip or none", encoding)
	}
	return nil
}

func (c *Content) Read(buffer []byte) (count int, err error) {
	if c.err != nil {
		return 0, c.err
	}
	if c.trailerOffset > 0 {
		c.err = c.advanceTrailer(buffer)
		return 0, c.err
	}
	count, err = c.source.Read(buffer)
	c.readBytes += int64(count)
	if c.md5 != nil {
		c.md5.Write(buffer[:count])
	}
	switch sizeErr := CheckSize(c.readBytes, c.maxSize); {
	case sizeErr != nil:
		c.err = sizeErr
	case err == io.EOF && c.ReadsTrailerInSteps && c.IsForm():
		c.trailerOffset = c.body.readBytes
	case err == io.EOF:
		c.err = cmp.Or(c.checkEnd(), io.EOF)
	case err != nil:
		c.err = describeBodyError(err)
	}
	return count, c.err
}

// IsForm reports whether the file is a part of a multipart body.
func (c *Content) IsForm() bool { return c.form != nil }

// GetTrailerSize returns how many bytes the steps of ReadsTrailerInSteps have read.
func (c *Content) GetTrailerSize() int64 {
	if c.trailerOffset == 0 {
		return 0
	}
	return c.body.readBytes - c.trailerOffset
}

// advanceTrailer discards the next piece of the trailer into scratch. It returns io.EOF if the request has passed every check.
func (c *Content) advanceTrailer(scratch []byte) error {
	if !c.form.isAtEnd {
		if _, err := c.form.current.Read(scratch); err == nil {
			return nil
		}
		return c.form.checkNextPart() // It reports a failure to read.
	}
	if _, err := c.body.Read(scratch); err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncation.
		return err
	}
	return cmp.Or(c.checkEnd(), io.EOF)
}

// checkEnd reads the rest of the request, after the content.
func (c *Content) checkEnd() error {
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
