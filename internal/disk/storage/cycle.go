package storage

import (
	"sync"
	"time"
)

// commitCycle is the group commit of a disk for the batches that the journal does not take.
// It writes the batches of all waiting replicas, and only then syncs their logs, all at once. The
// kernel merges those syncs into one commit of the file system's journal and its cache flushes.
// Uploads that arrive meanwhile wait for the next cycle, so a busier disk has longer writes, not more syncs.
type commitCycle struct {
	mutex     sync.Mutex
	ready     []*batch
	isRunning bool
	pacer     cyclePacer // belongs to run
}

func (c *commitCycle) enqueue(b *batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ready = append(c.ready, b)
	if !c.isRunning {
		c.isRunning = true
		disk := b.replica.disk
		disk.tasks.Go(func() { c.run(disk) })
	}
}

// run commits cycles until no batch is ready.
func (c *commitCycle) run(disk *Disk) {
	for c.continueIfReady() {
		sample := cycleSample{delay: c.pacer.getDelay(time.Now(), disk.queuedBytes.Load())}
		time.Sleep(sample.delay)
		sample.start = time.Now()
		batches := c.takeReady()
		runConcurrently(batches, func(b *batch) {
			b.takeRequests()
			if b.measureForJournal(disk.journal.getLayout()) > 0 {
				disk.journal.countBatch()
			}
			b.write()
		})
		for _, b := range batches {
			sample.byteCount, sample.largeBytes = sample.byteCount+b.length, sample.largeBytes+b.largeBytes
		}
		runConcurrently(batches, (*batch).commitInLog)
		sample.duration = time.Since(sample.start)
		c.pacer.recordCycle(sample)
	}
}

// continueIfReady returns false if run must return.
func (c *commitCycle) continueIfReady() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRunning = len(c.ready) > 0
	return c.isRunning
}

func (c *commitCycle) takeReady() (batches []*batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batches, c.ready = c.ready, nil
	return batches
}

// runConcurrently calls step for each of at least one batch, and waits for all.
func runConcurrently(batches []*batch, step func(*batch)) {
	var others sync.WaitGroup
	for _, b := range batches[1:] {
		others.Go(func() { step(b) })
	}
	step(batches[0])
	others.Wait()
}
