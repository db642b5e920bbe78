package gateway

import (
	"context"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A read copies through a buffer of largeBufferSize, or of smallBufferSize while many slow readers hold memory.
const (
	largeBufferSize = 256 << 10
	smallBufferSize = 16 << 10
)

// remoteFile adapts the client's sequential ranges to blobapi.File.
type remoteFile struct {
	server *Server
	// client has the caller's read token, and getRange is one of its methods until that token ends.
	client        *client.Client
	getRange      func(ctx context.Context, id string, offset, length int64) (*client.File, error)
	info          client.FileInfo
	reservedBytes int

	// source has the bytes [sourceOffset, sourceEnd) left, of a range that began at sourceStart.
	source                               io.ReadCloser
	sourceStart, sourceOffset, sourceEnd int64
	// window is the part of buffer that has the bytes before sourceOffset.
	window []byte
	buffer *bufferpool.Buffer // nil until the first read.
	// parts, unless nil, has the remaining ranges of OpenRanges. closeParts is set with it.
	parts      *multipart.Reader
	closeParts func()
}

// OpenFile implements blobapi.Backend.
func (s *Server) OpenFile(r *http.Request, id fileid.ID, expected blobapi.Range) (blobapi.File, error) {
	if err := s.readBuffers.Reserve(requestMemory, bufferpool.ShareRequest); err != nil {
		return nil, err
	}
	f := &remoteFile{server: s, info: client.FileInfo{ID: id.String()}, reservedBytes: requestMemory, source: http.NoBody}
	f.client = s.client.WithReadToken(httpapi.GetReadToken(r))
	if f.getRange = f.client.GetRange; r.Method == http.MethodDelete {
		f.getRange = s.client.GetRangeAsOwner
	}
	err := f.openRange(r.Context(), expected.Offset, expected.Length)
	if err == nil {
		err = f.reserveSourceMemory()
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// reserveSourceMemory counts what the client holds: a short range, or the buffers of a connection.
func (f *remoteFile) reserveSourceMemory() error {
	byteCount := f.sourceEnd - f.sourceStart
	share := bufferpool.GetDownloadShare(byteCount)
	if byteCount <= requestMemory {
		return nil
	} else if byteCount > protocol.MaxInlineSize {
		byteCount = smallBufferSize
	}
	err := f.server.readBuffers.Reserve(int(byteCount), share)
	if err == nil {
		f.reservedBytes += int(byteCount)
	}
	return err
}

// OpenRanges implements blobapi.MultiRangeFile.
func (f *remoteFile) OpenRanges(ctx context.Context, rangeHeader string) (err error) {
	f.closeSource()
	f.window, f.sourceStart, f.sourceOffset, f.sourceEnd = nil, 0, 0, 0
	f.parts, f.closeParts, err = f.client.OpenRanges(ctx, f.info.ID, f.info.ETag, rangeHeader)
	return err
}

// selectPart reports whether the next byte of parts is that at offset, and if so makes its part the source.
func (f *remoteFile) selectPart(offset int64) bool {
	if f.sourceOffset < f.sourceEnd {
		return offset == f.sourceOffset
	}
	part, err := f.parts.NextRawPart()
	if err != nil {
		return false
	}
	var first, last int64
	if _, err := fmt.Sscanf(part.Header.Get("Content-Range"), "bytes %d-%d", &first, &last); err != nil || first != offset {
		return false
	}
	f.source, f.sourceStart, f.sourceOffset, f.sourceEnd = io.NopCloser(part), first, first, last+1
	return true
}

func (f *remoteFile) closeSource() {
	_ = f.source.Close() // Closing a range does not fail.
	if f.parts != nil {
		f.closeParts()
		f.parts = nil
	}
}

func (f *remoteFile) openRange(ctx context.Context, offset, length int64) error {
	f.closeSource()
	file, err := f.getRange(ctx, f.info.ID, offset, length)
	if rpc.CodeOf(err) == rpc.Unauthenticated && f.info.ETag != "" {
		// A replica accepted the caller's token when the download started, so the gateway's own may continue it.
		f.getRange = f.server.client.GetRangeAsOwner
		file, err = f.getRange(ctx, f.info.ID, offset, length)
	}
	if err != nil {
		return err
	}
	if f.info.ETag != "" && (file.ETag != f.info.ETag || file.Size != f.info.Size) {
		_ = file.Close()
		return rpc.Errorf(rpc.Unavailable, "file %s changed while it was read", f.info.ID)
	}
	f.info, f.source, f.window = file.FileInfo, file.ReadCloser, nil
	f.sourceStart, f.sourceOffset, f.sourceEnd = offset, offset, offset+max(min(length, file.Size-offset), 0)
	return nil
}

func (f *remoteFile) GetInfo() blobapi.FileInfo { return convertInfo(&f.info) }

func (f *remoteFile) Next(ctx context.Context, offset, length int64) ([]byte, error) {
	if f.parts != nil && (!f.selectPart(offset) || f.readSource(length) != nil) {
		// The server has failed, so the remaining ranges are requested one by one.
		if err := f.openRange(ctx, offset, length); err != nil {
			return nil, err
		}
	}
	if offset < f.sourceOffset-int64(len(f.window)) || offset >= f.sourceOffset {
		if err := f.fillWindow(ctx, offset, length); err != nil {
			return nil, err
		}
	}
	content := f.window[len(f.window)-int(f.sourceOffset-offset):]
	return content[:min(int64(len(content)), length)], nil
}

func (f *remoteFile) fillWindow(ctx context.Context, offset, length int64) (err error) {
	switch {
	case offset != f.sourceOffset:
		err = f.openRange(ctx, offset, length)
	case offset == f.sourceEnd:
		// Each of several ranges arrives in short consecutive pieces. Doubling keeps the requests few.
		err = f.openRange(ctx, offset, max(length, 2*(f.sourceEnd-f.sourceStart)))
	}
	if err != nil {
		return err
	}
	if err = f.readSource(largeBufferSize); rpc.CodeOf(err) != rpc.Unauthenticated {
		return err
	}
	// The client could not resume the range at another replica with the token that opened it.
	if err := f.openRange(ctx, offset, f.sourceEnd-offset); err != nil {
		return err
	}
	return f.readSource(largeBufferSize)
}

// readSource replaces the window by up to maxLength bytes from sourceOffset.
func (f *remoteFile) readSource(maxLength int64) error {
	if f.buffer == nil {
		size := int64(smallBufferSize)
		if f.server.readBuffers.HasRoom(bufferpool.ShareOptional) {
			size = largeBufferSize
		}
		f.buffer = f.server.readBuffers.Get(int(min(size, f.info.Size)))
	}
	free := f.buffer.Bytes[:min(int64(len(f.buffer.Bytes)), f.sourceEnd-f.sourceOffset, maxLength)]
	count, err := io.ReadFull(f.source, free)
	f.window, f.sourceOffset = free[:count], f.sourceOffset+int64(count)
	return err
}

func (f *remoteFile) WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error {
	// A further request after the first bytes were sent would get 404 after a delete.
	if offset+length > f.sourceEnd {
		if err := f.openRange(ctx, offset, length); err != nil {
			return err
		}
	}
	return blobapi.CopyRange(ctx, writer, f.Next, offset, length)
}

func (f *remoteFile) Close() {
	f.closeSource()
	f.buffer.Release()
	f.server.readBuffers.Unreserve(f.reservedBytes)
}
