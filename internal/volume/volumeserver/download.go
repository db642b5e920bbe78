package volumeserver

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// A download always has a buffer of minDownloadBuffer bytes. While memory is plentiful, it
// reserves extraDownloadBuffer more, which saves system calls.
const (
	minDownloadBuffer   = 32 << 10
	extraDownloadBuffer = storage.MaxReadLength + tlsbatch.Size - minDownloadBuffer
)

// download is an open file and the memory that is reserved for reading it.
type download struct {
	*read.File
	buffers        *bufferpool.Budget
	reservedBytes  int
	hasExtraBuffer bool
	cacheControl   string
}

// OpenFile implements blobapi.Backend.
func (s *Server) OpenFile(r *http.Request, id fileid.ID, expected blobapi.Range) (blobapi.File, error) {
	access, err := s.getHTTPAccess(r)
	if err != nil {
		return nil, err
	}
	file, err := s.reserveDownload(func() (*read.File, string, error) { return s.openFile(r.Context(), id, access) })
	if errors.Is(err, replica.ErrReserved) {
		return s.openImported(r.Context(), id, access, expected)
	}
	return file, err
}

// reserveDownload reserves memory, and then calls open.
func (s *Server) reserveDownload(open func() (_ *read.File, cacheControl string, _ error)) (blobapi.File, error) {
	if err := s.readBuffers.Reserve(readMemory, bufferpool.ShareRequest); err != nil {
		return nil, err
	}
	file, cacheControl, err := open()
	if err != nil {
		s.readBuffers.Unreserve(readMemory)
		return nil, err
	}
	d := &download{File: file, buffers: s.readBuffers, reservedBytes: readMemory, cacheControl: cacheControl}
	if file.Info.Size > readMemory {
		share := bufferpool.ShareStream
		if file.Info.Size <= storage.MaxReadLength {
			share = bufferpool.ShareRequest // A socket takes most of it at once, however slow its client is.
		}
		if err := s.readBuffers.Reserve(minDownloadBuffer, share); err != nil {
			d.Close()
			return nil, err
		}
		d.reservedBytes += minDownloadBuffer
	}
	return d, nil
}

func (d *download) GetInfo() blobapi.FileInfo {
	info := convertInfo(&d.Info)
	info.CacheControl = d.cacheControl
	return info
}

func (d *download) WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error {
	for end := offset + length; offset < end; {
		d.resizeBuffer(end-offset > minDownloadBuffer && d.buffers.HasRoom(bufferpool.ShareOptional))
		count, err := d.WritePrefix(ctx, writer, offset, end-offset)
		if err != nil {
			return err
		}
		offset += int64(count)
	}
	return nil
}

func (d *download) resizeBuffer(isLarge bool) {
	if d.hasExtraBuffer && !isLarge {
		d.buffers.Unreserve(extraDownloadBuffer)
	}
	d.hasExtraBuffer = isLarge && (d.hasExtraBuffer || d.buffers.Reserve(extraDownloadBuffer, bufferpool.ShareOptional) == nil)
	d.BufferSize = minDownloadBuffer
	if d.hasExtraBuffer {
		d.BufferSize = 0
	}
}

func (d *download) Close() {
	d.File.Close()
	d.resizeBuffer(false)
	d.buffers.Unreserve(d.reservedBytes)
}
