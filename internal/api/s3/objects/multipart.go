package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"

	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/payload"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// UploadPath names a multipart upload.
type UploadPath struct {
	Path
	ID []byte
}

func (u UploadPath) checkFormat() error {
	if len(u.ID) != schema.UploadIDSize {
		return ErrNoSuchUpload
	}
	return checkKey(u.Key)
}

func (u UploadPath) newRef(bucketID uint64) *schema.UploadRef {
	return &schema.UploadRef{Id: u.ID, BucketId: bucketID, Name: u.Key}
}

// CreateUpload returns the id of a new upload. write.Condition must hold now and at the completion. sum is nil, or has no value.
func (s *Session) CreateUpload(ctx context.Context, write Write, sum *schema.Checksum) ([]byte, error) {
	if err := checkKey(write.Key); err != nil {
		return nil, err
	}
	if write.Condition != nil {
		if isSupported, err := s.hasClusterVersion(ctx, write.Bucket, version.Cluster5); err != nil {
			return nil, err
		} else if !isSupported {
			return nil, s3error.ServiceUnavailable.Errorf(`a condition on CreateMultipartUpload needs cluster version %d, `+
				`which follows "smalti admin finalize"; until then, send it with the completion`, version.Cluster5)
		}
	}
	nonce := make([]byte, schema.UploadNonceSize)
	rand.Read(nonce)
	result, _, err := s.updateBucket(ctx, write.Bucket, func(bucketID uint64) *schema.Operation {
		target := &schema.MultipartTarget{BucketId: bucketID, Name: write.Key, Metadata: write.Metadata, Tags: write.Tags, Checksum: sum}
		target.IfMatch, target.IfNoneMatch = write.Condition.GetIfMatch(), write.Condition.GetIfNoneMatch()
		return &schema.Operation{Kind: &schema.Operation_CreateUpload{CreateUpload: &schema.CreateUpload{Nonce: nonce, Multipart: target}}}
	})
	return result.GetUploadId(), err
}

// ListParts returns the result of a schema.ListParts for an open upload.
func (s *Session) ListParts(ctx context.Context, upload UploadPath, marker, limit uint32) (*schema.QueryResult, error) {
	result, err := s.queryParts(ctx, upload, permitRead, marker, limit)
	if err == nil && result.Upload.Phase != schema.Upload_OPEN {
		return nil, ErrNoSuchUpload
	}
	return result, err
}

func (s *Session) queryParts(ctx context.Context, upload UploadPath, required permission, marker, limit uint32) (*schema.QueryResult, error) {
	if err := upload.checkFormat(); err != nil {
		return nil, err
	}
	return s.queryBucket(ctx, upload.Bucket, required, func(bucketID uint64) *schema.Query {
		return newListPartsQuery(upload.newRef(bucketID), marker, limit)
	})
}

// PutPart adds or replaces a part. It computes the upload's checksum even if body declares none.
func (s *Session) PutPart(ctx context.Context, upload UploadPath, number uint32, body *payload.Reader) (part *schema.Part, err error) {
	state, err := s.queryParts(ctx, upload, permitWrite, 0, 0)
	if err != nil {
		return nil, err
	}
	if err := body.RequireChecksum(state.Upload.Multipart.Checksum.GetAlgorithm()); err != nil {
		return nil, err
	}
	err = s.store.saveContent(ctx, body, func(saved *schema.Content) error {
		result, _, err := s.updateBucket(ctx, upload.Bucket, func(bucketID uint64) *schema.Operation {
			return &schema.Operation{Kind: &schema.Operation_PutPart{PutPart: &schema.PutPart{Upload: upload.newRef(bucketID), Number: number, Content: saved}}}
		})
		part = &schema.Part{Number: number, ModifyTimeMs: result.TimeMs, Content: saved}
		return err
	})
	return part, err
}

// AbortUpload discards an open upload.
func (s *Session) AbortUpload(ctx context.Context, upload UploadPath) error {
	if err := upload.checkFormat(); err != nil {
		return err
	}
	_, _, err := s.updateAuditedBucket(ctx, audit.Event{Action: "AbortUpload", Bucket: upload.Bucket, Key: upload.Key}, func(bucketID uint64) *schema.Operation {
		return &schema.Operation{Kind: &schema.Operation_AbortUpload{AbortUpload: &schema.AbortUpload{Upload: upload.newRef(bucketID)}}}
	})
	return err
}

// Completion has the arguments of CompleteUpload. Only Upload and Parts are required.
type Completion struct {
	Upload UploadPath
	// Parts is in ascending order of Number.
	Parts     []ListedPart
	Condition *schema.Condition
	// These describe the whole object.
	Checksum     checksum.Declared
	ChecksumType string
	Size         *uint64
}

