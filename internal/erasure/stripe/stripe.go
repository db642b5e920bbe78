// Package stripe cuts an image into data shards, adds parity shards, and reads, verifies and rebuilds them. It knows no disk and no network.
//
// Data shard i has the i-th of DataCount equal, contiguous pieces of the image, so that a file is read from one disk unless
// it lies across a cut. The blocks with one index in all shards are a row, which is encoded and decoded by itself.
//
// No block enters a decode or leaves this package unless its checksum matches, and no error of it means that a file is absent.
package stripe

import (
	"context"
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

const (
	// MaxBatchRowCount is the most rows that a pass over whole shards transfers at once. A hard disk spends a fifth of its time on their seek.
	MaxBatchRowCount = 256
	// The most batches of all shards that a pass holds. Encode and Verify have one in each of their three stages and one that
	// is being released; Verify also reads the ends of the files that lie across a cut.
	EncodeBatchCount, VerifyBatchCount, RebuildBatchCount = 4, 5, 2
)

var (
	// ErrTooFewBlocks means that a row has too few readable, valid blocks at the moment.
	ErrTooFewBlocks = errors.New("too few shards are readable")
	// ErrInconsistent means that shards whose blocks are valid contradict each other, their digests or their files.
	ErrInconsistent = errors.New("stripe is inconsistent")
)

// Shards reads the shards of stripes. It must be safe for concurrent use.
type Shards interface {
	// ReadBlocks fills blocks from the shard, starting at the block firstIndex. It need not verify them.
	// It returns promptly once ctx is done, and does not use blocks after it has returned.
	ReadBlocks(ctx context.Context, id shard.ID, firstIndex int64, blocks []byte) error
}

// Stripe describes one encoding of an image. It is immutable.
type Stripe struct {
	ID       shard.StripeID
	Code     codec.Code
	Manifest *image.Manifest

	shardDigests [][16]byte
}

// BlockCount returns the number of blocks in each shard.
func (s *Stripe) BlockCount() int64 {
	rowLength := int64(s.Code.DataCount) * shard.PayloadSize
	return (s.Manifest.Length() + rowLength - 1) / rowLength
}

// getPieceLength returns the number of bytes of the image, or of the zeros after it, in each data shard.
func (s *Stripe) getPieceLength() int64 { return s.BlockCount() * shard.PayloadSize }

// GetShardID returns the id of the shard at index.
func (s *Stripe) GetShardID(index int) shard.ID { return shard.ID{Stripe: s.ID, Index: index} }

// ToDescriptor returns the stored form of the stripe.
func (s *Stripe) ToDescriptor() *Descriptor {
	descriptor := &Descriptor{Id: s.ID[:], DataCount: uint32(s.Code.DataCount), ParityCount: uint32(s.Code.ParityCount), Manifest: s.Manifest.Encode()}
	for _, digest := range s.shardDigests {
		descriptor.ShardDigests = append(descriptor.ShardDigests, digest[:])
	}
	return descriptor
}

// FromDescriptor is the inverse of ToDescriptor.
func FromDescriptor(descriptor *Descriptor) (*Stripe, error) {
	stripe := &Stripe{Code: codec.Code{DataCount: int(descriptor.DataCount), ParityCount: int(descriptor.ParityCount)}}
	err := stripe.Code.Check()
	if err != nil {
		return nil, err
	}
	if len(descriptor.Id) != len(stripe.ID) || len(descriptor.ShardDigests) != stripe.Code.ShardCount() {
		return nil, fmt.Errorf("the descriptor of a stripe of %s has the id %x and %d digests", stripe.Code, descriptor.Id, len(descriptor.ShardDigests))
	}
	stripe.ID = shard.StripeID(descriptor.Id)
	for index, digest := range descriptor.ShardDigests {
		if len(digest) != 16 {
			return nil, fmt.Errorf("the digest of shard %s has %d bytes, not 16", stripe.GetShardID(index), len(digest))
		}
		stripe.shardDigests = append(stripe.shardDigests, [16]byte(digest))
	}
	if stripe.Manifest, err = image.DecodeManifest(descriptor.Manifest); err != nil {
		return nil, fmt.Errorf("stripe %s: %w", stripe.ID, err)
	}
	return stripe, nil
}
