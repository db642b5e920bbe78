package volumeserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"mime"
	"net/http"
	"os"
	"path"
	"strconv"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/readcache"
	"github.com/mosaic-lens/smalti/internal/replica"
)

// sniffLength is what http.DetectContentType considers.
const sniffLength = 512

// Header values are shared between replies to avoid an allocation each. They are never modified.
var (
	acceptRanges = []string{"bytes"}
	// Content never changes, so max-age only bounds how long a cache outlives a delete.
	cacheControl = []string{"max-age=3600"}
	noSniff      = []string{"nosniff"}
	isGuessed    = []string{"true"}
	// A sandboxed document has an origin of its own, and runs no script.
	sandboxPolicy = []string{"sandbox"}
)

// passiveContentTypes cannot run scripts. Browsers do not play media in a sandboxed document.
var passiveContentTypes = map[string]bool{
	"image/jpeg": true, "image/png": true, "image/gif": true, "image/webp": true, "image/avif": true, "image/heic": true,
	"video/mp4": true, "video/webm": true, "video/quicktime": true, "video/ogg": true,
	"audio/mpeg": true, "audio/mp4": true, "audio/ogg": true, "audio/wav": true, "audio/webm": true,
	"application/octet-stream": true,
}

func formatETag(checksum uint32) string {
	var raw [4]byte
	binary.BigEndian.PutUint32(raw[:], checksum)
	return string(append(hex.AppendEncode(append(make([]byte, 0, 10), '"'), raw[:]), '"'))
}

func formatTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(http.TimeFormat)
}

func (s *Server) serveRead(w http.ResponseWriter, r *fileRequest) (int64, error) {
	if err := s.buffers.Reserve(readMemory, bufferpool.ShareRequest); err != nil {
		return 0, err
	}
	defer s.buffers.Unreserve(readMemory)
	ctx := r.Context()
	file, err := s.openFile(ctx, r.id)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if file.Info.Size > readMemory {
		bufferSize := int(min(file.Info.Size, protocol.MaxInlineSize))
		if err := s.buffers.Reserve(bufferSize, bufferpool.ShareStream); err != nil {
			return 0, err
		}
		defer s.buffers.Unreserve(bufferSize)
	}
	contentType, err := findContentType(ctx, file)
	if err != nil {
		return 0, err
	}
	setFileHeaders(w.Header(), r, file, contentType)

	reply := &contentReply{ResponseWriter: w, ctx: ctx, file: file, timeout: s.config.ClientTimeout}
	if len(r.Header["Range"])+len(r.Header["If-Match"])+len(r.Header["If-None-Match"])+
		len(r.Header["If-Modified-Since"])+len(r.Header["If-Unmodified-Since"]) == 0 {
		w.Header()["Content-Length"] = []string{strconv.FormatInt(file.Info.Size, 10)}
		if reply.WriteHeader(http.StatusOK); r.Method == http.MethodGet {
			reply.err = file.WriteRange(ctx, reply, 0, file.Info.Size)
		}
	} else {
		seeker := &fileSeeker{reply: reply}
		http.ServeContent(reply, r.Request, "", time.Unix(file.Info.ModifiedAt, 0), seeker)
		seeker.close()
	}
	return reply.finish()
}

// findContentType returns the stored type or else, as SeaweedFS does, the type of the name or the content.
func findContentType(ctx context.Context, file *replica.File) (string, error) {
	if file.Info.ContentType != "" {
		return file.Info.ContentType, nil
	}
	if contentType := mime.TypeByExtension(path.Ext(file.Info.Name)); contentType != "" {
		return contentType, nil
	}
	if file.Info.Size == 0 {
		return "application/octet-stream", nil
	}
	prefix, err := file.Next(ctx, 0, min(file.Info.Size, sniffLength))
	return http.DetectContentType(prefix), err
}

func setFileHeaders(header http.Header, r *fileRequest, file *replica.File, contentType string) {
	values := []string{
		contentType, formatETag(file.Info.Checksum), formatTime(file.Info.ModifiedAt),
		formatDisposition(r, cmp.Or(r.pathName, file.Info.Name)),
	}
	header["Content-Type"], header["Etag"], header["Last-Modified"] = values[0:1:1], values[1:2:2], values[2:3:3]
	if values[3] != "" {
		header["Content-Disposition"] = values[3:]
	}
	header["Accept-Ranges"], header["Cache-Control"], header["X-Content-Type-Options"] = acceptRanges, cacheControl, noSniff
	if file.Info.ContentType == "" {
		header[protocol.GuessedTypeHeader] = isGuessed
	}
	if !passiveContentTypes[contentType] {
		header["Content-Security-Policy"] = sandboxPolicy
	}
}

// formatDisposition percent-encodes a name that is not printable ASCII.
func formatDisposition(r *fileRequest, name string) string {
	isDownload, _ := strconv.ParseBool(cmp.Or(r.query.Get("dl"), "0")) // Any other value means inline.
	switch {
	case isDownload && name == "":
		return "attachment"
	case isDownload:
		return mime.FormatMediaType("attachment", map[string]string{"filename": name})
	case name == "":
		return ""
	}
	return mime.FormatMediaType("inline", map[string]string{"filename": name})
}

// contentReply holds back the status until the first content is verified, so that
// a file that cannot be read gets an error status instead of a truncated body.
type contentReply struct {
	http.ResponseWriter
	ctx     context.Context
	file    *replica.File
	timeout time.Duration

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
	c.prepareWrite()
	count, err := c.ResponseWriter.Write(content)
	c.writtenBytes += int64(count)
	return count, err
}

// WriteMapped implements readcache.MappedWriter.
func (c *contentReply) WriteMapped(content []byte, source *os.File, offset int64) (int, error) {
	mapped, isMapped := c.ResponseWriter.(readcache.MappedWriter)
	if !isMapped {
		return c.Write(content)
	}
	c.prepareWrite()
	count, err := mapped.WriteMapped(content, source, offset)
	c.writtenBytes += int64(count)
	return count, err
}

func (c *contentReply) prepareWrite() {
	if !c.isStarted {
		c.isStarted = true
		c.ResponseWriter.WriteHeader(c.status)
	}
	// Fails only on a closed connection. The server clears the deadline before the next request.
	_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Now().Add(c.timeout))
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
	case c.err != nil && c.isStarted:
		panic(http.ErrAbortHandler) // Closing the connection is the only way left to report the failure.
	case c.err != nil:
		c.Header().Del("Content-Range")
		return 0, c.err
	case c.status == http.StatusPreconditionFailed:
		httpapi.WriteErrorStatus(c.ResponseWriter, c.status, "the file does not match If-Match or If-Unmodified-Since")
	case c.status >= http.StatusBadRequest:
		size := strconv.FormatInt(c.file.Info.Size, 10)
		c.Header().Set("Content-Range", "bytes */"+size)
		httpapi.WriteErrorStatus(c.ResponseWriter, c.status, "the Range header is malformed, or outside the file's "+size+" bytes")
	case !c.isStarted:
		c.ResponseWriter.WriteHeader(c.status)
	}
	return c.writtenBytes, nil
}

// fileSeeker is the io.ReadSeeker that http.ServeContent needs.
type fileSeeker struct {
	reply  *contentReply
	offset int64

	mutex    sync.Mutex
	isClosed bool
}

func (f *fileSeeker) Seek(offset int64, whence int) (int64, error) {
	f.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.reply.file.Info.Size}[whence]
	return f.offset, nil
}

func (f *fileSeeker) Read(buffer []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	length := min(int64(len(buffer)), f.reply.file.Info.Size-f.offset)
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
