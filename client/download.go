package client

import (
	"bytes"
	"context"
	"io"
	"math"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// File is a file, or a range of one, that is being read. If its server fails, the
// read continues at another replica. The caller closes it.
type File struct {
	// FileInfo describes the whole file.
	FileInfo
	io.ReadCloser
}

// Get reads a file. ctx also bounds the reads of the returned File.
func (c *Client) Get(ctx context.Context, id string) (*File, error) {
	return c.GetRange(ctx, id, 0, -1)
}

// GetRange reads up to length bytes from offset, or to the end of the file if
// length is negative. A range beyond the end of the file is empty.
func (c *Client) GetRange(ctx context.Context, id string, offset, length int64) (*File, error) {
	parsed, err := parseID(id)
	if err == nil && offset < 0 {
		err = rpc.Errorf(rpc.InvalidArgument, "offset %d is negative", offset)
	}
	if err != nil {
		return nil, exportError("get", err)
	}
	if length < 0 || length > math.MaxInt64-offset {
		length = math.MaxInt64 - offset
	}
	stream := &rangeReader{client: c, ctx: ctx, id: parsed, offset: offset, end: offset + length}
	var file *File
	if c.config.HTTPOnly && offset == 0 && length == math.MaxInt64 {
		file, err = stream.openFile()
	} else {
		file, err = c.getInline(stream)
	}
	if err != nil {
		return nil, exportError("get "+id, err)
	}
	file.ID = id
	return file, nil
}

// getInline asks for the range in a frame, and leaves a longer one to stream.
func (c *Client) getInline(stream *rangeReader) (*File, error) {
	request := &protocol.GetRequest{
		Id: protocol.EncodeFileID(stream.id), Offset: uint64(stream.offset), Length: uint64(stream.end - stream.offset),
	}
	var response *protocol.GetResponse
	err := c.callReplicas(stream.ctx, stream.id, func(replicas []*rpc.Client) error {
		return c.getLimiter.run(stream.ctx, c.config.RetryTimeout, func() (err error) {
			response, err = protocol.Get.CallHedged(stream.ctx, &c.getHedger, replicas, request)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	file := &File{FileInfo: newFileInfo("", response.Info), ReadCloser: stream}
	stream.end = min(stream.end, file.Size)
	if int64(len(response.Content)) >= stream.end-stream.offset {
		file.ReadCloser = io.NopCloser(bytes.NewReader(response.Content))
	}
	return file, nil
}

// Stat describes a saved file.
func (c *Client) Stat(ctx context.Context, id string) (FileInfo, error) {
	file, err := c.GetRange(ctx, id, 0, 0)
	if err != nil {
		return FileInfo{}, err
	}
	return file.FileInfo, file.Close()
}

// rangeReader streams the bytes [offset, end) over HTTP. Files are immutable, so
// it can resume at any replica.
type rangeReader struct {
	client      *Client
	ctx         context.Context
	id          fileid.ID
	offset, end int64
	body        io.ReadCloser // nil between responses.
}

func (r *rangeReader) Read(buffer []byte) (count int, err error) {
	if r.offset >= r.end {
		return 0, io.EOF
	}
	if len(buffer) == 0 {
		return 0, nil
	}
	if r.body != nil {
		if count, err = r.readBody(buffer); err == nil {
			return count, nil
		}
	}
	err = r.client.callOverHTTP(r.ctx, r.id, func(replica *rpc.Client) (err error) {
		if r.body, err = r.client.openRange(r.ctx, replica, r.id, r.offset, r.end); err == nil {
			count, err = r.readBody(buffer)
		}
		return err
	})
	return count, exportError("get "+r.id.String(), err)
}

// readBody returns either bytes or an error. It closes the body when that ends or fails.
func (r *rangeReader) readBody(buffer []byte) (int, error) {
	count, err := io.ReadAtLeast(r.body, buffer[:min(int64(len(buffer)), r.end-r.offset)], 1)
	r.offset += int64(count)
	if err != nil {
		_ = r.body.Close() // The read error is the cause.
		r.body = nil
		return 0, rpc.Errorf(rpc.Unavailable, "the response ended at offset %d: %w", r.offset, err)
	}
	return count, nil
}

// openFile starts to read the whole file, and describes it from the headers.
func (r *rangeReader) openFile() (*File, error) {
	file := &File{ReadCloser: r}
	err := r.client.callOverHTTP(r.ctx, r.id, func(replica *rpc.Client) (err error) {
		file.FileInfo, r.body, err = r.client.openWhole(r.ctx, replica, r.id)
		return err
	})
	r.end = file.Size
	return file, err
}

func (r *rangeReader) Close() error {
	r.end = 0
	if r.body == nil {
		return nil
	}
	return r.body.Close()
}
