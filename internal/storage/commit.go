package storage

import (
	"cmp"
	"context"
	"sync"

	"github.com/mosaic-lens/smalti/internal/async"
)

// committer is the group commit of a replica. It turns all queued requests into
// a batch, and starts the next batch when that one is finished. Batches are the
// only writers of entries, so none needs a lock between deciding and publishing.
//
// A batch runs on a goroutine of its own and syncs the log, or is one of
// several that the disk's journal makes durable together.
type committer struct {
	replica *Replica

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
	if len(c.queue) == 0 || !c.replica.disk.journal.adopt(c) {
		go func() { c.commitInLog(c.takeBatch()) }()
	}
}

func (c *committer) takeBatch() *batch {
	b := batchPool.Get().(*batch)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b.replica = c.replica
	b.requests, c.queue = c.queue, b.requests
	b.tombstones, c.tombstones = c.tombstones, nil
	return b
}

// commitInLog makes a batch durable without the journal.
func (c *committer) commitInLog(b *batch) {
	if b.measureForJournal() > 0 {
		c.replica.disk.journal.countBatch()
	}
	var err error
	if b.write(); b.needsSync {
		err = c.replica.syncLog()
	}
	c.finishBatch(b, err)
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
