package blobapi

import (
	"context"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
)

const maxWriteSize = 256 << 10

// contentReply holds back the status until the first content is verified, so that
// a file that cannot be read gets an error status instead of a truncated body.
type contentReply struct {
	http.ResponseWriter
	ctx  context.Context
	file File
	size int64

	status       int
	isStarted    bool
	writtenBytes int64
	// err is the failure to read or to write content.
	err error
}

func (c *contentReply) WriteHeader(status int) { c.status = status }

func (c *contentReply) Write(content []byte) (int, error) {
	if c.status >= http.StatusBadRequest {
		return len(content), nil // finish replaces the plain text of http.ServeContent.
	}
	return c.WriteMapped(content, nil, 0)
}

// WriteMapped implements readcache.MappedWriter. source is nil if content is not mapped.
func (c *contentReply) WriteMapped(content []byte, source *os.File, offset int64) (total int, err error) {
	mapped, isMapped := c.ResponseWriter.(readcache.MappedWriter)
	for total < len(content) && err == nil {
		chunk := content[total:min(total+maxWriteSize, len(content))]
		c.prepareWrite()
		var count int
		if isMapped && source != nil {
			count, err = mapped.WriteMapped(chunk, source, offset+int64(total))
		} else {
			count, err = c.ResponseWriter.Write(chunk)
		}
		total += count
	}
	c.writtenBytes += int64(total)
	return total, err
}

func (c *contentReply) prepareWrite() {
	if !c.isStarted {
		c.isStarted = true
		c.ResponseWriter.WriteHeader(c.status)
	}
}

// ReadFrom lets http.ServeContent send a single range from the file's own buffers.
func (c *contentReply) ReadFrom(source io.Reader) (int64, error) {
	if limited, isLimited := source.(*io.LimitedReader); isLimited {
		if seeker, isFile := limited.R.(*fileSeeker); isFile {
			c.err = c.file.WriteRange(c.ctx, c, seeker.offset, limited.N)
			return c.writtenBytes, c.err
		}
	}
	_, c.err = io.Copy(struct{ io.Writer }{c}, source)
	return c.writtenBytes, c.err
}

func (c *contentReply) finish() (int64, error) {
	switch {
	case c.err != nil && c.isStarted && !c.retract():
		panic(http.ErrAbortHandler) // Closing the connection is the only way left to report the failure.
	case c.err != nil:
		c.Header().Del("Content-Range")
		return 0, c.err
	case c.status == http.StatusPreconditionFailed:
		httpapi.WriteErrorStatus(c.ResponseWriter, c.status, "the file does not match If-Match or If-Unmodified-Since")
	case c.status >= http.StatusBadRequest:
		size := strconv.FormatInt(c.size, 10)
		c.Header().Set("Content-Range", "bytes */"+size)
		httpapi.WriteErrorStatus(c.ResponseWriter, c.status, "the Range header is malformed, or outside the file's "+size+" bytes")
	case !c.isStarted:
		c.ResponseWriter.WriteHeader(c.status)
	}
	return c.writtenBytes, nil
}

// retract takes back a response that is still in the server's buffer, as short first pieces of a file are.
func (c *contentReply) retract() bool {
	response, isRetractable := c.ResponseWriter.(interface{ Retract() bool })
	return isRetractable && response.Retract()
}

// fileSeeker is the io.ReadSeeker that http.ServeContent needs.
type fileSeeker struct {
	reply  *contentReply
	offset int64

	mutex    sync.Mutex
	isClosed bool
}

func (f *fileSeeker) Seek(offset int64, whence int) (int64, error) {
	f.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.reply.size}[whence]
	return f.offset, nil
}

func (f *fileSeeker) Read(buffer []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	length := min(int64(len(buffer)), f.reply.size-f.offset)
	if length <= 0 || f.isClosed {
		return 0, io.EOF
	}
	content, err := f.reply.file.Next(f.reply.ctx, f.offset, length)
	f.offset += int64(len(content))
	return copy(buffer, content), err
}

// close ends reads. For several ranges, http.ServeContent reads on a goroutine that can outlive it.
func (f *fileSeeker) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}
