package storage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const tombstoneRetryDelay = 250 * time.Millisecond

// committer is the group commit of a replica. It turns all queued requests into
// a batch, and starts the next batch when that one is finished. Batches are the
// only writers of entries, so none needs a lock between deciding and publishing.
//
// A batch with uploads shares its sync with those of the disk's other replicas,
// in the journal or in the commit cycle. Any other runs on a goroutine of its own.
type committer struct {
	replica *ReplicaStore
	// retryCount counts the calls of retryTombstones.
	retryCount atomic.Int64

	mutex      sync.Mutex
	queue      []*request
	tombstones []uint32
	running    bool // a batch is in progress or about to be
	stopped    bool
	idle       sync.WaitGroup
}

func (c *committer) submit(q *request) {
	if !c.enqueue(func() { c.queue = append(c.queue, q) }) {
		c.replica.disk.addQueuedBytes(-q.queuedBytes)
		q.done(FileInfo{}, ErrClosed)
	}
}

func (c *committer) submitTombstones(keys []uint32) {
	c.enqueue(func() { c.tombstones = append(c.tombstones, keys...) })
}

// retryTombstones submits keys again whose index entries an overloaded disk has refused to read.
func (c *committer) retryTombstones(keys []uint32) {
	c.retryCount.Add(1)
	c.replica.disk.tasks.AfterFunc(tombstoneRetryDelay, func() { c.submitTombstones(keys) })
}

func (c *committer) enqueue(add func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return false
	}
	add()
	if !c.running {
		c.running = true
		c.idle.Add(1)
		c.dispatchLocked()
	}
	return true
}

// commitAll submits requests together, and returns the first of their errors.
func (c *committer) commitAll(requests []*request) error {
	var pending sync.WaitGroup
	var firstErr error
	pending.Add(len(requests))
	done := func(_ FileInfo, err error) {
		firstErr = cmp.Or(firstErr, err)
		pending.Done()
	}
	for _, q := range requests {
		q.done = done
	}
	if !c.enqueue(func() { c.queue = append(c.queue, requests...) }) {
		return ErrClosed
	}
	pending.Wait()
	return firstErr
}

// runBarrier waits until all earlier requests are durable, and calls action
// between two batches.
func (c *committer) runBarrier(action func()) error {
	_, err := async.Await(context.Background(), func(done func(FileInfo, error)) {
		c.submit(&request{operation: operationBarrier, done: func(_ FileInfo, err error) {
			if err == nil {
				action()
			}
			done(FileInfo{}, err)
		}})
	})
	return err
}

// stop refuses new requests and waits for the queued ones.
func (c *committer) stop() {
	c.mutex.Lock()
	c.stopped = true
	c.mutex.Unlock()
	c.idle.Wait()
}

// dispatchLocked arranges for the next batch.
func (c *committer) dispatchLocked() {
	b, disk := batchPool.Get().(*batch), c.replica.disk
	b.replica = c.replica
	if !slices.ContainsFunc(c.queue, func(q *request) bool { return q.operation == operationStore }) {
		c.idle.Go(func() {
			b.takeRequests()
			b.write()
			b.commitInLog()
		})
	} else if !disk.journal.tryEnqueue(b) {
		disk.cycle.enqueue(b)
	}
}

// takeRequests adds the queued work of the replica to a batch that is not yet written.
func (b *batch) takeRequests() {
	c := &b.replica.committer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b.requests, b.tombstones = append(b.requests, c.queue...), append(b.tombstones, c.tombstones...)
	clear(c.queue)
	c.queue, c.tombstones = c.queue[:0], nil
	b.takeDeferredTombstones()
}

// commitInLog makes a written batch durable without the journal, and finishes it.
func (b *batch) commitInLog() {
	var err error
	if b.needsSync {
		err = b.replica.syncLog()
	}
	b.replica.committer.finishBatch(b, err)
}

func (c *committer) finishBatch(b *batch, syncErr error) {
	b.finish(syncErr)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) > 0 || len(c.tombstones) > 0 {
		c.dispatchLocked()
		return
	}
	c.running, c.queue = false, nil
	c.idle.Done()
}
