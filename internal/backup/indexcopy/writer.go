package indexcopy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"io"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

var ifAbsent = &schema.Condition{IfNoneMatch: "*"}

// conditionFailures are the statuses of a write whose name a client has changed meanwhile.
var conditionFailures = []schema.Status{schema.Status_PRECONDITION_FAILED, schema.Status_VERSION_CHANGED, schema.Status_NO_SUCH_OBJECT}

// ObjectWriter saves objects of a backup in a running index, with new files. It is safe for concurrent use.
type ObjectWriter struct {
	index    *Index
	files    *content.Store
	openFile FileOpener
	isLive   FileChecker
}

// FileOpener returns the content of a file of the backup. After a success, the caller calls release.
type FileOpener func(context.Context, fileid.ID) (_ io.Reader, release func(), _ error)

// FileChecker reports whether the running cluster has a file of the backup.
type FileChecker func(context.Context, fileid.ID) (isLive bool, _ error)

// NewObjectWriter returns a writer that gets the content of the objects' files from openFile.
func (i *Index) NewObjectWriter(openFile FileOpener, isLive FileChecker) *ObjectWriter {
	return &ObjectWriter{i, content.NewStore(i.cluster.WithCollection(protocol.ObjectCollection), i), openFile, isLive}
}

// EnsureBucket returns the id of the bucket with the name of saved. A deleted one is created again, private and without a configuration.
func (w *ObjectWriter) EnsureBucket(ctx context.Context, saved *schema.Bucket) (uint64, error) {
	operation := &schema.Operation{Kind: &schema.Operation_CreateBucket{CreateBucket: &schema.CreateBucket{Name: saved.Name, Region: saved.Region}}}
	result, err := w.index.apply(ctx, operation, schema.Status_ALREADY_EXISTS)
	return result.GetId(), err
}

// WriteObject saves object in a bucket, unless that has its name. The copy has the same ETag, checksum, metadata and tags.
// If the name has the files of object, and the cluster has lost one, the copy replaces it, with the current metadata and tags.
func (w *ObjectWriter) WriteObject(ctx context.Context, bucketID uint64, object *names.StoredObject) (isWritten bool, _ error) {
	query := &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: bucketID, Name: object.Name}}}
	existing, err := w.index.query(ctx, query, schema.Status_NO_SUCH_OBJECT)
	if err != nil {
		return false, err
	}
	condition := ifAbsent
	if current := existing.Object; existing.Status == schema.Status_OK {
		if isDamaged, err := w.isDamagedCopy(ctx, current, object); err != nil || !isDamaged {
			return false, err
		}
		updated := *object
		updated.Object = current
		object, condition = &updated, &schema.Condition{Version: current.Version}
	}
	if object.Upload != nil {
		return w.writeParts(ctx, bucketID, object, condition)
	}
	saved := &schema.Content{FileId: object.FileId, Size: object.Size, Md5: object.Md5, Checksum: object.Checksum}
	return w.copyContent(ctx, saved, func(copied *schema.Content) *schema.Operation {
		return &schema.Operation{Kind: &schema.Operation_PutObject{PutObject: &schema.PutObject{
			BucketId: bucketID, Name: object.Name, Condition: condition, Content: copied, Metadata: object.Metadata, Tags: object.Tags,
		}}}
	})
}

// isDamagedCopy reports whether current names the files of saved, and one of them is not live.
func (w *ObjectWriter) isDamagedCopy(ctx context.Context, current *schema.Object, saved *names.StoredObject) (bool, error) {
	if !bytes.Equal(current.FileId, saved.FileId) || !bytes.Equal(current.UploadId, saved.UploadId) {
		return false, nil
	}
	for _, encoded := range saved.ListFileIDs() {
		id, err := schema.DecodeFileID(encoded)
		if err != nil {
			return false, err
		}
		if isLive, err := w.isLive(ctx, id); err != nil || !isLive {
			return err == nil, err
		}
	}
	return false, nil
}

// copyContent saves a new file, and applies the operation that names it. It reports whether the condition of that has held.
func (w *ObjectWriter) copyContent(ctx context.Context, saved *schema.Content, newOperation func(copied *schema.Content) *schema.Operation) (bool, error) {
	var file content.File
	if len(saved.GetFileId()) > 0 {
		id, err := schema.DecodeFileID(saved.FileId)
		if err != nil {
			return false, err
		}
		body, release, err := w.openFile(ctx, id)
		if err != nil {
			return false, err
		}
		defer release()
		if file, err = w.files.SaveFile(ctx, body); err != nil {
			return false, err
		}
	}
	copied := &schema.Content{FileId: file.ID, Size: saved.GetSize(), Md5: saved.GetMd5(), Checksum: saved.GetChecksum()}
	result, err := w.index.apply(ctx, newOperation(copied), conditionFailures...)
	if err != nil || result.Status != schema.Status_OK {
		w.files.ReleaseFile(file)
		return false, err
	}
	return true, nil
}

func (w *ObjectWriter) writeParts(ctx context.Context, bucketID uint64, object *names.StoredObject, condition *schema.Condition) (isWritten bool, _ error) {
	creation := &schema.CreateUpload{Nonce: make([]byte, schema.UploadNonceSize), Multipart: &schema.MultipartTarget{
		BucketId: bucketID, Name: object.Name, Metadata: object.Metadata, Tags: object.Tags, Checksum: object.Upload.Multipart.GetChecksum(),
	}}
	rand.Read(creation.Nonce)
	result, err := w.index.apply(ctx, &schema.Operation{Kind: &schema.Operation_CreateUpload{CreateUpload: creation}})
	if err != nil {
		return false, err
	}
	upload := &schema.UploadRef{Id: result.UploadId, BucketId: bucketID, Name: object.Name}
	defer func() {
		if !isWritten { // If this fails too, the upload is listed until someone aborts it.
			_, _ = w.index.applyWithin(context.WithoutCancel(ctx), abandonTimeout, &schema.Operation{Kind: &schema.Operation_AbortUpload{AbortUpload: &schema.AbortUpload{Upload: upload}}})
		}
	}()
	completion := &schema.CompleteUpload{Upload: upload, Condition: condition, Checksum: object.Checksum, ContentMd5: object.ContentMd5}
	for _, part := range object.Parts {
		_, err := w.copyContent(ctx, part.Content, func(copied *schema.Content) *schema.Operation {
			return &schema.Operation{Kind: &schema.Operation_PutPart{PutPart: &schema.PutPart{Upload: upload, Number: part.Number, Content: copied}}}
		})
		if err != nil {
			return false, err
		}
		completion.Parts = append(completion.Parts, &schema.ListedPart{Number: part.Number, Md5: part.Content.GetMd5()})
	}
	result, err = w.index.apply(ctx, &schema.Operation{Kind: &schema.Operation_CompleteUpload{CompleteUpload: completion}}, conditionFailures...)
	return err == nil && result.Status == schema.Status_OK, err
}

// ReadBucketConfig returns nil if the index has no bucket with name.
func (i *Index) ReadBucketConfig(ctx context.Context, name string) (*schema.BucketConfig, error) {
	result, err := i.query(ctx, &schema.Query{Kind: &schema.Query_GetBucket{GetBucket: &schema.GetBucket{Name: name}}}, schema.Status_NO_SUCH_BUCKET)
	if err != nil || result.Status != schema.Status_OK {
		return nil, err
	}
	return cmp.Or(result.BucketConfig, new(schema.BucketConfig)), nil
}
