// Package copies identifies the content of stored copies. Under a weak digest scheme, that takes reading them.
package copies

import (
	"io"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// minReadRate is the bytes per second at which a busy disk reads a copy for its keyed digest.
const minReadRate = 8 << 20

// ComputeReadTime returns the time that a busy disk may take to read size bytes.
func ComputeReadTime(size int64) time.Duration {
	return time.Duration(float64(size) / minReadRate * float64(time.Second))
}

// ComputeSum reads all of local.
func ComputeSum(scheme *digest.Scheme, local *storage.Reader) (digest.Sum, error) {
	hasher := scheme.NewHasher()
	_, err := local.WriteRange(hasher, 0, local.Info().Size)
	return hasher.Sum(), err
}

// Identify reads the copy of key in store, if scheme is weak.
func Identify(scheme *digest.Scheme, store *storage.ReplicaStore, key uint32) (copystate.ContentID, error) {
	if !scheme.IsWeak() {
		info, err := store.Stat(key)
		return info.Digest[:], err
	}
	local, err := store.Open(key)
	if err != nil {
		return nil, err
	}
	defer local.Close()
	sum, err := ComputeSum(scheme, local)
	return slices.Concat(sum.Digest[:], sum.Keyed[:]), err
}

// IsIntact reports whether every block of the copy of key in store can be read and matches its checksum.
func IsIntact(store *storage.ReplicaStore, key uint32) bool {
	local, err := store.Open(key)
	if err != nil {
		return false
	}
	defer local.Close()
	_, err = local.WriteRange(io.Discard, 0, local.Info().Size)
	return err == nil
}

// Describe returns a response with the attributes of info, and no content.
func Describe(info storage.FileInfo) *protocol.ReadCopyResponse {
	return &protocol.ReadCopyResponse{
		Size: uint64(info.Size), Checksum: info.Checksum, Digest: info.Digest[:],
		Name: info.Name, ContentType: info.ContentType, ModifiedAtUnix: info.ModifiedAt,
	}
}
