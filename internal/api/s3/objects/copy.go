package objects

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/payload"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// Copy has the arguments of CopyObject.
type Copy struct {
	Source Path
	// CheckSource evaluates the conditions on the source. It may be nil.
	CheckSource func(Object) error
	// Target gets the source's metadata if it has none, and the source's tags unless ReplacesTags.
	Target       Write
	ReplacesTags bool
	// Algorithm replaces that of the source's checksum, unless it is NONE.
	Algorithm schema.Checksum_Algorithm
}

// keepsContent reports whether the copy only changes the row of source, which works for any size and on full disks.
// A requested checksum covers the whole content, which that of a multipart object may not.
func (c *Copy) keepsContent(source Object) bool {
	hasRequestedChecksum := source.PartCount == 0 && c.Algorithm == source.Checksum.GetAlgorithm()
	return c.Source == c.Target.Path && (c.Algorithm == schema.Checksum_NONE || hasRequestedChecksum)
}

// needsContentMD5 reports whether a copy of source onto itself must read it, because the ETag of every copy is an MD5.
// Amazon S3 refuses to copy a larger object.
func needsContentMD5(source Object) bool {
	return source.PartCount > 0 && len(source.ContentMd5) == 0 && source.Size <= payload.MaxSize
}

// CopyObject copies the bytes, since objects share no file. A copy onto itself never undoes a concurrent write.
func (s *Session) CopyObject(ctx context.Context, c Copy) (Object, error) {
	if err := s.CheckWritePermission(ctx, c.Target.Bucket); err != nil {
		return Object{}, err
	}
	return retryWhileChanged(func() (Object, error) {
		var computesMD5 bool
		source, body, err := s.OpenObject(ctx, c.Source, func(source Object) (selected Range, err error) {
			if c.CheckSource != nil {
				err = c.CheckSource(source)
			}
			if computesMD5 = err == nil && c.keepsContent(source) && needsContentMD5(source); computesMD5 {
				computesMD5, err = s.hasClusterVersion(ctx, c.Target.Bucket, version.Cluster5)
			}
			if computesMD5 || !c.keepsContent(source) {
				selected.Length = int64(source.Size)
			}
			return selected, err
		})
		if err != nil {
			return Object{}, err
		}
		defer body.Close()
		if computesMD5 {
			hash := md5.New()
			if _, err := io.CopyN(hash, body, int64(source.Size)); err != nil {
				return Object{}, err
			}
			source.ContentMd5 = hash.Sum(nil)
		}
		if c.keepsContent(source) {
			return s.replaceMetadata(ctx, source, c.newWrite(source))
		}
		return s.putCopy(ctx, source, body, c.newWrite(source), cmp.Or(c.Algorithm, source.Checksum.GetAlgorithm()))
	})
}

func (c *Copy) newWrite(source Object) Write {
	write := c.Target
	write.Metadata = cmp.Or(write.Metadata, source.Metadata, &schema.Metadata{})
	if !c.ReplacesTags {
		write.Tags = source.Tags
	}
	if c.Source == write.Path {
		write.Condition = cmp.Or(proto.CloneOf(write.Condition), &schema.Condition{})
		write.Condition.Version = source.Version
	}
	return write
}

func (s *Session) replaceMetadata(ctx context.Context, object Object, write Write) (Object, error) {
	result, _, err := s.updateBucket(ctx, write.Bucket, func(bucketID uint64) *schema.Operation {
		return &schema.Operation{Kind: &schema.Operation_UpdateObject{UpdateObject: &schema.UpdateObject{
			BucketId: bucketID, Name: write.Key, Condition: write.Condition, Metadata: write.Metadata, ReplacesTags: true, Tags: write.Tags,
			ContentMd5: object.ContentMd5,
		}}}
	})
	object.Version, object.ModifyTimeMs, object.Metadata, object.Tags = result.GetVersion(), result.TimeMs, write.Metadata, write.Tags
	return object, err
}

func (s *Session) putCopy(ctx context.Context, source Object, body io.Reader, write Write, algorithm schema.Checksum_Algorithm) (Object, error) {
	expected := payload.Expectation{Size: int64(source.Size), MaxSize: payload.MaxSize, Checksum: checksum.Declared{Algorithm: algorithm}}
	if source.PartCount == 0 {
		expected.MD5 = source.Md5
	}
	reader, err := payload.NewReader(body, expected)
	if err != nil {
		return Object{}, err
	}
	object, err := s.PutObject(ctx, write, reader)
	if errors.Is(err, s3error.BadDigest) {
		err = fmt.Errorf("the content of the source does not have its MD5 %x", source.Md5)
	}
	return object, err
}

// CopyPart is PutPart with the range that selectRange chooses from source.
func (s *Session) CopyPart(ctx context.Context, upload UploadPath, number uint32, source Path, selectRange func(Object) (Range, error)) (*schema.Part, error) {
	if err := s.CheckWritePermission(ctx, upload.Bucket); err != nil {
		return nil, err
	}
	var selected Range
	_, body, err := s.OpenObject(ctx, source, func(object Object) (_ Range, err error) {
		selected, err = selectRange(object)
		return selected, err
	})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	reader, err := payload.NewReader(body, payload.Expectation{Size: selected.Length, MaxSize: payload.MaxSize})
	if err != nil {
		return nil, err
	}
	return s.PutPart(ctx, upload, number, reader)
}
