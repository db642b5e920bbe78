package storage

import (
	"cmp"
	"errors"
	"slices"
	"sync"
)

type operation uint8

const (
	// operationStore appends a file record, subject to its mode.
	operationStore operation = iota
	// operationMove appends a file record if its key still refers to source.
	// Without a record, it marks the key as lost under the same condition.
	operationMove
	// operationCopy appends a record that changes no entry.
	operationCopy
	// operationDiscard frees a key without a record.
	operationDiscard
	// operationBarrier completes when all earlier requests are durable.
	operationBarrier
)

// request is one unit of work for a committer.
type request struct {
	operation   operation
	mode        Mode
	header      header
	payload     []byte
	key         uint32   // of operationMove and operationDiscard
	source      location // of operationMove
	queuedBytes int64

	info FileInfo
	err  error
	done func(FileInfo, error)
}

// change is the effect of a batch on one key.
type change struct {
	previous entry
	next     entry // its location is relative to the start of the batch
	record   header
}

// committer is the group commit of a replica. While there is work, one
// goroutine takes all queued requests as a batch, decides each against the
// index, appends their records with one write, syncs once, and only then
// publishes the new entries. Being the only writer of entries, it needs no
// lock between deciding and publishing.
type committer struct {
	replica *Replica

	mutex      sync.Mutex
	queue      []*request
	tombstones []uint32
	running    bool
	stopped    bool
	exited     sync.WaitGroup

	// The other fields belong to the goroutine.

	// logEnd follows the last record that it wrote. Only chunks lie beyond.
	logEnd location
	// unsynced are the segments with writes that the next sync must cover.
	unsynced []*segment
	// unsyncedCreation is the Disk.createdCount of a first segment whose name
	// may not be durable, or zero.
	unsyncedCreation int64
}

// batch is the scratch state of one group commit.
type batch struct {
	changes   map[uint32]change
	headers   []header
	buffers   [][]byte
	length    int64
	fileCount int
	needsSync bool
	// chunkSegments hold chunks that the batch's file records refer to.
	chunkSegments []*segment
}

var batchPool = sync.Pool{New: func() any { return &batch{changes: map[uint32]change{}} }}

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
		c.exited.Go(c.run)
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

