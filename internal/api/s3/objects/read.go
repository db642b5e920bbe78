package objects

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// partPageSize is the number of parts that a download looks up at once.
const partPageSize = 32

// Object is a version of an object. Its file id must not reach a client.
type Object struct {
	*schema.Object
	Path   Path
	bucket *Bucket
}

// FindExpiry returns when the bucket's lifecycle rules expire the object, in days of 24 hours. rule is nil if they do not.
func (o Object) FindExpiry() (expiry time.Time, rule *schema.LifecycleRule) {
	expiryMs, rule := names.FindExpiry(o.bucket.Config.GetLifecycleRules(), (24 * time.Hour).Milliseconds(), o.Path.Key, o.Object)
	return time.UnixMilli(expiryMs), rule
}

func (o Object) getUploadRef() *schema.UploadRef {
	return &schema.UploadRef{Id: o.UploadId, BucketId: o.bucket.Id, Name: o.Path.Key}
}

// Range is a range of bytes.
type Range struct{ Offset, Length int64 }

// GetObject returns the current version with its tags, which needs an access key.
func (s *Session) GetObject(ctx context.Context, path Path) (Object, error) {
	return s.getObject(ctx, path, permitRead)
}

func (s *Session) getObject(ctx context.Context, path Path, required permission) (object Object, err error) {
	if err := checkKey(path.Key); err != nil {
		return object, err
	}
	err = s.runInBucket(ctx, path.Bucket, required, func(bucket *Bucket) error {
		result, err := s.runQuery(ctx, &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: bucket.Id, Name: path.Key}}})
		if current := result.GetBucket(); s.IsAnonymous() && current != nil && !current.IsPublic {
			return errAnonymous
		}
		object = Object{Object: result.GetObject(), Path: path, bucket: bucket}
		return err
	})
	return object, err
}

// OpenObject reads the range that selectRange chooses from the current version. If that is replaced before
// its content is open, selectRange is called again. The caller closes body.
func (s *Session) OpenObject(ctx context.Context, path Path, selectRange func(Object) (Range, error)) (object Object, body io.ReadCloser, err error) {
	var missingVersion uint64
	body, err = retryWhileChanged(func() (body io.ReadCloser, err error) {
		if object, err = s.getObject(ctx, path, permitDownload); err != nil {
			return nil, err
		}
		if object.Version == missingVersion {
			return nil, rpc.Errorf(rpc.Unavailable, "the key exists, but %w", content.ErrFileMissing)
		}
		selected, err := selectRange(object)
		if err == nil {
			body, err = s.store.openRange(ctx, object, selected)
		}
		if errors.Is(err, content.ErrFileMissing) {
			missingVersion, err = object.Version, errVersionChanged
		}
		return body, err
	})
	return object, body, err
}

func (s *Store) openRange(ctx context.Context, object Object, selected Range) (io.ReadCloser, error) {
	if object.PartCount == 0 || selected.Length == 0 {
		return s.config.Files.OpenRange(ctx, object.FileId, selected.Offset, selected.Length)
	}
	return s.OpenParts(ctx, object.getUploadRef(), selected)
}

// queryLinkedParts runs a query for the parts of a version that the caller has been authorized to read.
func (s *Store) queryLinkedParts(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	result, err := s.queryIndex(ctx, query)
	if errors.Is(err, ErrNoSuchUpload) || errors.Is(err, errNoSuchBucket) {
		err = content.ErrFileMissing
	}
	return result, err
}

