package stripeclient

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

// Memory is the server's memory limit, which also counts its work on stripes.
type Memory struct {
	// Uploads counts the background work, and Reads counts the decodes for clients.
	Uploads, Reads *bufferpool.Budget
}

// Pass is a kind of work that transfers whole shards.
type Pass struct {
	batchCount int
	// One pass takes at most the uploads' memory divided by budgetDivisor.
	budgetDivisor int64
}

// One encoding, one verification and RebuildConcurrency rebuilds take at most a third of the uploads' memory. Each
// has its own part, so that no rebuild waits for an encoding.
var (
	EncodePass  = Pass{stripe.EncodeBatchCount, 9}
	VerifyPass  = Pass{stripe.VerifyBatchCount, 9}
	RebuildPass = Pass{stripe.RebuildBatchCount, 9 * RebuildConcurrency}
)

const (
	// RebuildConcurrency is the number of shards that a server rebuilds at once.
	RebuildConcurrency = 4
	// The decodes for clients take at most the reads' memory divided by decodeBudgetDivisor. Further ones wait.
	decodeBudgetDivisor = 2
)

// getBatchBytes returns the memory of batchCount batches of all shards, and of one call to each shard.
func getBatchBytes(code codec.Code, batchCount, rowCount int) int {
	batchBytes, callBytes := bufferpool.GetCapacity(rowCount*shard.BlockSize), bufferpool.GetCapacity(min(rowCount, MaxCallBlockCount)*shard.BlockSize)
	return code.ShardCount() * (batchCount*batchBytes + callBytes)
}

// ReservePass waits until the memory of a pass is reserved, and returns the largest size of its batches that fits there.
func (c *Client) ReservePass(ctx context.Context, pass Pass, code codec.Code) (batchRowCount int, release func(), err error) {
	budget := c.memory.Uploads
	batchRowCount = stripe.MaxBatchRowCount
	for batchRowCount > 1 && int64(getBatchBytes(code, pass.batchCount, batchRowCount)) > budget.GetLimitBytes()/pass.budgetDivisor {
		batchRowCount /= 2
	}
	release, err = waitForMemory(ctx, budget, getBatchBytes(code, pass.batchCount, batchRowCount), bufferpool.ShareStream)
	return batchRowCount, release, err
}

func waitForMemory(ctx context.Context, budget *bufferpool.Budget, byteCount int, share bufferpool.Share) (release func(), err error) {
	if err := budget.WaitToReserve(ctx, byteCount, share); err != nil {
		return nil, err
	}
	return func() { budget.Unreserve(byteCount) }, nil
}

// reserveDecode reserves the memory to decode length bytes of an image. For a client it fails while the reads use all their memory.
func (c *Client) reserveDecode(ctx context.Context, mode Mode, code codec.Code, length int) (release func(), err error) {
	budget, byteCount := c.memory.Reads, getBatchBytes(code, 1, length/shard.PayloadSize+2)
	if mode != ForClient {
		// It may wait long for the repair rate, and must delay neither the clients' decodes nor, however many there are, an upload.
		return waitForMemory(ctx, c.memory.Uploads, byteCount, bufferpool.ShareOptional)
	}
	weight := min(int64(byteCount), budget.GetLimitBytes()/decodeBudgetDivisor)
	if err := c.decodeBytes.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	if err := budget.Reserve(byteCount, bufferpool.ShareRequest); err != nil {
		c.decodeBytes.Release(weight)
		return nil, err
	}
	return func() {
		budget.Unreserve(byteCount)
		c.decodeBytes.Release(weight)
	}, nil
}
