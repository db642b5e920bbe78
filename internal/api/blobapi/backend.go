// Package blobapi implements the requests to /FID that docs/http-api.md describes: parsing, replies,
// ranges and headers. A volume server and a gateway differ only in their Backend.
package blobapi

import (
	"context"
	"io"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// Backend stores the files of a Handler. Its errors have an rpc.Code.
type Backend interface {
	// SaveFile authorizes and admits the upload, and only then opens and saves its content.
	SaveFile(ctx context.Context, upload *Upload) (FileInfo, error)
	// OpenFile authorizes a read, and opens a saved file. expected is what the request will probably read, and may exceed the file.
	// A DELETE has passed AuthorizeDelete, and gets no content.
	OpenFile(r *http.Request, id fileid.ID, expected Range) (File, error)
	// AuthorizeDelete returns the context for OpenFile and DeleteFile, if the request may delete the file.
	AuthorizeDelete(r *http.Request, id fileid.ID) (context.Context, error)
	// DeleteFile returns the size of the file, or 0 if no copy is left.
	DeleteFile(ctx context.Context, id fileid.ID) (size int64, err error)
}

// Range is the bytes [Offset, Offset+Length) of a file.
type Range struct {
	Offset, Length int64
}

// FileInfo describes a saved file.
type FileInfo struct {
	// ID is the separately signed id, which gives access to no other file. Only SaveFile sets it.
	ID fileid.ID
	Attributes
	Size int64
	// Checksum is the CRC-32C of the content.
	Checksum uint32
	// CacheControl, unless empty, replaces Handler.CacheControl.
	CacheControl string
}

// File is open for reading. It is not used concurrently, and ranges are inside the file.
type File interface {
	GetInfo() FileInfo
	// Next returns a non-empty prefix of a non-empty range. The bytes are valid until the next call.
	Next(ctx context.Context, offset, length int64) ([]byte, error)
	WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error
	Close()
}

// MultiRangeFile is a File that must learn of a request for several ranges before the first is read.
type MultiRangeFile interface {
	OpenRanges(ctx context.Context, rangeHeader string) error
}
