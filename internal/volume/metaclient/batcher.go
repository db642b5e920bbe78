package metaclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	maxBatchesInFlight = 4
	maxBatchLength     = 4096
	maxQueueLength     = 64 << 10
	// maxSerialCallbackCount bounds the callbacks that one goroutine runs. Each takes contended mutexes, and on
	// a saturated server waits for a thread after each of them, so a whole batch would take most of a second.
	maxSerialCallbackCount = 32
)

var errQueueFull = rpc.Errorf(rpc.Unavailable, "overloaded: %d requests are waiting for the metadata nodes", maxQueueLength)

// batcher sends the items that are added while earlier calls are in flight as one call.
type batcher[Item, Result any] struct {
	ctx context.Context
	// send returns one result for each item.
	send        func(context.Context, []Item) ([]Result, error)
	queue       async.Coalescer[[]batchEntry[Item, Result]] // Oldest first.
	queueLength atomic.Int32
}

type batchEntry[Item, Result any] struct {
	item     Item
	deadline time.Time
	done     func(Result, error)
}

func (b *batcher[Item, Result]) initialize(ctx context.Context, send func(context.Context, []Item) ([]Result, error)) {
	b.ctx, b.send = ctx, send
	b.queue.MaxInFlight, b.queue.Process = maxBatchesInFlight, b.sendAll
}

// start calls done within RequestTimeout. done must not block.
func (b *batcher[Item, Result]) start(item Item, done func(Result, error)) {
	if b.queueLength.Add(1) > maxQueueLength {
		b.queueLength.Add(-1)
		done(*new(Result), errQueueFull)
		return
	}
	entry := batchEntry[Item, Result]{item, time.Now().Add(RequestTimeout), done}
	b.queue.Join(func(entries *[]batchEntry[Item, Result]) { *entries = append(*entries, entry) })
}

// call is the blocking form of start.
func (b *batcher[Item, Result]) call(ctx context.Context, item Item) (Result, error) {
	defer stagetrace.StartSpan(ctx, stagetrace.Metadata).End()
	result, err := async.Await(ctx, func(done func(Result, error)) { b.start(item, done) })
	if err != nil && ctx.Err() != nil {
		err = errNoMajority
	}
	return result, err
}

func (b *batcher[Item, Result]) sendAll(entries *[]batchEntry[Item, Result]) {
	b.queueLength.Add(-int32(len(*entries)))
	for rest := *entries; len(rest) > 0; {
		rest = rest[b.sendBatch(rest[:min(len(rest), maxBatchLength)]):]
	}
}

// sendBatch calls with the deadline of the oldest entry, and returns how many entries
// it has completed. If that deadline passes, the rest have time for another attempt.
func (b *batcher[Item, Result]) sendBatch(batch []batchEntry[Item, Result]) (completedCount int) {
	items := make([]Item, len(batch))
	for index := range batch {
		items[index] = batch[index].item
	}
	ctx, cancel := context.WithDeadline(b.ctx, batch[0].deadline)
	results, err := b.send(ctx, items)
	cancel()
	if err == nil && len(results) != len(items) {
		err = rpc.Errorf(rpc.Unimplemented, "a metadata node returned %d results for %d files", len(results), len(items))
	}
	if err == nil {
		deliverResults(batch, results)
		return len(batch)
	}
	for index, entry := range batch {
		if isRetryable(err) && b.ctx.Err() == nil && time.Until(entry.deadline) >= minAttemptTime {
			return index
		}
		entry.done(*new(Result), err)
	}
	return len(batch)
}

// deliverResults returns when the callback of each entry has.
func deliverResults[Item, Result any](batch []batchEntry[Item, Result], results []Result) {
	deliverFrom := func(start int) {
		for index := start; index < min(start+maxSerialCallbackCount, len(batch)); index++ {
			batch[index].done(results[index], nil)
		}
	}
	var workers sync.WaitGroup
	for start := maxSerialCallbackCount; start < len(batch); start += maxSerialCallbackCount {
		workers.Go(func() { deliverFrom(start) })
	}
	deliverFrom(0)
	workers.Wait()
}

func (b *batcher[Item, Result]) getQueueLength() float64 { return float64(b.queueLength.Load()) }
