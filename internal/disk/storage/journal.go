package storage

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	// maxJournaledLength is where writing a batch twice costs the device as
	// much as a sync of its own.
	maxJournaledLength   = 128 << 10
	minJournalBatchCount = 100
	journalPeriod        = time.Second
	// minJournalFreeBytes keeps the journal off a disk that needs its space.
	minJournalFreeBytes = 8 * journalSize
	// externalRetryDelay follows a failure to open an external journal.
	externalRetryDelay = time.Minute
)

// journal makes the small batches of all replicas of a disk durable with one
// write and one sync. The batches go to their logs too, but only as far as the
// page cache. A sync of the journal is also cheaper than one of a log, because
// it overwrites allocated blocks and so changes no file system metadata.
//
// The file is a ring of two halves. A half is reused once the logs that it has
// entries for are synced. The file exists only while the disk is busy, and
// whenever it has no room, batches sync their logs instead.
type journal struct {
	disk *Disk

	mutex sync.Mutex
	ring  *ring // nil unless the journal takes batches
	// isRingExpired makes the next endPeriod remove the ring.
	isRingExpired bool
	// ready are the batches of the next cycle.
	ready   []*batch
	running bool // of run
	// isBusy is set from the decision to open a ring until its file is removed.
	isBusy          bool
	closed          bool
	batchCount      int
	idlePeriodCount int
	periodStart     time.Time
	timer           *time.Timer

	cycles sync.WaitGroup // run
	tasks  sync.WaitGroup // opening and removing the ring
}

// measureForJournal returns an upper bound on the batch's journal entry, or 0 if
// the batch must sync its log.
func (b *batch) measureForJournal(layout *ringLayout) int {
	length := journalEntryHeaderSize + int(computeTombstoneBytes(len(b.tombstones)))
	for _, q := range b.requests {
		if q.operation != operationStore {
			return 0
		}
		length += q.header.recordLength()
	}
	// Recovery does not create segments, so the segment's name must be durable.
	if len(b.requests) == 0 || length > layout.maxBatchLength || !b.replica.disk.isDirectorySynced(b.replica.creationNumber) {
		return 0
	}
	return length
}

// getLayout returns the layout of the next ring.
func (j *journal) getLayout() *ringLayout {
	if external := j.disk.options.ExternalJournal; external != nil && external.IsPermitted() {
		return externalLayout
	}
	return localLayout
}

// countBatch notes a batch that the journal could have taken, and opens the journal if those are frequent.
func (j *journal) countBatch() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	// Retained journals have no order, so there must be only one.
	if j.isBusy || j.closed || j.disk.options.DisableJournal || j.disk.CheckJournalsReplayed() != nil {
		return
	}
	if now := time.Now(); now.Sub(j.periodStart) > journalPeriod {
		j.periodStart, j.batchCount = now, 0
	}
	j.batchCount++
	if j.batchCount == j.getLayout().minBatchCount {
		j.isBusy = true
		j.tasks.Go(j.open)
	}
}

func (j *journal) open() {
	layout := j.getLayout()
	opened, err := createRing(j.disk, layout)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if errors.Is(err, errRingSearchRunning) { // The next period tries again.
		j.isBusy = false
		return
	}
	if err != nil && layout == externalLayout && !errors.Is(err, ErrNoSpace) {
		j.disk.options.Logger.Warn("cannot open the external journal", "retry_delay", externalRetryDelay, "error", err)
		j.disk.options.Metrics.journalFaults.Inc()
		j.isBusy, j.periodStart = false, time.Now().Add(externalRetryDelay)
		return
	}
	if err != nil {
		// Only after a lack of space or descriptors is it tried again.
		if j.isBusy = !errors.Is(err, ErrNoSpace) && vfs.ClassifyError(err) != vfs.ClassShortage; j.isBusy {
			j.disk.options.Logger.Warn("continuing without a journal", "error", err)
		}
		return
	}
	j.ring, j.batchCount, j.idlePeriodCount, j.isRingExpired = opened, 0, 0, false
	j.timer = j.disk.tasks.AfterFunc(journalPeriod, j.endPeriod)
}

