package stripe

import (
	"context"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

// RebuildShard writes the blocks of the shard at shardIndex to output. It copies those that the shard still supplies, and decodes the others,
// so it serves a repair and a move alike. The output is the shard only if the result is nil.
func (s *Stripe) RebuildShard(ctx context.Context, access Access, shardIndex int, output io.Writer, batchRowCount int) error {
	if shardIndex < 0 || shardIndex >= s.Code.ShardCount() {
		return fmt.Errorf("%s has no shard %d", s.Code, shardIndex)
	}
	var hasher xxh3.Hasher
	fetchBlocks := func(ctx context.Context, rows *batch) error {
		defer rows.releaseOtherShards(shardIndex)
		return s.fetchShard(ctx, access, rows, shardIndex, s.listSources(shardIndex, rows.firstIndex))
	}
	writeBlocks := func(_ context.Context, rows *batch) error {
		_, err := io.MultiWriter(&hasher, output).Write(rows.getBlocks(shardIndex))
		return err
	}
	if err := s.runPipeline(ctx, batchRowCount, fetchBlocks, writeBlocks); err != nil {
		return fmt.Errorf("rebuild shard %s: %w", s.GetShardID(shardIndex), err)
	}
	return s.checkShardDigest(shardIndex, &hasher)
}

func (s *Stripe) checkShardDigest(shardIndex int, hasher *xxh3.Hasher) error {
	if digest := hasher.Sum128().Bytes(); digest != s.shardDigests[shardIndex] {
		return fmt.Errorf("%w: shard %s has the digest %x, not %x", ErrInconsistent, s.GetShardID(shardIndex), digest, s.shardDigests[shardIndex])
	}
	return nil
}