// ListObjectParts returns up to limit parts of a version, after the first skippedCount. They are numbered
// consecutively from 1, whichever numbers they were uploaded with. An object from a PUT is its own only part.
func (s *Store) ListObjectParts(ctx context.Context, object Object, skippedCount, limit uint32) ([]*schema.Part, error) {
	switch {
	case skippedCount >= max(object.PartCount, 1):
		return nil, nil
	case object.PartCount == 0:
		return []*schema.Part{{Number: 1, Content: &schema.Content{Size: object.Size, Checksum: object.Checksum}}}, nil
	}
	ref := object.getUploadRef()
	result, err := s.queryLinkedParts(ctx, newListPartsQuery(ref, skippedCount, limit))
	if err == nil && skippedCount > 0 {
		if marker := names.ListPartNumbers(result.Upload)[skippedCount-1]; marker != skippedCount {
			result, err = s.queryLinkedParts(ctx, newListPartsQuery(ref, marker, limit))
		}
	}
	for index, part := range result.GetParts() {
		part.Number = skippedCount + uint32(index) + 1
	}
	return result.GetParts(), err
}

// GetObjectPart returns one element of ListObjectParts. number is at least 1.
func (s *Store) GetObjectPart(ctx context.Context, object Object, number uint32) (*schema.Part, error) {
	parts, err := s.ListObjectParts(ctx, object, number-1, 1)
	if err != nil {
		return nil, err
	} else if len(parts) == 0 {
		return nil, s3error.InvalidPart.Errorf("partNumber is %d, but the object has %d parts", number, max(object.PartCount, 1))
	}
	return parts[0], nil
}

func newListPartsQuery(ref *schema.UploadRef, marker, limit uint32) *schema.Query {
	return &schema.Query{Kind: &schema.Query_ListParts{ListParts: &schema.ListParts{Upload: ref, PartNumberMarker: marker, Limit: limit}}}
}

// OpenParts reads a range, which is not empty, of the concatenated parts of an upload. It opens one part at a time.
func (s *Store) OpenParts(ctx context.Context, ref *schema.UploadRef, selected Range) (io.ReadCloser, error) {
	reader := &partsReader{ctx: ctx, store: s, ref: ref, unopened: selected}
	if err := reader.openNextPart(); err != nil {
		return nil, err
	}
	return reader, nil
}

type partsReader struct {
	ctx   context.Context
	store *Store
	ref   *schema.UploadRef
	// current is nil between two parts. unopened is the range after it, which starts in nextParts[0].
	current   io.ReadCloser
	unopened  Range
	nextParts []*schema.Part
}

func (r *partsReader) openNextPart() (err error) {
	if len(r.nextParts) == 0 {
		query := &schema.LocateParts{Upload: r.ref, Offset: uint64(r.unopened.Offset), Limit: partPageSize}
		result, err := r.store.queryLinkedParts(r.ctx, &schema.Query{Kind: &schema.Query_LocateParts{LocateParts: query}})
		if err != nil {
			return err
		} else if len(result.Parts) == 0 {
			return content.ErrFileMissing
		}
		r.nextParts = result.Parts
	}
	part := r.nextParts[0]
	offset := r.unopened.Offset - int64(part.Offset)
	length := min(r.unopened.Length, int64(part.Content.Size)-offset)
	if r.current, err = r.store.config.Files.OpenRange(r.ctx, part.Content.FileId, offset, length); err != nil {
		return err
	}
	r.nextParts, r.unopened = r.nextParts[1:], Range{Offset: r.unopened.Offset + length, Length: r.unopened.Length - length}
	return nil
}

func (r *partsReader) Read(buffer []byte) (int, error) {
	if r.current == nil && r.unopened.Length == 0 {
		return 0, io.EOF
	} else if r.current == nil {
		if err := r.openNextPart(); errors.Is(err, content.ErrFileMissing) {
			return 0, rpc.Errorf(rpc.Unavailable, "the part at offset %d is missing: %w", r.unopened.Offset, err)
		} else if err != nil {
			return 0, err
		}
	}
	count, err := r.current.Read(buffer)
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncation.
		err = r.Close()
	}
	return count, err
}

func (r *partsReader) Close() (err error) {
	if r.current != nil {
		err, r.current = r.current.Close(), nil
	}
	return err
}
