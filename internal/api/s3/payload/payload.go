// Package payload decodes and verifies the content of an upload while it streams.
package payload

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"io"

	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// MaxSize is S3's limit for one PUT, part or copy.
const MaxSize = 5 << 30

// Expectation is what a request says about its content.
type Expectation struct {
	// Size is -1 if it is unknown.
	Size             int64
	MinSize, MaxSize int64
	// MD5 and SHA256 are optional.
	MD5, SHA256 []byte
	Checksum    checksum.Declared
	// GetTrailerValue, unless nil, returns Checksum.Value after the end of the source.
	GetTrailerValue func() string
}

// Reader computes all digests in one pass. It returns io.EOF only after content that meets the expectation,
// and repeats its first error.
type Reader struct {
	source   io.Reader
	expected Expectation
	readSize int64
	// sha256Hash and checksumHash may be nil, and checksumHash may be one of the other two.
	md5Hash, sha256Hash, checksumHash hash.Hash
	content                           *schema.Content
	err                               error
}

// NewReader fails if the expected size is outside its limits.
func NewReader(source io.Reader, expected Expectation) (*Reader, error) {
	if expected.Size >= 0 {
		if err := expected.checkLimits(expected.Size); err != nil {
			return nil, err
		}
	}
	r := &Reader{source: source, expected: expected, md5Hash: md5.New()}
	if expected.SHA256 != nil || expected.Checksum.Algorithm == schema.Checksum_SHA256 {
		r.sha256Hash = sha256.New()
	}
	return r, r.RequireChecksum(expected.Checksum.Algorithm)
}

// RequireChecksum makes the reader compute this checksum, unless it is NONE. It must precede the first Read.
func (r *Reader) RequireChecksum(algorithm schema.Checksum_Algorithm) error {
	switch declared := r.expected.Checksum.Algorithm; {
	case algorithm == schema.Checksum_NONE:
		return nil
	case declared != schema.Checksum_NONE && declared != algorithm:
		return s3error.InvalidRequest.Errorf("the request has the checksum algorithm %s, but its upload was created with %s", declared, algorithm)
	case algorithm == schema.Checksum_MD5:
		r.checksumHash = r.md5Hash
	case algorithm == schema.Checksum_SHA256 && r.sha256Hash != nil:
		r.checksumHash = r.sha256Hash
	default:
		r.checksumHash = checksum.NewHash(algorithm)
	}
	r.expected.Checksum.Algorithm = algorithm
	return nil
}

// GetExpectedSize returns Expectation.Size.
func (r *Reader) GetExpectedSize() int64 { return r.expected.Size }

// GetContent returns the size and the digests, once Read has returned io.EOF.
func (r *Reader) GetContent() *schema.Content { return r.content }

func (r *Reader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer)
	r.readSize += int64(count)
	r.md5Hash.Write(buffer[:count])
	if r.sha256Hash != nil {
		r.sha256Hash.Write(buffer[:count])
	}
	if r.checksumHash != nil && r.checksumHash != r.md5Hash && r.checksumHash != r.sha256Hash {
		r.checksumHash.Write(buffer[:count])
	}
	isTooLong := r.readSize > r.expected.MaxSize || r.expected.Size >= 0 && r.readSize > r.expected.Size
	if r.err = err; err == io.EOF || isTooLong {
		r.err = r.verifyContent()
	}
	return count, r.err
}

// verifyContent returns io.EOF if the content that has been read meets the expectation.
func (r *Reader) verifyContent() error {
	expected := &r.expected
	if expected.Size >= 0 && r.readSize != expected.Size {
		return s3error.IncompleteBody.Errorf("the request declares %d bytes of content, but %d have arrived", expected.Size, r.readSize)
	}
	if err := expected.checkLimits(r.readSize); err != nil {
		return err
	}
	if expected.SHA256 != nil {
		if actual := r.sha256Hash.Sum(nil); !bytes.Equal(actual, expected.SHA256) {
			return s3error.ContentSHA256Mismatch.Errorf("x-amz-content-sha256 is %x, but the content has %x", expected.SHA256, actual)
		}
	}
	content := &schema.Content{Size: uint64(r.readSize), Md5: r.md5Hash.Sum(nil)}
	if expected.MD5 != nil && !bytes.Equal(content.Md5, expected.MD5) {
		return s3error.BadDigest.Errorf("Content-MD5 is %s, but the content has %s",
			base64.StdEncoding.EncodeToString(expected.MD5), base64.StdEncoding.EncodeToString(content.Md5))
	}
	if r.checksumHash != nil {
		content.Checksum = &schema.Checksum{Algorithm: expected.Checksum.Algorithm, Value: r.checksumHash.Sum(nil)}
	}
	if expected.GetTrailerValue != nil {
		expected.Checksum.Value = expected.GetTrailerValue()
	}
	if err := expected.Checksum.Verify(content.Checksum, 0); err != nil {
		return err
	}
	r.content = content
	return io.EOF
}

func (e *Expectation) checkLimits(size int64) error {
	switch {
	case size > e.MaxSize:
		return s3error.EntityTooLarge.Errorf("the content has at least %d bytes, above the limit of %d", size, e.MaxSize)
	case size < e.MinSize:
		return s3error.EntityTooSmall.Errorf("the content has %d bytes, below the minimum of %d", size, e.MinSize)
	}
	return nil
}
