// Package clusterfiles gives the name index the files of its reserved collections.
package clusterfiles

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/archive"
)

const maxConcurrentStats = 32

// visitCollection calls visit with each live file. isComplete is false if absent disks may have more, which can be so forever.
func visitCollection(ctx context.Context, cluster *client.Client, collection string, visit func(fileid.ID)) (isComplete bool, _ error) {
	return visitListing(ctx, cluster, &protocol.ListFilesRequest{Collection: &collection}, visit)
}

func visitListing(ctx context.Context, cluster *client.Client, request *protocol.ListFilesRequest, visit func(fileid.ID)) (isComplete bool, _ error) {
	for isComplete = true; ; {
		var page *protocol.ListFilesResponse
		err := cluster.RetryCall(ctx, func() (err error) {
			page, err = protocol.ListFiles.CallAny(ctx, cluster.MetadataNodes(), request)
			return err
		})
		if err != nil {
			return false, err
		}
		isComplete = isComplete && !page.MayLackVolumes && len(page.UncertainVolumes) == 0
		for _, files := range page.Volumes {
			for index, key := range files.Keys {
				visit(fileid.ID{Volume: files.Volume, BaseKey: key, BatchCount: 1, MAC: files.Macs[index]})
			}
		}
		if request.Start = page.NextStart; page.NextStart == 0 {
			return isComplete, nil
		}
	}
}

// Content implements indexnode.Files.
type Content struct{ Cluster *client.Client }

// VisitFiles calls visit with each live file of an object or a part.
func (c Content) VisitFiles(ctx context.Context, visit func(fileid.ID)) (isComplete bool, _ error) {
	hasAllObjects, err := visitCollection(ctx, c.Cluster, protocol.ObjectCollection, visit)
	if err != nil {
		return false, err
	}
	hasAllUploads, err := visitCollection(ctx, c.Cluster, protocol.UploadCollection, visit)
	return hasAllObjects && hasAllUploads, err
}

// DeleteFile tries each collection, since a row has only the id. The copy that finishes a resumable upload is in a user's collection.
func (c Content) DeleteFile(ctx context.Context, id fileid.ID) (err error) {
	for _, collection := range []string{protocol.ObjectCollection, protocol.UploadCollection, ""} {
		if err = c.Cluster.WithCollection(collection).Delete(ctx, id.String()); !errors.Is(err, client.ErrUnauthorized) {
			break
		}
	}
	if errors.Is(err, client.ErrNotFound) { // Its volume is unknown, and a declaration of loss has made that final.
		return nil
	}
	return err
}

// archiveStorage implements archive.Storage.
type archiveStorage struct {
	files *client.Client
	// lastListing saves a listing the calls for the files that it knows, which are immutable.
	lastListing atomic.Pointer[map[fileid.ID]archive.File]
}

// IsArchiveComplete reports whether no absent disk can have further files of the archive.
func IsArchiveComplete(ctx context.Context, cluster *client.Client) (bool, error) {
	return visitCollection(ctx, cluster, protocol.IndexCollection, func(fileid.ID) {})
}

// NewArchiveStorage returns the storage of the index's archive.
func NewArchiveStorage(cluster *client.Client) archive.Storage {
	s := &archiveStorage{files: cluster.WithCollection(protocol.IndexCollection)}
	s.lastListing.Store(new(map[fileid.ID]archive.File))
	return s
}

func (s *archiveStorage) ListFiles(ctx context.Context) (files []archive.File, err error) {
	if _, err := visitCollection(ctx, s.files, protocol.IndexCollection, func(id fileid.ID) { files = append(files, archive.File{ID: id}) }); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStats)
	for index := range files {
		if known, isKnown := (*s.lastListing.Load())[files[index].ID]; isKnown {
			files[index] = known
			continue
		}
		group.Go(func() error {
			file := &files[index]
			info, err := s.files.Stat(ctx, file.ID.String())
			if errors.Is(err, client.ErrNotFound) {
				return nil // It was deleted after the listing.
			}
			file.Name, file.Size, file.ModifyTime = info.Name, info.Size, info.ModifiedAt
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(file archive.File) bool { return file.Name == "" })
	listing := make(map[fileid.ID]archive.File, len(files))
	for _, file := range files {
		listing[file.ID] = file
	}
	s.lastListing.Store(&listing)
	return files, nil
}

func (s *archiveStorage) SaveFile(ctx context.Context, name string, content []byte) error {
	_, err := s.files.Upload(ctx, bytes.NewReader(content), client.Attributes{Name: name})
	return err
}

func (s *archiveStorage) ReadFile(ctx context.Context, id fileid.ID) ([]byte, error) {
	file, err := s.files.Get(ctx, id.String())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, file.Size)
	_, err = io.ReadFull(file, content)
	return content, err
}

func (s *archiveStorage) DeleteFile(ctx context.Context, id fileid.ID) error {
	return s.files.Delete(ctx, id.String())
}
