package digest

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/minio/highwayhash"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

var secret = []byte("0123456789abcdef")

// Digests are stored, so these values must never change.
func TestDigestsAreStable(t *testing.T) {
	content := bytes.Repeat([]byte("smalti"), 1000)
	for format, expected := range map[version.Cluster]string{version.Cluster1: "77f92385448a2f5c5eb63e5478aab371", version.Cluster2: "2bcabbf25909bccd12997cd231253701"} {
		scheme := NewScheme(format, secret)
		sum := scheme.ComputeSum(content)
		require.Equal(t, expected, hex.EncodeToString(sum.Digest[:]))
		hasher := scheme.NewHasher()
		for part := range slices.Chunk(content, 777) {
			_, _ = hasher.Write(part)
		}
		require.Equal(t, sum, hasher.Sum())
	}
}

func TestDigestDependsOnTheSecret(t *testing.T) {
	other := NewScheme(version.Cluster2, []byte("0123456789abcdeF"))
	require.NotEqual(t, NewScheme(version.Cluster2, secret).ComputeSum(nil).Digest, other.ComputeSum(nil).Digest)
}

func BenchmarkHash(b *testing.B) {
	key := make([]byte, highwayhash.Size)
	for name, hash := range map[string]func([]byte){
		"CRC-32C":     func(content []byte) { crc32.Checksum(content, castagnoli) },
		"XXH3":        func(content []byte) { xxh3.Hash128(content) },
		"HighwayHash": func(content []byte) { highwayhash.Sum128(content, key) },
		"SHA-256":     func(content []byte) { sha256.Sum256(content) },
	} {
		for _, size := range []int{4 << 10, 1 << 20} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				content := make([]byte, size)
				b.SetBytes(int64(size))
				for b.Loop() {
					hash(content)
				}
			})
		}
	}
}
