package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	maxBatchesInFlight = 4
	maxBatchLength     = 4096
	maxQueueLength     = 64 << 10
)

// batcher sends the items that are added while earlier calls are in flight as one
// call. It adds no delay of its own, and has no goroutine while it is idle.
type batcher[Item, Result any] struct {
	ctx context.Context
	// send returns one result for each item.
	send func(context.Context, []Item) ([]Result, error)

	mutex       sync.Mutex
	queue       []batchEntry[Item, Result] // Oldest first.
	workerCount int
	// isStarting is set from the start of a worker until it takes the queue.
	isStarting bool
}

type batchEntry[Item, Result any] struct {
	item     Item
	deadline time.Time
	done     func(Result, error)
}

func (b *batcher[Item, Result]) initialize(ctx context.Context, send func(context.Context, []Item) ([]Result, error)) {
	b.ctx, b.send = ctx, send
}

// start calls done within metadataTimeout. done must not block.
func (b *batcher[Item, Result]) start(item Item, done func(Result, error)) {
	b.mutex.Lock()
	if len(b.queue) >= maxQueueLength {
		b.mutex.Unlock()
		done(*new(Result), rpc.Errorf(rpc.Unavailable, "overloaded: %d requests are waiting for the metadata nodes", maxQueueLength))
		return
	}
	b.queue = append(b.queue, batchEntry[Item, Result]{item, time.Now().Add(metadataTimeout), done})
	if !b.isStarting && b.workerCount < maxBatchesInFlight {
		b.isStarting = true
		b.workerCount++
		go b.runWorker()
	}
	b.mutex.Unlock()
}

// call is the blocking form of start.
func (b *batcher[Item, Result]) call(ctx context.Context, item Item) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	b.start(item, func(result Result, err error) { outcomes <- outcome{result, err} })
	select {
	case received := <-outcomes:
		return received.result, received.err
	case <-ctx.Done():
		return *new(Result), errNoMajority
	}
}

func (b *batcher[Item, Result]) runWorker() {
	var retried []batchEntry[Item, Result]
	for {
		b.mutex.Lock()
		b.isStarting = false
		takenCount := min(len(b.queue), maxBatchLength-len(retried))
		batch := b.queue[:takenCount:takenCount]
		if b.queue = b.queue[takenCount:]; len(b.queue) == 0 {
			b.queue = nil
		}
		if len(retried)+takenCount == 0 {
			b.workerCount--
			b.mutex.Unlock()
			return
		}
		b.mutex.Unlock()
		if len(retried) > 0 {
			batch = slices.Concat(retried, batch)
		}
		retried = b.sendBatch(batch)
	}
}

// sendBatch calls with the deadline of the oldest entry. If that passes, it
// returns the entries that have time for another attempt.
func (b *batcher[Item, Result]) sendBatch(batch []batchEntry[Item, Result]) (retried []batchEntry[Item, Result]) {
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
	for index, entry := range batch {
		switch {
		case err == nil:
			entry.done(results[index], nil)
		case isRetryable(err) && b.ctx.Err() == nil && time.Until(entry.deadline) >= minAttemptTime:
			return batch[index:]
		default:
			entry.done(*new(Result), err)
		}
	}
	return nil
}

func (b *batcher[Item, Result]) getQueueLength() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return float64(len(b.queue))
}
