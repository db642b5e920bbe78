// Package checksum has the algorithms of S3's x-amz-checksum-* headers.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// The types of a checksum.
const (
	TypeComposite  = "COMPOSITE"
	TypeFullObject = "FULL_OBJECT"
)

// HeaderPrefix precedes the name of an algorithm in a header or a trailer.
const HeaderPrefix = "x-amz-checksum-"

var algorithms = map[schema.Checksum_Algorithm]struct {
	newHash func() hash.Hash
	// polynomial is that of a CRC in reversed notation, or 0.
	polynomial uint64
}{
	schema.Checksum_CRC32:     {func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	schema.Checksum_CRC32C:    {func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	schema.Checksum_CRC64NVME: {func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	schema.Checksum_SHA1:      {newHash: sha1.New},
	schema.Checksum_SHA256:    {newHash: sha256.New},
	schema.Checksum_SHA512:    {newHash: sha512.New},
	schema.Checksum_MD5:       {newHash: md5.New},
	schema.Checksum_XXHASH64:  {newHash: func() hash.Hash { return xxhash.New() }},
	schema.Checksum_XXHASH3:   {newHash: func() hash.Hash { return xxh3.New() }},
	schema.Checksum_XXHASH128: {newHash: func() hash.Hash { return xxh3.New128() }},
}

// ParseAlgorithm accepts a name in any case, and returns NONE for an empty one.
func ParseAlgorithm(name string) (schema.Checksum_Algorithm, error) {
	algorithm := schema.Checksum_Algorithm(schema.Checksum_Algorithm_value[strings.ToUpper(name)])
	if algorithm == schema.Checksum_NONE && name != "" {
		return 0, s3error.InvalidRequest.Errorf("the checksum algorithm %q is unknown", name)
	}
	return algorithm, nil
}

// NewHash requires an algorithm other than NONE.
func NewHash(algorithm schema.Checksum_Algorithm) hash.Hash { return algorithms[algorithm].newHash() }

// IsCRC reports whether the checksum of a whole object can be computed from those of its parts.
func IsCRC(algorithm schema.Checksum_Algorithm) bool { return algorithms[algorithm].polynomial != 0 }

// FormatHeaderName returns a name in lower case.
func FormatHeaderName(algorithm schema.Checksum_Algorithm) string {
	return HeaderPrefix + strings.ToLower(algorithm.String())
}

// FormatValue returns the form that clients use. partCount matters only to a composite checksum.
func FormatValue(sum *schema.Checksum, partCount uint32) string {
	text := base64.StdEncoding.EncodeToString(sum.Value)
	if sum.IsComposite {
		return text + "-" + strconv.Itoa(int(partCount))
	}
	return text
}

// FormatType returns TypeComposite or TypeFullObject.
func FormatType(sum *schema.Checksum) string {
	if sum.IsComposite {
		return TypeComposite
	}
	return TypeFullObject
}

// Declared is a checksum that a client has sent. The zero value stands for none.
type Declared struct {
	Algorithm schema.Checksum_Algorithm
	// Value is empty if the client has only chosen the algorithm.
	Value string
}

// Verify returns BadDigest if the declared value is not that of actual, which may be nil. The value of a
// composite checksum may omit the number of parts.
func (d Declared) Verify(actual *schema.Checksum, partCount uint32) error {
	if d.Value == "" {
		return nil
	}
	if actual.GetAlgorithm() != d.Algorithm {
		return s3error.BadDigest.Errorf("the request has a %s checksum, but the content's checksum algorithm is %s", d.Algorithm, actual.GetAlgorithm())
	}
	text := FormatValue(actual, partCount)
	if digest, _, _ := strings.Cut(text, "-"); d.Value != text && d.Value != digest {
		return s3error.BadDigest.Errorf("the request has the %s checksum %.100q, but the content has %q", d.Algorithm, d.Value, text)
	}
	return nil
}
