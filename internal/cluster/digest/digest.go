// Package digest identifies the content of a file. Replicas vote for digests and compare their
// copies by them, so an uploader must not be able to find two contents with one digest.
//
// The digest is HighwayHash-128 under a key that only the nodes know. Volumes of format 1 store
// XXH3-128, in which collisions are easy to construct: there, equal digests prove nothing,
// and a copy must be read to compute its keyed digest. See journal/content-digest.md.
package digest

import (
	"crypto/sha256"
	"hash/crc32"
	"io"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

const keyLabel = "smalti content digest key "

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum describes content.
type Sum struct {
	Size int64
	// Checksum is the CRC-32C, which detects accidental changes.
	Checksum uint32
	// Digest is what the volume stores. It equals Keyed unless the scheme is weak.
	Digest [16]byte
	Keyed  [16]byte
}

// Scheme computes the sums of one volume. It is safe for concurrent use.
type Scheme struct {
	key    [highwayhash.Size]byte
	isWeak bool
}

// NewScheme returns the scheme of a volume with the given format and secret.
func NewScheme(format version.Cluster, secret []byte) *Scheme {
	return &Scheme{key: sha256.Sum256(append([]byte(keyLabel), secret...)), isWeak: format == version.Cluster1}
}

// IsWeak reports whether an uploader can construct contents with the same Sum.Digest.
func (s *Scheme) IsWeak() bool { return s.isWeak }

// ComputeSum returns the sum of content, without allocating.
func (s *Scheme) ComputeSum(content []byte) Sum {
	keyed := highwayhash.Sum128(content, s.key[:])
	sum := Sum{Size: int64(len(content)), Checksum: crc32.Checksum(content, castagnoli), Digest: keyed, Keyed: keyed}
	if s.isWeak {
		sum.Digest = xxh3.Hash128(content).Bytes()
	}
	return sum
}

// Checksummer computes the CRC-32C of what is written to it. Its Write never fails.
type Checksummer interface {
	io.Writer
	Sum32() uint32
}

// Hasher computes the sum of what is written to it.
type Hasher struct {
	size     int64
	checksum Checksummer
	keyed    *highwayhash.Digest
	weak     *xxh3.Hasher // nil unless the scheme is weak.
}

// NewHasher returns a Hasher of empty content.
func (s *Scheme) NewHasher() *Hasher { return s.NewHasherWith(crc32.New(castagnoli)) }

// NewHasherWith is NewHasher for a caller that needs more of the CRC than its final value.
func (s *Scheme) NewHasherWith(checksum Checksummer) *Hasher {
	h := &Hasher{checksum: checksum}
	h.keyed, _ = highwayhash.NewDigest128(s.key[:]) // Fails only for a key of another length.
	if s.isWeak {
		h.weak = xxh3.New()
	}
	return h
}

// Write implements io.Writer. Like that of any hash, it never fails.
func (h *Hasher) Write(content []byte) (int, error) {
	h.size += int64(len(content))
	_, _ = h.checksum.Write(content)
	if h.weak != nil {
		_, _ = h.weak.Write(content)
	}
	return h.keyed.Write(content)
}

// Sum returns the sum of the content so far.
func (h *Hasher) Sum() Sum {
	keyed := [16]byte(h.keyed.Sum(nil))
	sum := Sum{Size: h.size, Checksum: h.checksum.Sum32(), Digest: keyed, Keyed: keyed}
	if h.weak != nil {
		sum.Digest = h.weak.Sum128().Bytes()
	}
	return sum
}