// endPeriod removes the journal of a disk that is no longer busy, or nearly full.
func (j *journal) endPeriod() {
	hasSpace := j.disk.GetSpace().FreeBytes >= minJournalFreeBytes/2
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.closed {
		return
	}
	if j.idlePeriodCount++; j.batchCount >= j.ring.layout.minBatchCount/2 {
		j.idlePeriodCount = 0
	}
	if j.idlePeriodCount < j.ring.layout.maxIdlePeriodCount && hasSpace && !j.isRingExpired && j.ring.file.isWritable() {
		j.batchCount = 0
		j.timer.Reset(journalPeriod)
		return
	}
	retired := j.ring
	j.ring = nil
	j.tasks.Go(func() {
		j.cycles.Wait()
		err := retired.remove()
		if err != nil {
			j.disk.options.Logger.Warn("keeping the journal until the next start", "error", err)
		}
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.isBusy = err != nil
	})
}

// close syncs the logs and removes the journal. Later batches sync their logs.
func (j *journal) close() error {
	j.mutex.Lock()
	j.closed = true
	j.mutex.Unlock()
	j.tasks.Wait()
	j.mutex.Lock()
	retired := j.ring
	j.ring = nil
	j.mutex.Unlock()
	if retired == nil {
		return nil
	}
	j.timer.Stop()
	j.cycles.Wait()
	return retired.remove()
}

// tryEnqueue reports whether the journal's next cycle takes the batch.
func (j *journal) tryEnqueue(b *batch) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	current := j.ring
	if current == nil {
		return false
	}
	j.ready = append(j.ready, b)
	if !j.running {
		j.running = true
		j.cycles.Go(func() { j.run(current) })
	}
	return true
}

// run commits cycles until no batch is ready.
func (j *journal) run(current *ring) {
	var ready, batches []*batch
	for {
		j.mutex.Lock()
		j.batchCount += len(batches)
		ready, j.ready = j.ready, ready[:0]
		j.running = len(ready) > 0
		j.mutex.Unlock()
		if len(ready) == 0 {
			return
		}
		batches = batches[:0]
		for _, b := range ready {
			b.takeRequests()
			if length := b.measureForJournal(current.layout); length == 0 || !current.makeRoom(length) {
				j.disk.cycle.enqueue(b)
				continue
			}
			b.isJournaled = true
			b.write()
			if b.needsSync && b.writeErr == nil {
				current.addEntry(b)
				b.startWriteback(current.layout.writebackLength)
			}
			batches = append(batches, b)
		}
		clear(ready) // j.ready reuses the array, which must not keep the batches.
		err := current.commitFrame()
		if errors.Is(err, errExternalJournal) {
			runConcurrently(batches, (*batch).commitInLog)
			continue
		}
		for _, b := range batches {
			b.replica.committer.finishBatch(b, err)
		}
	}
}

// writeback sends the journaled records of a segment to the device in small
// pieces. Left to the sync that reclaims half of the ring, they would arrive as
// one burst, which every other sync on the device waits for.
type writeback struct {
	// These offsets belong to the batch in progress.
	startedUntil, nextStart int64
	isRunning               atomic.Bool
}

func (b *batch) startWriteback(writebackLength int64) {
	file, w, end := &b.segment.records, &b.segment.writeback, alignDown(b.start.offset()+b.length)
	if end < w.nextStart || !w.isRunning.CompareAndSwap(false, true) {
		return
	}
	start := w.startedUntil
	w.startedUntil, w.nextStart = end, end+writebackLength/2+rand.Int64N(writebackLength)
	b.replica.disk.tasks.Go(func() { // the kernel throttles writeback, and the journal must not wait
		defer w.isRunning.Store(false)
		if end > start {
			_ = file.startWriteback(start, end-start) // a failure takes the disk out of service
		}
	})
}

// syncLogs makes the journal entries of the replicas redundant.
func syncLogs(replicas map[*ReplicaStore]struct{}) error {
	var group errgroup.Group
	group.SetLimit(2)
	for r := range replicas {
		group.Go(func() error {
			if err := r.syncLog(); !errors.Is(err, ErrClosed) { // a closed replica was erased
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
