package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/erasure/codec"
)

// Access says how shards are read.
type Access struct {
	Shards Shards
	// TryHedge, unless it is nil, is called whenever a read has waited for HedgeDelay. If it returns true,
	// the shards that have not answered count as missing, so others are read beside them.
	TryHedge   func() bool
	HedgeDelay time.Duration
	// BeginDecode, unless it is nil, precedes the reads of other shards than the target. It may wait for memory.
	BeginDecode func(ctx context.Context) error
}

// shardRead is the result of reading the blocks of one shard in a batch.
type shardRead struct {
	shardIndex int
	// isValid has an element for each row. err is nil only if all are true.
	isValid []bool
	err     error
}

// readShard reads the blocks of a shard into rows, and verifies them.
func (s *Stripe) readShard(ctx context.Context, shards Shards, rows *batch, shardIndex int) shardRead {
	id, read := s.GetShardID(shardIndex), shardRead{shardIndex: shardIndex, isValid: make([]bool, rows.rowCount)}
	if err := shards.ReadBlocks(ctx, id, rows.firstIndex, rows.getBlocks(shardIndex)); err != nil {
		// The cause is text only: a caller must not take a shard's fs.ErrNotExist or io.EOF for that of a file.
		read.err = fmt.Errorf("read shard %s at block %d: %s", id, rows.firstIndex, err.Error())
		return read
	}
	for row := range read.isValid {
		blockIndex := rows.firstIndex + int64(row)
		if read.isValid[row] = id.IsBlockValid(blockIndex, rows.getBlock(shardIndex, row)); !read.isValid[row] && read.err == nil {
			read.err = fmt.Errorf("block %d of shard %s is corrupt", blockIndex, id)
		}
	}
	return read
}

// fetchShard fills rows with the valid blocks of the shard at targetIndex. It reads the shards in the order of sources,
// as few as possible, and decodes the blocks that the target itself does not supply.
func (s *Stripe) fetchShard(ctx context.Context, access Access, rows *batch, targetIndex int, sources []int) error {
	reads, err := s.readEnoughShards(ctx, access, rows, targetIndex, sources)
	if err != nil {
		return err
	}
	for row := range rows.rowCount {
		if !hasValidBlock(reads, targetIndex, row) {
			if err := s.decodeBlock(rows, reads, targetIndex, row); err != nil {
				return err
			}
		}
	}
	return nil
}

func hasValidBlock(reads []shardRead, shardIndex, row int) bool {
	return slices.ContainsFunc(reads, func(read shardRead) bool { return read.shardIndex == shardIndex && read.isValid[row] })
}

// countMissingBlocks returns how many more valid blocks the worst row needs to yield that of the target.
func (s *Stripe) countMissingBlocks(reads []shardRead, targetIndex, rowCount int) (missingCount int) {
	for row := range rowCount {
		if hasValidBlock(reads, targetIndex, row) {
			continue
		}
		rowMissingCount := s.Code.DataCount
		for _, read := range reads {
			if read.isValid[row] {
				rowMissingCount--
			}
		}
		missingCount = max(missingCount, rowMissingCount)
	}
	return missingCount
}

// readEnoughShards returns once each row has the target's block or DataCount others, and every read that it started has returned.
func (s *Stripe) readEnoughShards(ctx context.Context, access Access, rows *batch, targetIndex int, sources []int) (reads []shardRead, err error) {
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan shardRead, len(sources))
	// The reads of sources[:startedCount] have started, and those of sources[:overdueCount] are no longer expected to answer.
	var startedCount, overdueCount, expectedCount int
	defer func() {
		cancel()
		for range startedCount - len(reads) {
			<-results
		}
	}()
	var hedgeTicks <-chan time.Time
	if access.TryHedge != nil {
		hedgeTicks = time.Tick(access.HedgeDelay)
	}
	var causes []error
	for {
		neededCount := s.countMissingBlocks(reads, targetIndex, rows.rowCount)
		if neededCount == 0 {
			return reads, nil
		}
		if sources[0] == targetIndex && len(reads) == 0 && overdueCount == 0 {
			neededCount = 1
		}
		for ; expectedCount < neededCount && startedCount < len(sources); expectedCount++ {
			if startedCount == 1 && access.BeginDecode != nil {
				if err := access.BeginDecode(ctx); err != nil {
					return reads, err
				}
			}
			go func(shardIndex int) { results <- s.readShard(ctx, access.Shards, rows, shardIndex) }(sources[startedCount])
			startedCount++
		}
		if len(reads) == startedCount {
			return reads, fmt.Errorf("%w for %s: %w", ErrTooFewBlocks, s.Code, errors.Join(causes...))
		}
		select {
		case read := <-results:
			reads, causes = append(reads, read), append(causes, read.err)
			if slices.Index(sources, read.shardIndex) >= overdueCount {
				expectedCount--
			}
		case <-hedgeTicks:
			if startedCount < len(sources) && access.TryHedge() {
				overdueCount, expectedCount = startedCount, 0
			}
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return reads, context.Cause(ctx)
		}
	}
}

// decodeBlock computes the target's block of a row from the valid blocks of reads.
func (s *Stripe) decodeBlock(rows *batch, reads []shardRead, targetIndex, row int) error {
	decoder, err := codec.Get(s.Code)
	if err != nil {
		return err
	}
	blocks, isRequired := make([][]byte, s.Code.ShardCount()), make([]bool, s.Code.ShardCount())
	for _, read := range reads {
		if read.isValid[row] {
			blocks[read.shardIndex] = rows.getBlock(read.shardIndex, row)
		}
	}
	id, blockIndex, block := s.GetShardID(targetIndex), rows.firstIndex+int64(row), rows.getBlock(targetIndex, row)
	blocks[targetIndex], isRequired[targetIndex] = block[:0], true
	if err := decoder.Reconstruct(blocks, isRequired); err != nil {
		return fmt.Errorf("decode block %d of shard %s: %w", blockIndex, id, err)
	}
	if targetIndex >= s.Code.DataCount {
		id.SealParityBlock(blockIndex, block)
	} else if !id.SealDecodedBlock(blockIndex, block) {
		return fmt.Errorf("%w: block %d of shard %s decodes to content that does not match its checksum", ErrInconsistent, blockIndex, id)
	}
	return nil
}

// listSources returns all shard indexes, starting with targetIndex. The others start at a position that changes every 64 MiB,
// which spreads the decoding of a lost shard over all remaining disks.
func (s *Stripe) listSources(targetIndex int, blockIndex int64) []int {
	sources, otherCount := []int{targetIndex}, s.Code.ShardCount()-1
	rotation := int(s.ID[0]) + int(blockIndex/(16*MaxBatchRowCount))
	for position := range otherCount {
		sources = append(sources, (targetIndex+1+(rotation+position)%otherCount)%s.Code.ShardCount())
	}
	return sources
}
