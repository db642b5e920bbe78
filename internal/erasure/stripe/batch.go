package stripe

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// batch is the memory for consecutive rows of a stripe.
type batch struct {
	firstIndex int64
	rowCount   int
	// buffers has an element for each shard, which is nil until getBlocks.
	buffers []*bufferpool.Buffer
}

func (s *Stripe) newBatch(firstIndex int64, rowCount int) *batch {
	return &batch{firstIndex: firstIndex, rowCount: rowCount, buffers: make([]*bufferpool.Buffer, s.Code.ShardCount())}
}

// getBlocks returns the memory of a shard. Calls for different shards may be concurrent.
func (b *batch) getBlocks(shardIndex int) []byte {
	if b.buffers[shardIndex] == nil {
		b.buffers[shardIndex] = bufferpool.Get(b.rowCount * shard.BlockSize)
	}
	return b.buffers[shardIndex].Bytes
}

func (b *batch) getBlock(shardIndex, row int) []byte {
	return shard.GetBlock(b.getBlocks(shardIndex), row)
}

func (b *batch) release() { b.releaseOtherShards(-1) }

func (b *batch) releaseOtherShards(keptIndex int) {
	for index, buffer := range b.buffers {
		if index != keptIndex {
			buffer.Release()
			b.buffers[index] = nil
		}
	}
}

// runPipeline passes all rows of the stripe, in batches of batchRowCount and in order, through the stages. Each stage has its own goroutine and one batch.
func (s *Stripe) runPipeline(ctx context.Context, batchRowCount int, stages ...func(context.Context, *batch) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group errgroup.Group
	input := make(chan *batch)
	output := input
	for _, stage := range stages {
		stageInput, stageOutput := output, make(chan *batch)
		output = stageOutput
		group.Go(func() error {
			defer close(stageOutput)
			for rows := range stageInput {
				if ctx.Err() == nil {
					if err := stage(ctx, rows); err != nil {
						cancel(err)
					}
				}
				stageOutput <- rows
			}
			return context.Cause(ctx)
		})
	}
	group.Go(func() error {
		for rows := range output {
			rows.release()
		}
		return nil
	})
	for index := int64(0); index < s.BlockCount() && ctx.Err() == nil; index += int64(batchRowCount) {
		input <- s.newBatch(index, int(min(int64(batchRowCount), s.BlockCount()-index)))
	}
	close(input)
	return group.Wait()
}

// runInParallel calls function with each index below count, and returns the first error once all calls have returned.
func runInParallel(count int, function func(index int) error) error {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return function(index) })
	}
	return group.Wait()
}
