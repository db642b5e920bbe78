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
	// operationDiscard frees a key without a record of it, if source is 0 or the key still refers to it.
	operationDiscard
	// operationSalvage appends a file record if its key has no entry.
	operationSalvage
	// operationBarrier completes when all earlier requests are durable.
	operationBarrier
)

// request is one unit of work for a committer.
type request struct {
	operation   operation
	mode        Mode
	header      header
	payload     [][]byte
	key         uint32   // of operationMove and operationDiscard
	source      location // of operationMove
	queuedBytes int64
	isCold      bool       // See Upload.IsCold.
	spaceClass  spaceClass // of operationStore
	// replaced, if it is not nil, gets the entry that the key had before the record of an operationStore.
	replaced *entry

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

// stagedHeader is a header and its offset from the start of its batch.
type stagedHeader struct {
	header
	offset location
}

// batch is one group commit of a replica. It is written, made durable and
// finished, in that order, and a replica has one at a time.
type batch struct {
	replica    *ReplicaStore
	tombstones []uint32
	requests   []*request
	// writesTombstones is set once tombstones includes the deferred ones.
	writesTombstones bool

	changes map[uint32]change
	headers []stagedHeader
	buffers [][]byte // the records
	length  int64
	// largeBytes is the length of the new records of over maxCachedRecordLength.
	largeBytes int64
	fileCount  int
	needsSync  bool
	isDirect   bool
	// isJournaled keeps the write in the page cache, so that it does not wait for the device.
	isJournaled bool

	segment    *segment
	start, end location
	writeErr   error
	// holdsFile is set while the batch keeps the record file open, so that revokeRecords needs no descriptor.
	holdsFile bool
}

var batchPool = sync.Pool{New: func() any { return &batch{changes: map[uint32]change{}} }}

// write decides each request, and appends the resulting records.
func (b *batch) write() {
	if !b.writesTombstones {
		b.deferTombstones()
		return
	}
	b.isDirect = !b.isJournaled && b.needsDirectWrite()
	b.stageTombstones(b.tombstones)
	for _, q := range b.requests {
		q.err = b.stage(q)
	}
	if b.length == 0 {
		return
	}
	if b.segment, b.start, b.end, b.writeErr = b.replica.allocateRecords(b.length, b.isDirect); b.writeErr != nil {
		return
	}
	if _, b.writeErr = b.segment.records.acquire(0); b.writeErr != nil {
		return
	}
	b.holdsFile = true
	for _, h := range b.headers {
		h.bind(b.replica.salt, b.start+h.offset)
	}
	b.segment.preallocate(b.start.offset(), b.end.offset())
	if b.isDirect {
		b.writeErr = b.segment.records.writeRecordsDirect(b.start.offset(), b.buffers)
	} else {
		b.writeErr = b.segment.records.writeAt(b.start.offset(), b.buffers...)
	}
}

// finish publishes the changes, completes the requests and recycles the batch.
// syncErr is the result of making it durable.
func (b *batch) finish(syncErr error) {
	isDurable := b.writeErr == nil && syncErr == nil
	if b.holdsFile {
		if !isDurable && b.fileCount > 0 {
			b.revokeRecords()
		}
		b.segment.records.release()
	}
	if errors.Is(b.writeErr, ErrUnreadable) {
		b.replica.abandonLastSegment()
	}
	b.publish(isDurable)
	var queuedBytes int64
	for _, q := range b.requests {
		queuedBytes += q.queuedBytes
	}
	b.replica.disk.addQueuedBytes(-queuedBytes)
	for _, q := range b.requests {
		err := cmp.Or(syncErr, b.writeErr, q.err)
		if q.operation == operationBarrier {
			err = syncErr
		}
		if err != nil {
			q.info = FileInfo{}
		}
		q.done(q.info, err)
	}
	clear(b.changes)
	clear(b.requests)
	clear(b.headers)
	clear(b.buffers)
	*b = batch{changes: b.changes, requests: b.requests[:0], headers: b.headers[:0], buffers: b.buffers[:0]}
	batchPool.Put(b)
}

// revokeRecords durably removes what a failed batch has written. Its keys stay free and may get other content, in whose
// place a replay must never find these records. If that fails, so does the disk, and its recovery gives the keys to them.
func (b *batch) revokeRecords() {
	size, err := b.segment.records.getSize()
	if err == nil && size > b.start.offset() {
		err = b.segment.records.truncate(b.start.offset())
	}
	if err != nil {
		_ = b.replica.disk.fail(err) // The requests have an error already.
	}
}

// publish makes the changes visible. If they are not durable, only deletes take effect.
func (b *batch) publish(isDurable bool) {
	r := b.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, staged := range b.changes {
		if staged.record != nil {
			staged.next.location += b.start
		}
		if isDurable || staged.next.state == stateDeleted {
			r.setEntryLocked(key, staged.previous, staged.next)
		}
		if staged.next.state == stateLost {
			r.hasLostFiles.Store(true) // not earlier: the repair that it starts must see the entry
		}
	}
	if slices.ContainsFunc(b.requests, func(q *request) bool { return q.operation != operationBarrier }) {
		r.writeCount++
	}
	if b.writesTombstones {
		r.deferred.stopTimer()
		r.deferred = deferredTombstones{}
	}
	if isDurable && b.length > 0 {
		r.logEnd = b.end
		r.disk.options.Metrics.appendedFiles.Add(float64(b.fileCount))
	}
	if len(b.changes) > 0 {
		r.scheduleCheckpointLocked()
	}
}

// findChange returns the state of key, including earlier requests of the batch.
func (b *batch) findChange(key uint32) (change, error) {
	if staged, found := b.changes[key]; found {
		return staged, nil
	}
	e, err := b.replica.findEntry(key)
	return change{previous: e, next: e}, err
}

func (b *batch) stageTombstones(keys []uint32) {
	var refusedKeys []uint32
	keys = slices.DeleteFunc(keys, func(key uint32) bool {
		staged, err := b.findChange(key)
		if errors.Is(err, ErrOverloaded) {
			refusedKeys = append(refusedKeys, key)
		}
		if err != nil || key > MaxKey || staged.next.state == stateDeleted {
			return true
		}
		b.changes[key] = change{previous: staged.previous, next: staged.next.toTombstone()}
		return false
	})
	if len(refusedKeys) > 0 {
		b.replica.committer.retryTombstones(refusedKeys)
	}
	for part := range slices.Chunk(keys, maxTombstonesPerRecord) {
		// Without space for the record, the index alone keeps the tombstones.
		h, payload := encodeTombstones(part)
		if b.stageRecord(h, payload, forMaintenance) != nil {
			b.replica.unloggedTombstoneCount.Add(int64(len(part)))
		}
	}
}

func (b *batch) stage(q *request) error {
	switch q.operation {
	case operationStore:
		return b.stageStore(q)
	case operationMove:
		return b.stageMove(q)
	case operationSalvage:
		return b.stageSalvage(q)
	case operationDiscard:
		staged, err := b.findChange(q.key)
		if err == nil && staged.next.state == stateStored && (q.source == 0 || q.source == staged.next.location) {
			b.changes[q.key] = change{previous: staged.previous}
			b.ensureRecord()
		}
		return err
	case operationCopy:
		b.needsSync = true
		return b.stageRecord(q.header, q.payload, forMaintenance)
	default:
		b.needsSync = true
		return nil
	}
}

// ensureRecord makes the batch extend the log, if there is space. Recovery trusts
// the totals of a checkpoint that is at the end of the log.
func (b *batch) ensureRecord() {
	if b.length == 0 {
		h, payload := encodeTombstones(nil)
		_ = b.stageRecord(h, payload, forMaintenance)
	}
}

func (b *batch) stageStore(q *request) error {
	key := q.header.key()
	staged, err := b.findChange(key)
	if err != nil {
		return err
	}
	state := staged.next.state
	if state != stateDeleted && q.mode == Replace || state == stateFree && q.mode != Confirm && q.mode != Rewrite {
		if err := b.replica.disk.upgradeFormat(); err != nil {
			return err
		}
		if q.replaced != nil {
			*q.replaced = staged.previous
		}
		return b.stageFile(q, staged, q.spaceClass)
	}
	if err := staged.next.checkStored(); err != nil {
		return err
	}
	if q.mode == Create {
		return ErrConflict
	}
	var stored FileInfo
	if staged.record != nil {
		stored = staged.record.getFileInfo()
	} else if stored, err = b.replica.Stat(key); err != nil {
		return err
	}
	if stored.Digest != q.info.Digest || stored.Size != q.info.Size || stored.Checksum != q.info.Checksum {
		return ErrConflict
	}
	if q.mode == Rewrite {
		if err := b.replica.disk.upgradeFormat(); err != nil {
			return err
		}
		*q.replaced = staged.previous
		return b.stageFile(q, staged, q.spaceClass)
	}
	q.info = stored
	return nil
}

func (b *batch) stageMove(q *request) error {
	staged, err := b.findChange(q.key)
	if err != nil || staged.record != nil || staged.next.state != stateStored || staged.next.location != q.source {
		return err // the file was deleted or replaced meanwhile
	}
	if q.header == nil {
		b.changes[q.key] = change{previous: staged.previous, next: entry{state: stateLost}}
		return nil
	}
	return b.stageFile(q, staged, forMaintenance)
}

func (b *batch) stageFile(q *request, staged change, class spaceClass) error {
	if err := b.stageRecord(q.header, q.payload, class); err != nil {
		return err
	}
	next := b.replica.makeStoredEntry(q.header, b.headers[len(b.headers)-1].offset)
	b.changes[q.header.key()] = change{previous: staged.previous, next: next, record: q.header}
	b.fileCount++
	if q.operation == operationMove {
		return nil // Its source stays until a checkpoint has synced the copy.
	}
	b.needsSync = true
	if next.recordLength > maxCachedRecordLength {
		b.largeBytes += int64(next.recordLength)
	}
	return nil
}

func (b *batch) stageRecord(h header, payload [][]byte, class spaceClass) error {
	padding := b.measurePadding(h, payload)
	length := padding + int64(h.recordLength())
	if err := b.replica.disk.space.reserve(length, class); err != nil {
		return err
	}
	if padding > 0 {
		b.buffers = append(b.buffers, zeroPage[:padding])
	}
	b.headers = append(b.headers, stagedHeader{h, location(b.length + padding)})
	b.buffers = append(append(b.buffers, h), payload...)
	b.length += length
	return nil
}
