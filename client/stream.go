package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// errFileChanged ends the retries of a read.
var errFileChanged = rpc.Errorf(rpc.Conflict, "the file changed while it was read")

// rangeReader streams the bytes [offset, end) over HTTP. It can resume at any replica that
// has the same version: an imported file may be overwritten. Close may interrupt a Read.
type rangeReader struct {
	client      *Client
	ctx         context.Context
	id          fileid.ID
	offset, end int64
	// etag and size describe the version that is being read. etag is empty until that is known.
	etag string
	size int64
	// connection is at offset in a response that ends at end, or nil. Whoever swaps it out releases or discards it.
	connection atomic.Pointer[connection]
	isClosed   atomic.Bool
	// failureCount counts the failed transfers since the last byte.
	failureCount int
}

func (r *rangeReader) isWholeFile() bool { return r.offset == 0 && r.end == math.MaxInt64 }

func (r *rangeReader) Read(buffer []byte) (count int, err error) {
	switch {
	case r.isClosed.Load():
		return 0, fs.ErrClosed
	case r.offset >= r.end:
		return 0, io.EOF
	case len(buffer) == 0:
		return 0, nil
	case r.connection.Load() != nil:
		if count, err = r.readBody(buffer); err == nil {
			return count, nil
		}
	}
	err = r.client.callOverHTTP(r.ctx, r.id, func(replica *rpc.Client) (err error) {
		if r.isClosed.Load() {
			return fs.ErrClosed
		}
		if _, err = r.open(replica); err == nil {
			count, err = r.readBody(buffer)
		}
		return err
	})
	if errors.Is(err, errFileChanged) {
		err = rpc.Errorf(rpc.Unavailable, "%v, at offset %d", err, r.offset) // A new read may succeed.
	}
	return count, exportError("get "+r.id.String(), err)
}

// readBody returns either bytes or an error. It releases or discards the connection when the response ends or fails.
func (r *rangeReader) readBody(buffer []byte) (int, error) {
	c := r.connection.Load()
	if c == nil || r.isClosed.Load() {
		r.discardConnection()
		return 0, fs.ErrClosed
	}
	count, err := io.ReadAtLeast(c.reader, buffer[:min(int64(len(buffer)), r.end-r.offset)], 1)
	if err != nil {
		r.discardConnection()
		return 0, r.describeFailure(c.replica, err)
	}
	r.offset, r.failureCount = r.offset+int64(count), 0
	r.releaseIfComplete()
	return count, nil
}

func (r *rangeReader) releaseIfComplete() {
	if r.offset < r.end {
		return
	}
	if c := r.connection.Swap(nil); c != nil {
		r.client.connections.release(c)
	}
}

func (r *rangeReader) discardConnection() {
	if c := r.connection.Swap(nil); c != nil {
		r.client.connections.discard(c)
	}
}

func (r *rangeReader) describeFailure(replica *rpc.Client, err error) error {
	if r.failureCount++; r.ctx.Err() != nil {
		err = r.ctx.Err()
	}
	return rpc.Errorf(rpc.Unavailable, "GET at %s, offset %d: %w", replica.Address(), r.offset, err)
}

func (r *rangeReader) Close() error {
	r.isClosed.Store(true)
	r.discardConnection()
	return nil
}

// open requests the range from replica, as request does.
func (r *rangeReader) open(replica *rpc.Client) (info FileInfo, err error) {
	err = r.client.connections.use(r.ctx, replica, func(c *connection) (err error) {
		info, err = r.request(c, 0)
		return err
	})
	return info, err
}

// request asks for the range on c, which it takes over, clamps the range to the file, and describes the file.
// If timeout is not zero, it bounds the wait for the response.
func (r *rangeReader) request(c *connection, timeout time.Duration) (FileInfo, error) {
	pool := &r.client.connections
	c.socket.timeout, c.socket.monitor.failedRoundCount = timeout, r.failureCount/minSendCount
	response, err := r.exchange(c)
	c.socket.timeout = 0
	if err != nil {
		pool.discard(c)
		return FileInfo{}, r.describeFailure(c.replica, err)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		err := rpc.DecodeHTTPError(response)
		if response.StatusCode == http.StatusRequestedRangeNotSatisfiable && r.etag != "" {
			err = errFileChanged
		}
		if response.Body.Close() == nil {
			pool.release(c)
		} else {
			pool.discard(c)
		}
		return FileInfo{}, err
	}
	info, start := parseFileInfo(response)
	if r.etag != "" && (cmp.Or(info.ETag, r.etag) != r.etag || info.Size != r.size) {
		pool.discard(c)
		return FileInfo{}, errFileChanged
	}
	if end := min(r.end, info.Size); start != r.offset || end < start || response.ContentLength != end-start {
		pool.discard(c)
		return FileInfo{}, r.describeFailure(c.replica, fmt.Errorf("the response has %d bytes from offset %d of %d", response.ContentLength, start, info.Size))
	}
	r.end, r.etag, r.size = r.offset+response.ContentLength, info.ETag, info.Size
	r.connection.Store(c)
	r.releaseIfComplete()
	return info, nil
}

func (r *rangeReader) exchange(c *connection) (*http.Response, error) {
	if r.isWholeFile() {
		return r.client.exchangeGet(c, r.id, "")
	}
	return r.client.exchangeGet(c, r.id, "bytes="+strconv.FormatInt(r.offset, 10)+"-"+strconv.FormatInt(r.end-1, 10))
}

// exchangeGet sends no Range header if rangeHeader is empty.
func (c *Client) exchangeGet(to *connection, id fileid.ID, rangeHeader string) (*http.Response, error) {
	request := c.appendReadTarget(make([]byte, 0, 160), id)
	request = append(append(request, "\r\nHost: "...), to.replica.Address()...)
	request = append(append(request, "\r\n"+rpc.ClusterHeader+": "...), to.replica.ClusterID()...)
	if rangeHeader != "" {
		request = append(append(request, "\r\nRange: "...), rangeHeader...)
	}
	if _, err := to.stream.Write(append(request, "\r\n\r\n"...)); err != nil {
		return nil, err
	}
	return http.ReadResponse(to.reader, nil)
}

// parseFileInfo also returns the offset at which the body starts. Malformed headers yield values that match no request.
func parseFileInfo(response *http.Response) (info FileInfo, start int64) {
	header := response.Header
	info = FileInfo{Size: response.ContentLength, ETag: strings.Trim(header.Get("Etag"), `"`), ModifiedAt: parseLastModified(response)}
	if header.Get(protocol.GuessedTypeHeader) == "" {
		info.ContentType = header.Get("Content-Type")
	}
	if info.CacheControl = header.Get(protocol.CollectionCacheHeader); info.CacheControl == "true" { // From release 0.4.0.
		info.CacheControl = header.Get("Cache-Control")
	}
	if disposition := header.Get("Content-Disposition"); disposition != "" {
		_, parameters, _ := mime.ParseMediaType(disposition)
		info.Name = parameters["filename"]
	}
	if response.StatusCode == http.StatusPartialContent {
		span, size, _ := strings.Cut(strings.TrimPrefix(header.Get("Content-Range"), "bytes "), "/")
		first, _, _ := strings.Cut(span, "-")
		start, _ = strconv.ParseInt(first, 10, 64)
		info.Size, _ = strconv.ParseInt(size, 10, 64)
	}
	return info, start
}
