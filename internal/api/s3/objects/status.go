package objects

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var (
	// ErrNoSuchUpload is also the error for an upload id that is malformed.
	ErrNoSuchUpload = s3error.NoSuchUpload.Errorf("the upload id is unknown for this key, or the upload was completed or aborted")
	// ErrPreconditionFailed is also the error for the conditions that a caller evaluates.
	ErrPreconditionFailed = s3error.PreconditionFailed.Errorf("a condition of the request does not hold for the object")

	errNoSuchAccessKey = s3error.InvalidAccessKeyID.Errorf("the access key id does not exist")
	errNoSuchBucket    = s3error.NoSuchBucket.Errorf("the bucket does not exist")
	errNoSuchKey       = s3error.NoSuchKey.Errorf("the key does not exist")
	// errVersionChanged makes retryWhileChanged repeat an attempt.
	errVersionChanged = errors.New("a row changed after it was read")
)

// convertStatus returns nil for OK. partNumber is that of the result.
func convertStatus(status schema.Status, partNumber uint32) error {
	switch status {
	case schema.Status_OK:
		return nil
	case schema.Status_NO_SUCH_ACCESS_KEY:
		return errNoSuchAccessKey
	case schema.Status_NO_SUCH_BUCKET:
		return errNoSuchBucket
	case schema.Status_NO_SUCH_OBJECT:
		return errNoSuchKey
	case schema.Status_NO_SUCH_UPLOAD:
		return ErrNoSuchUpload
	case schema.Status_ALREADY_EXISTS:
		return nil // As in the region us-east-1, the owner may create a bucket again.
	case schema.Status_BUCKET_NOT_EMPTY:
		return s3error.BucketNotEmpty.Errorf("the bucket still has objects")
	case schema.Status_PRECONDITION_FAILED:
		return ErrPreconditionFailed
	case schema.Status_VERSION_CHANGED:
		return errVersionChanged
	case schema.Status_SUPERSEDED:
		return s3error.ServiceUnavailable.Errorf("the write was not applied, because its amz-sdk-invocation-id has had a later attempt")
	case schema.Status_SIGNED_EARLIER:
		return s3error.ServiceUnavailable.Errorf("the write was not applied, because it is late and its key or bucket has a write with a later date: sign and send it again, and check the client's clock")
	case schema.Status_INVALID_PART:
		return s3error.InvalidPart.Errorf("part %d was not uploaded, or has another ETag", partNumber)
	case schema.Status_PART_TOO_SMALL:
		return s3error.EntityTooSmall.Errorf("part %d is not the last one, and has fewer than %d bytes", partNumber, schema.MinPartSize)
	}
	return rpc.Errorf(rpc.Unavailable, "the name index returned the status %v", status)
}

func retryWhileChanged[T any](attempt func() (T, error)) (result T, err error) {
	for range maxAttemptCount {
		if result, err = attempt(); !errors.Is(err, errVersionChanged) {
			return result, err
		}
	}
	return result, errContended
}
