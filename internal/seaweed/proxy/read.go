package proxy

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// BufferSize is the memory of an open File.
	BufferSize = 32 << 10
	// stallTimeout ends a response that stops.
	stallTimeout = 10 * time.Second
)

var errFileNotFound = rpc.Errorf(rpc.NotFound, "the old cluster does not have the file")

// File is a file of the old cluster that is open for reading. It reads from one server, since the
// replicas of a file may differ. It is not safe for concurrent use.
type File struct {
	client *Client
	url    string
	info   blobapi.FileInfo
	// body has the bytes [offset, end) left.
	body        io.ReadCloser
	offset, end int64
	// window is the part of buffer that has the bytes before offset.
	window, buffer []byte
}

// Open opens a file, and requests the range that is expected to be read. ctx also bounds the reads of that range.
func (c *Client) Open(ctx context.Context, masters []string, needle fileid.Needle, expected blobapi.Range) (*File, error) {
	c.mutex.Lock()
	cached := c.locations[needle.Volume]
	c.mutex.Unlock()
	var cachedErr error
	if time.Now().Before(cached.expiresAt) {
		file, err := c.openAtAny(ctx, cached.servers, needle, expected)
		if err == nil {
			return file, nil
		}
		cachedErr = err
	}
	found, lookupErr := c.lookUp(ctx, masters, needle)
	switch {
	case lookupErr == nil && cachedErr != nil && slices.Equal(found.servers, cached.servers):
		return nil, cachedErr
	case lookupErr == nil:
		return c.openAtAny(ctx, found.servers, needle, expected)
	case cachedErr == nil && cached.servers != nil:
		if file, err := c.openAtAny(ctx, cached.servers, needle, expected); err == nil {
			return file, nil
		}
	}
	// A server that no longer has the volume answers 404 too, so only a master can confirm that answer.
	return nil, lookupErr
}

// openAtAny fails with errFileNotFound only if no server has sent the file and most have denied it. A replica
// may have lost its last uploads, and answers 404 for a file that it cannot read.
func (c *Client) openAtAny(ctx context.Context, servers []string, needle fileid.Needle, expected blobapi.Range) (_ *File, err error) {
	file, failures := callHedged(rotateURLs(servers, needle.Key), func(server string) (_ *File, err error) {
		file := &File{client: c, url: server + "/" + needle.String(), body: http.NoBody}
		if file.info, err = file.request(ctx, expected); err == nil && file.info.Size == 0 {
			file.Close()
			err = c.checkEmptyFileCookie(ctx, server, needle)
		}
		return file, err
	}, (*File).Close)
	if file != nil {
		return file, nil
	}
	if index := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, ErrCookieUnchecked) }); index >= 0 {
		return nil, failures[index]
	}
	failures = slices.DeleteFunc(failures, func(err error) bool { return errors.Is(err, errFileNotFound) })
	if 2*len(failures) < len(servers) {
		return nil, errFileNotFound
	}
	return nil, failures[0]
}

// request replaces the body by that of a range, or by none if the range is empty.
func (f *File) request(ctx context.Context, r blobapi.Range) (info blobapi.FileInfo, err error) {
	f.Close()
	method, header := http.MethodGet, http.Header{}
	if r.Length == 0 {
		method = http.MethodHead
	} else if r.Offset > 0 || r.Length < 1<<62 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+min(r.Length, 1<<62)-1))
	}
	response, err := f.client.send(ctx, method, f.url, header) //nolint:bodyclose // Close closes it.
	if err != nil {
		return info, rpc.Errorf(rpc.Unavailable, "read from the old cluster: %v", err)
	}
	f.body, f.window, f.offset, f.end = response.Body, nil, 0, 0
	info, start, isValid := parseResponse(response)
	switch status := response.StatusCode; {
	case status == http.StatusNotFound:
		err = errFileNotFound
	case status == http.StatusRequestedRangeNotSatisfiable && method == http.MethodGet:
		return f.request(ctx, blobapi.Range{})
	case !isValid:
		err = rpc.Errorf(rpc.Unavailable, "read from the old cluster: %s answered %d with a length of %d", f.url, status, response.ContentLength)
	case method == http.MethodGet:
		f.offset, f.end = start, start+response.ContentLength
	}
	if err != nil {
		f.Close()
	}
	return info, err
}

// parseResponse also returns the offset at which the body starts.
func parseResponse(response *http.Response) (info blobapi.FileInfo, start int64, isValid bool) {
	header := response.Header
	_, disposition, _ := mime.ParseMediaType(header.Get("Content-Disposition")) // Without one, the file has no name.
	info.Name, info.ContentType, info.Size = disposition["filename"], header.Get("Content-Type"), response.ContentLength
	if modifiedAt, err := http.ParseTime(header.Get("Last-Modified")); err == nil {
		info.ModifiedAt = modifiedAt.Unix()
	}
	tag := strings.Trim(header.Get("Etag"), `"`)
	checksum, err := strconv.ParseUint(tag, 16, 32)
	if info.Checksum = uint32(checksum); err != nil {
		info.Checksum = crc32.ChecksumIEEE([]byte(tag))
	}
	if response.StatusCode != http.StatusPartialContent {
		return info, 0, response.StatusCode == http.StatusOK && info.Size >= 0
	}
	var last int64
	_, err = fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/%d", &start, &last, &info.Size)
	return info, start, err == nil && response.ContentLength == last+1-start
}

// GetInfo describes the file. Its checksum is the old cluster's ETag, which for a compressed or chunked file is not that of the content.
func (f *File) GetInfo() blobapi.FileInfo { return f.info }

// Next is blobapi.File.Next.
func (f *File) Next(ctx context.Context, offset, length int64) ([]byte, error) {
	if offset < f.offset-int64(len(f.window)) || offset >= f.offset {
		if err := f.fillWindow(ctx, offset); err != nil {
			return nil, err
		}
	}
	content := f.window[len(f.window)-int(f.offset-offset):]
	return content[:min(int64(len(content)), length)], nil
}

func (f *File) fillWindow(ctx context.Context, offset int64) error {
	if offset != f.offset || offset >= f.end {
		info, err := f.request(ctx, blobapi.Range{Offset: offset, Length: f.info.Size - offset})
		if err != nil {
			return err
		}
		// The type of a file without one depends on the range.
		if info.Size != f.info.Size || info.Checksum != f.info.Checksum || f.offset != offset || f.end <= offset {
			return rpc.Errorf(rpc.Unavailable, "%s changed while it was read", f.url)
		}
	}
	if f.buffer == nil {
		f.buffer = make([]byte, min(BufferSize, f.info.Size))
	}
	body := f.body
	stall := time.AfterFunc(stallTimeout, func() { _ = body.Close() })
	defer stall.Stop()
	count, err := io.ReadFull(body, f.buffer[:min(int64(len(f.buffer)), f.end-offset)])
	f.window, f.offset = f.buffer[:count], offset+int64(count)
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "read %s at offset %d: %v", f.url, f.offset, err)
	}
	return nil
}

// Close ends the response.
func (f *File) Close() { _ = f.body.Close() }