// ListedPart is a part as its uploader describes it.
type ListedPart struct {
	Number   uint32
	MD5      []byte
	Checksum checksum.Declared
}

// CompleteUpload makes the listed parts an object. A repetition returns the same result, and writes nothing.
func (s *Session) CompleteUpload(ctx context.Context, c Completion) (Object, error) {
	return retryWhileChanged(func() (Object, error) {
		target, parts, err := s.readAllParts(ctx, c.Upload)
		if err != nil {
			return Object{}, err
		}
		contents, maxVersion, err := c.matchParts(parts)
		if err != nil {
			return Object{}, err
		}
		sum, err := c.computeChecksum(target.Checksum, contents)
		if err != nil {
			return Object{}, err
		}
		result, bucket, err := s.updateBucket(ctx, c.Upload.Bucket, func(bucketID uint64) *schema.Operation {
			kind := &schema.CompleteUpload{Upload: c.Upload.newRef(bucketID), Condition: c.Condition, Checksum: sum, MaxPartVersion: maxVersion}
			for _, listed := range c.Parts {
				kind.Parts = append(kind.Parts, &schema.ListedPart{Number: listed.Number, Md5: listed.MD5})
			}
			return &schema.Operation{Kind: &schema.Operation_CompleteUpload{CompleteUpload: kind}}
		})
		if err != nil {
			return Object{}, err
		}
		result.Object.Tags = target.Tags
		return Object{Object: result.Object, Path: c.Upload.Path, bucket: bucket}, nil
	})
}

func (s *Session) readAllParts(ctx context.Context, upload UploadPath) (*schema.MultipartTarget, map[uint32]*schema.Part, error) {
	parts := make(map[uint32]*schema.Part)
	for marker := uint32(0); ; {
		page, err := s.queryParts(ctx, upload, permitWrite, marker, schema.MaxItemCount)
		if err != nil {
			return nil, nil, err
		}
		for _, part := range page.Parts {
			parts[part.Number], marker = part, part.Number
		}
		if !page.IsTruncated {
			return page.Upload.Multipart, parts, nil
		}
	}
}

// matchParts returns the content and the highest version of the listed parts.
func (c *Completion) matchParts(parts map[uint32]*schema.Part) (contents []*schema.Content, maxVersion uint64, err error) {
	var size uint64
	for _, listed := range c.Parts {
		part := parts[listed.Number]
		if part == nil || !bytes.Equal(part.Content.Md5, listed.MD5) {
			return nil, 0, convertStatus(schema.Status_INVALID_PART, listed.Number)
		}
		if listed.Checksum.Verify(part.Content.Checksum, 0) != nil {
			return nil, 0, s3error.InvalidPart.Errorf("part %d was not uploaded with the %s checksum %.100q", listed.Number, listed.Checksum.Algorithm, listed.Checksum.Value)
		}
		contents, maxVersion, size = append(contents, part.Content), max(maxVersion, part.Version), size+part.Content.Size
	}
	if c.Size != nil && *c.Size != size {
		return nil, 0, s3error.InvalidRequest.Errorf("x-amz-mp-object-size is %d, but the parts have %d bytes", *c.Size, size)
	}
	return contents, maxVersion, nil
}

// computeChecksum returns the object's checksum, or nil if neither the creation nor the completion names an algorithm.
func (c *Completion) computeChecksum(created *schema.Checksum, contents []*schema.Content) (*schema.Checksum, error) {
	algorithm := cmp.Or(created.GetAlgorithm(), c.Checksum.Algorithm)
	if algorithm == schema.Checksum_NONE {
		return nil, nil
	}
	for index, content := range contents {
		if content.Checksum.GetAlgorithm() != algorithm {
			return nil, s3error.InvalidRequest.Errorf("part %d has no %s checksum: name the algorithm when creating the upload", c.Parts[index].Number, algorithm)
		}
	}
	isComposite := created.GetIsComposite() || created == nil && (!checksum.IsCRC(algorithm) || c.ChecksumType == checksum.TypeComposite)
	sum := checksum.CombineParts(algorithm, isComposite, contents)
	if actual := checksum.FormatType(sum); c.ChecksumType != "" && c.ChecksumType != actual {
		return nil, s3error.BadDigest.Errorf("x-amz-checksum-type is %q, but the upload has the type %s", c.ChecksumType, actual)
	}
	return sum, c.Checksum.Verify(sum, uint32(len(contents)))
}