// runBarrier waits until all earlier requests are durable, and calls action on
// the commit goroutine, between two batches.
func (c *committer) runBarrier(action func()) error {
	_, err := waitForResult(func(done func(FileInfo, error)) {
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
	c.exited.Wait()
}

func (c *committer) isRunning() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.running
}

func (c *committer) run() {
	b := batchPool.Get().(*batch)
	defer batchPool.Put(b)
	var requests []*request
	for {
		c.mutex.Lock()
		requests, c.queue = c.queue, requests[:0]
		tombstones := c.tombstones
		c.tombstones = nil
		if len(requests) == 0 && len(tombstones) == 0 {
			c.running, c.queue = false, nil
			c.mutex.Unlock()
			return
		}
		c.mutex.Unlock()
		c.commit(b, tombstones, requests)
		clear(requests)
		b.reset()
	}
}

func (b *batch) reset() {
	clear(b.changes)
	clear(b.headers)
	clear(b.buffers)
	*b = batch{changes: b.changes, headers: b.headers[:0], buffers: b.buffers[:0]}
}

func (c *committer) commit(b *batch, tombstones []uint32, requests []*request) {
	c.stageTombstones(b, tombstones)
	var queuedBytes int64
	for _, q := range requests {
		queuedBytes += q.queuedBytes
		q.err = c.stage(b, q)
	}
	start, writeErr := c.write(b)
	var syncErr error
	if b.needsSync {
		syncErr = c.sync()
	}
	c.publish(b, start, writeErr == nil && syncErr == nil)
	c.replica.disk.addQueuedBytes(-queuedBytes)
	for _, q := range requests {
		err := cmp.Or(syncErr, writeErr, q.err)
		if q.operation == operationBarrier {
			err = cmp.Or(syncErr, c.replica.disk.Err())
		}
		if err != nil {
			q.info = FileInfo{}
		}
		q.done(q.info, err)
	}
}

// findChange returns the state of key, including earlier requests of the batch.
func (c *committer) findChange(b *batch, key uint32) (change, error) {
	if staged, found := b.changes[key]; found {
		return staged, nil
	}
	e, err := c.replica.findEntry(key)
	return change{previous: e, next: e}, err
}

func (c *committer) stageTombstones(b *batch, keys []uint32) {
	keys = slices.DeleteFunc(keys, func(key uint32) bool {
		staged, err := c.findChange(b, key)
		if err != nil || key > MaxKey || staged.next.state == stateDeleted {
			return true
		}
		b.changes[key] = change{previous: staged.previous, next: staged.next.toTombstone()}
		return false
	})
	for part := range slices.Chunk(keys, maxTombstonesPerRecord) {
		// Without space for the record, the index alone keeps the tombstones.
		h, payload := encodeTombstones(part)
		_ = c.stageRecord(b, h, payload, forMaintenance)
	}
}

func (c *committer) stage(b *batch, q *request) error {
	switch q.operation {
	case operationStore:
		return c.stageStore(b, q)
	case operationMove:
		return c.stageMove(b, q)
	case operationDiscard:
		staged, err := c.findChange(b, q.key)
		if err == nil && staged.next.state == stateStored {
			b.changes[q.key] = change{previous: staged.previous}
		}
		return err
	case operationCopy:
		b.needsSync = true
		return c.stageRecord(b, q.header, q.payload, forMaintenance)
	default:
		b.needsSync = true
		return nil
	}
}

func (c *committer) stageStore(b *batch, q *request) error {
	key := q.header.key()
	staged, err := c.findChange(b, key)
	if err != nil {
		return err
	}
	state := staged.next.state
	if state != stateDeleted && q.mode == Replace || state == stateFree && q.mode == Claim {
		return c.stageFile(b, q, staged, forUpload)
	}
	if err := staged.next.checkStored(); err != nil {
		return err
	}
	var stored FileInfo
	if staged.record != nil {
		stored = staged.record.getFileInfo()
	} else if stored, err = c.replica.Stat(key); err != nil {
		return err
	}
	if stored.Digest != q.info.Digest || stored.Size != q.info.Size {
		return ErrConflict
	}
	q.info = stored
	return nil
}

func (c *committer) stageMove(b *batch, q *request) error {
	staged, err := c.findChange(b, q.key)
	if err != nil || staged.record != nil || staged.next.state != stateStored || staged.next.location != q.source {
		return err // the file was deleted or replaced meanwhile
	}
	if q.header == nil {
		b.changes[q.key] = change{previous: staged.previous, next: entry{state: stateLost}}
		return nil
	}
	return c.stageFile(b, q, staged, forMaintenance)
}

func (c *committer) stageFile(b *batch, q *request, staged change, class spaceClass) error {
	for i := range q.header.chunkCount() {
		// A chunk that compaction found unreadable has no segment.
		if s, err := c.replica.findSegment(q.header.getChunk(i)); err == nil {
			b.chunkSegments = appendUnique(b.chunkSegments, s)
		}
	}
	next := makeStoredEntry(q.header, location(b.length))
	if err := c.stageRecord(b, q.header, q.payload, class); err != nil {
		return err
	}
	b.changes[q.header.key()] = change{previous: staged.previous, next: next, record: q.header}
	b.fileCount++
	b.needsSync = true
	return nil
}

func (c *committer) stageRecord(b *batch, h header, payload []byte, class spaceClass) error {
	length := int64(h.recordLength())
	if err := c.replica.disk.space.reserve(length, class); err != nil {
		return err
	}
	b.headers = append(b.headers, h)
	b.buffers = append(b.buffers, h, payload)
	b.length += length
	return nil
}

// write appends the batch's records, and returns the location of the first.
func (c *committer) write(b *batch) (location, error) {
	if b.length == 0 {
		return 0, nil
	}
	last, start, err := c.replica.allocate(b.length)
	if err != nil {
		return 0, err
	}
	// Chunks become durable before the record that lists them, so that
	// recovery never has to read them.
	for _, s := range b.chunkSegments {
		if err := s.sync(); err != nil {
			return 0, err
		}
	}
	end := start
	for _, h := range b.headers {
		h.bind(c.replica.salt, end)
		end += location(h.recordLength())
	}
	if err := last.writeAt(start.offset(), b.buffers...); err != nil {
		return 0, err
	}
	c.unsynced = appendUnique(c.unsynced, last)
	c.logEnd = end
	return start, nil
}

func (c *committer) sync() error {
	if c.unsyncedCreation != 0 {
		if err := c.replica.disk.syncDirectory(c.unsyncedCreation); err != nil {
			return err
		}
		c.unsyncedCreation = 0
	}
	var err error
	for _, s := range c.unsynced {
		err = errors.Join(err, s.sync())
	}
	if err == nil {
		c.unsynced = c.unsynced[:0]
	}
	return err
}

// publish makes the batch's changes visible. If it is not durable, only its deletes take effect.
func (c *committer) publish(b *batch, start location, isDurable bool) {
	if len(b.changes) == 0 {
		return
	}
	r := c.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, staged := range b.changes {
		if staged.record != nil {
			staged.next.location += start
		}
		if isDurable || staged.next.state == stateDeleted {
			r.setEntryLocked(key, staged.previous, staged.next)
		}
	}
	if isDurable {
		r.disk.options.Metrics.appendedFiles.Add(float64(b.fileCount))
	}
	r.scheduleCheckpointLocked()
}

func appendUnique(segments []*segment, s *segment) []*segment {
	if slices.Contains(segments, s) {
		return segments
	}
	return append(segments, s)
}
