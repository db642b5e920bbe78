package async

import (
	"context"
	"sync"
)

// Coalescer lets callers share an operation: all who arrive while earlier batches
// are in progress join the next one. It adds no delay of its own, and has no
// goroutine while it is idle.
//
// A batch is processed only after the last Join that saw it has returned.
type Coalescer[Batch any] struct {
	// MaxInFlight is the number of batches that are processed at once. It is at least 1.
	MaxInFlight int
	Process     func(*Batch)

	mutex       sync.Mutex
	next        *Batch // nil if nobody waits.
	workerCount int
	workers     Tracker
}

// Join calls add with the next batch, which starts as a zero value. add runs under
// the coalescer's mutex, and must not block.
func (c *Coalescer[Batch]) Join(add func(*Batch)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next == nil {
		c.next = new(Batch)
		if c.workerCount < c.MaxInFlight {
			c.workerCount++
			c.workers.Go(c.runWorker)
		}
	}
	add(c.next)
}

// Wait returns when no batch is waiting or in progress.
func (c *Coalescer[Batch]) Wait() { c.workers.Wait(context.Background()) }

func (c *Coalescer[Batch]) runWorker() {
	for batch := c.takeNext(); batch != nil; batch = c.takeNext() {
		c.Process(batch)
	}
}

// takeNext ends the worker if it returns nil.
func (c *Coalescer[Batch]) takeNext() *Batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.next
	if c.next = nil; batch == nil {
		c.workerCount--
	}
	return batch
}
