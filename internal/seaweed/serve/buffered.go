package serve

import (
	"context"
	"io"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

// source is a file without a memory reservation.
type source interface {
	GetInfo() blobapi.FileInfo
	Next(ctx context.Context, offset, length int64) ([]byte, error)
	Close()
}

// bufferedFile is a source as a blobapi.File, with the memory that is reserved for it.
type bufferedFile struct {
	source
	buffers       *bufferpool.Budget
	reservedBytes int
}

func openBuffered(buffers *bufferpool.Budget, byteCount int, share bufferpool.Share, open func() (source, error)) (blobapi.File, error) {
	if err := buffers.Reserve(byteCount, share); err != nil {
		return nil, err
	}
	opened, err := open()
	if err != nil {
		buffers.Unreserve(byteCount)
		return nil, err
	}
	return &bufferedFile{opened, buffers, byteCount}, nil
}

func (f *bufferedFile) WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error {
	return blobapi.CopyRange(ctx, writer, f.Next, offset, length)
}

func (f *bufferedFile) Close() {
	f.source.Close()
	f.buffers.Unreserve(f.reservedBytes)
}
