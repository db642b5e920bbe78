package gateway

import (
	"context"
	"io"
	"net/http"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/blobapi"
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// A read copies through a buffer of largeBufferSize, or of smallBufferSize while many slow readers hold memory.
const (
	largeBufferSize = 256 << 10
	smallBufferSize = 16 << 10
)

// remoteFile adapts the client's sequential ranges to blobapi.File.
type remoteFile struct {
	server        *Server
	info          client.FileInfo
	reservedBytes int

	// source has the bytes [sourceOffset, sourceEnd) left, of a range that began at sourceStart.
	source                               io.ReadCloser
	sourceStart, sourceOffset, sourceEnd int64
	// window is the part of buffer that has the bytes before sourceOffset.
	window []byte
	buffer *bufferpool.Buffer // nil until the first read.
}

// OpenFile implements blobapi.Backend.
func (s *Server) OpenFile(ctx context.Context, id fileid.ID, expected blobapi.Range) (blobapi.File, error) {
	if err := s.readBuffers.Reserve(requestMemory, bufferpool.ShareRequest); err != nil {
		return nil, err
	}
	f := &remoteFile{server: s, info: client.FileInfo{ID: id.String()}, reservedBytes: requestMemory, source: http.NoBody}
	err := f.openRange(ctx, expected.Offset, expected.Length)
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
	if byteCount <= requestMemory {
		return nil
	} else if byteCount > protocol.MaxInlineSize {
		byteCount = smallBufferSize
	}
	err := f.server.readBuffers.Reserve(int(byteCount), bufferpool.ShareStream)
	if err == nil {
		f.reservedBytes += int(byteCount)
	}
	return err
}

func (f *remoteFile) openRange(ctx context.Context, offset, length int64) error {
	_ = f.source.Close() // Closing a range does not fail.
	file, err := f.server.client.GetRange(ctx, f.info.ID, offset, length)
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
	if f.buffer == nil {
		size := int64(smallBufferSize)
		if f.server.readBuffers.HasRoom(bufferpool.ShareOptional) {
			size = largeBufferSize
		}
		f.buffer = f.server.readBuffers.Get(int(min(size, f.info.Size)))
	}
	free := f.buffer.Bytes[:min(int64(len(f.buffer.Bytes)), f.sourceEnd-offset)]
	count, err := io.ReadFull(f.source, free)
	f.window, f.sourceOffset = free[:count], offset+int64(count)
	return err
}

func (f *remoteFile) WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error {
	return blobapi.CopyRange(ctx, writer, f.Next, offset, length)
}

func (f *remoteFile) Close() {
	_ = f.source.Close() // Closing a range does not fail.
	f.buffer.Release()
	f.server.readBuffers.Unreserve(f.reservedBytes)
}
