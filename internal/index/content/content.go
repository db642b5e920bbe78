// Package content saves and reads the files that the name index owns: S3 objects, and the parts of uploads.
//
//	file, err := store.SaveFile(ctx, body)
//	// Apply the operation that names file.ID. Unless its status is OK:
//	store.ReleaseFile(file)
//
// Only index nodes delete such files, because an operation that timed out may still name one.
package content

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// ErrFileMissing means that a file is deleted. Its name may have been overwritten since the caller resolved it.
var ErrFileMissing = errors.New("the file of the content is deleted")

// File is a saved file that this process's lease claims.
type File struct {
	// ID is in the format of package schema. It is nil for empty content.
	ID   []byte
	Size int64
}

// Store is safe for concurrent use. Share it, because it claims ids in batches.
type Store struct {
	files    *client.Client
	owner    client.IDOwner
	uploader *client.ClaimingUploader
}

// NewStore returns a store for the collection of files. owner is an *indexclient.Client.
func NewStore(files *client.Client, owner client.IDOwner) *Store {
	return &Store{files: files, owner: owner, uploader: files.NewClaimingUploader(owner)}
}

// SaveFile saves body, which is treated as by client.Upload. An error of body is wrapped in the result.
// After an error there is nothing to release.
func (s *Store) SaveFile(ctx context.Context, body io.Reader) (File, error) {
	file, err := s.SaveFileWithAttributes(ctx, body, client.Attributes{})
	if err == nil && file.Size == 0 {
		s.ReleaseFile(file)
		return File{}, nil
	}
	return file, err
}

// SaveFileWithAttributes is SaveFile for a file that FinishUpload will hand to a user. Empty content gets an id too.
func (s *Store) SaveFileWithAttributes(ctx context.Context, body io.Reader, attributes client.Attributes) (File, error) {
	info, err := s.uploader.Upload(ctx, body, attributes)
	if err != nil {
		return File{}, err
	}
	id, err := fileid.ParseAny(info.ID)
	if err != nil {
		return File{}, err
	}
	return File{ID: schema.EncodeFileID(id), Size: info.Size}, nil
}

// RunLimited calls write, which changes the index and may save a small file, unless the calls in progress are too slow for one more.
func (s *Store) RunLimited(ctx context.Context, write func() error) error {
	return s.uploader.RunLimited(ctx, write)
}

// RunLimitedDelete is RunLimited for a write that deletes keyCount keys. It has a limit of its own.
func (s *Store) RunLimitedDelete(ctx context.Context, keyCount int, write func(beginWait func() func()) error) error {
	return s.uploader.RunLimitedDelete(ctx, keyCount, write)
}

// ReleaseFile makes file garbage, unless an operation names it first.
func (s *Store) ReleaseFile(file File) {
	if id, err := schema.DecodeFileID(file.ID); err == nil { // Empty content has no id.
		s.owner.ReleaseFiles(id)
	}
}

// OpenRange reads exactly length bytes from offset. ctx also bounds the reads.
func (s *Store) OpenRange(ctx context.Context, fileID []byte, offset, length int64) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, nil
	}
	id, err := schema.DecodeFileID(fileID)
	if err != nil {
		return nil, err
	}
	file, err := s.files.GetRange(ctx, id.String(), offset, length)
	if errors.Is(err, client.ErrNotFound) {
		return nil, ErrFileMissing
	} else if err != nil {
		return nil, err
	}
	if length < 0 || length > file.Size-offset {
		return nil, errors.Join(fmt.Errorf("the range with offset %d and length %d is outside a file of %d bytes", offset, length, file.Size), file.Close())
	}
	return file.ReadCloser, nil
}
