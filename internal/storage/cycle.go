package storage

import "sync"

// commitCycle is the group commit of a disk for the batches that the journal does not take.
// It writes the batches of all waiting replicas, and only then syncs their logs, all at once. The
// kernel merges those syncs into one commit of the file system's journal and its cache flushes.
// Uploads that arrive meanwhile wait for the next cycle, so a busier disk has longer writes, not more syncs.
type commitCycle struct {
	mutex     sync.Mutex
	ready     []*batch
	isRunning bool
	goroutine sync.WaitGroup
}

func (c *commitCycle) enqueue(b *batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ready = append(c.ready, b)
	if !c.isRunning {
		c.isRunning = true
		c.goroutine.Go(c.run)
	}
}

// run commits cycles until no batch is ready.
func (c *commitCycle) run() {
	for batches := c.takeReady(); len(batches) > 0; batches = c.takeReady() {
		runConcurrently(batches, func(b *batch) {
			b.takeRequests()
			if b.measureForJournal() > 0 {
				b.replica.disk.journal.countBatch()
			}
			b.write()
		})
		runConcurrently(batches, (*batch).commitInLog)
	}
}

func (c *commitCycle) takeReady() (batches []*batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batches, c.ready = c.ready, nil
	c.isRunning = len(batches) > 0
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
