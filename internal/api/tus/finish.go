package tus

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxCopyMemory is the most content that the Go client keeps in memory for one upload.
const maxCopyMemory = 8 << 20

// FinishUpload waits for the copy of a complete upload. That continues if the request ends, so that
// a client or a proxy with a short timeout does not restart it.
func (u *upload) FinishUpload(ctx context.Context) error {
	if u.row.Phase == schema.Upload_FINISHED {
		return nil
	}
	id := u.row.Id
	select {
	case outcome := <-u.store.copies.DoChan(string(id), func() (any, error) { return u.store.finishUpload(id) }):
		if outcome.Err == nil {
			u.row = outcome.Val.(*schema.Upload)
			u.exchange.upload = u.row
		}
		return u.exchange.recordError(outcome.Err)
	case <-ctx.Done():
		return u.exchange.recordError(convertClusterError(ctx.Err()))
	}
}

// finishUpload returns the finished row, whichever gateway has copied the content.
func (s *store) finishUpload(id []byte) (*schema.Upload, error) {
	row, err := s.readUpload(s.ctx, id)
	if err != nil || row.Phase == schema.Upload_FINISHED {
		return row, err
	}
	copyErr := s.copyUpload(row)
	if copyErr == nil {
		return row, nil
	}
	// The parts disappear when another gateway finishes the upload, or when it is terminated.
	if row, err = s.readUpload(s.ctx, id); errors.Is(err, errNoSuchUpload) || row.GetPhase() == schema.Upload_FINISHED {
		return row, err
	}
	if rpc.CodeOf(copyErr) == rpc.InvalidArgument { // No repetition succeeds until the operator changes the collection.
		return nil, rpc.Errorf(rpc.InvalidArgument, "the collection has changed since the creation of the upload: %w", copyErr)
	}
	return nil, convertClusterError(copyErr)
}

// confirmFinishedUpload precedes each later reply with the file id. It fails if the file is gone, and renews row.
func (s *store) confirmFinishedUpload(ctx context.Context, row *schema.Upload) error {
	id, err := schema.DecodeFileID(row.FinishedFileId)
	if err == nil {
		_, err = s.Client.StatAsOwner(ctx, id.String())
	}
	if errors.Is(err, client.ErrNotFound) {
		return rpc.Errorf(rpc.NotFound, "the file of the upload was deleted or has expired")
	} else if err != nil {
		return convertClusterError(err)
	}
	repetition := &schema.FinishUpload{UploadId: row.Id, FileId: row.FinishedFileId}
	result, err := s.applyOperation(ctx, &schema.Operation{Kind: &schema.Operation_FinishUpload{FinishUpload: repetition}})
	if err != nil {
		return err
	} else if result.Status != schema.Status_ALREADY_FINISHED {
		return convertStatus(result)
	}
	row.ExpireTimeMs = result.ExpireTimeMs
	return nil
}

// checkPermanence refuses a copy that has got the ttl of its collection, if the upload's assign had none.
func (s *store) checkPermanence(target *schema.ResumableTarget, file content.File) error {
	if getMetadataValue(target, permanenceKey) == "" {
		return nil
	}
	id, err := schema.DecodeFileID(file.ID)
	if err != nil {
		return err
	}
	volume, err := s.LookUpVolume(s.ctx, id.Volume)
	if ttlSeconds := volume.GetClass().GetTtlSeconds(); err == nil && (ttlSeconds != 0 || volume.Dropped) {
		return rpc.Errorf(rpc.InvalidArgument, "collection %q has the ttl %s, but the assign had none", target.Collection, collection.FormatTTL(ttlSeconds))
	}
	return err
}

// copyUpload saves the parts as one claimed file, and records that in the index and in row.
func (s *store) copyUpload(row *schema.Upload) error {
	// The store is used once, so it prefetches no ids, whose claims would outlast it.
	files := content.NewStore(s.selectClass(row.Resumable), s.Index)
	file, err := s.saveCopy(files, row)
	if err != nil {
		return err
	}
	if err := s.checkPermanence(row.Resumable, file); err != nil {
		files.ReleaseFile(file)
		return err
	}
	finish := &schema.FinishUpload{UploadId: row.Id, FileId: file.ID}
	result, err := s.applyOperation(s.ctx, &schema.Operation{Kind: &schema.Operation_FinishUpload{FinishUpload: finish}})
	if err == nil {
		err = convertStatus(result)
	}
	if err != nil {
		files.ReleaseFile(file)
		return err
	}
	s.finishedCount.Inc()
	row.Phase, row.FinishedFileId, row.ExpireTimeMs = schema.Upload_FINISHED, result.FinishedFileId, result.ExpireTimeMs
	return nil
}

func (s *store) saveCopy(files *content.Store, row *schema.Upload) (_ content.File, err error) {
	source := sizedReader{ReadCloser: http.NoBody, size: int64(row.Resumable.Length)}
	memorySize := int(min(source.size, maxCopyMemory) + min(2*source.size, bufferpool.MaxCopySize))
	if err := s.Buffers.Reserve(memorySize, bufferpool.ShareStream); err != nil {
		return content.File{}, err
	}
	defer s.Buffers.Unreserve(memorySize)
	if source.size > 0 {
		if source.ReadCloser, err = s.parts.OpenParts(s.ctx, &schema.UploadRef{Id: row.Id}, objects.Range{Length: source.size}); err != nil {
			return content.File{}, err
		}
	}
	defer source.Close()
	return files.SaveFileWithAttributes(s.ctx, source, client.Attributes{
		Name: getMetadataValue(row.Resumable, fileNameKey), ContentType: string(row.Resumable.GetMetadata().GetContentType()),
	})
}

// sizedReader has the optional methods that client.Client.Upload describes.
type sizedReader struct {
	io.ReadCloser
	size int64
}

func (r sizedReader) ContentLength() int64 { return r.size }
func (r sizedReader) HasReadTimeout() bool { return true }
