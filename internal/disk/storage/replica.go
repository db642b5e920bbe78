package storage

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// ReplicaStore is one copy of a volume: a map from keys to immutable files.
type ReplicaStore struct {
	disk      *Disk
	id        ReplicaID
	salt      salt
	committer committer
	// creationNumber is the Disk.createdCount of the first segment's record file.
	creationNumber int64

	// persistSlot is held by PersistDelete, before any lock.
	persistSlot *semaphore.Weighted
	// openDeleteGroup takes the keys of new calls of PersistDelete, or is nil. It is guarded by mutex.
	openDeleteGroup *deleteGroup
	// Locks are taken in the order compactionMutex, Writer.mutex, filesMutex, overwriteMutex, mutex.
	compactionMutex sync.Mutex
	// filesMutex is held to write or scan the index, and to create or remove a file.
	filesMutex sync.Mutex
	// overwriteMutex is held to overwrite an index block or to replace the index
	// file. A lookup takes it only to repeat a read that failed.
	overwriteMutex sync.Mutex

	// overwrittenKeys have a tombstone in the log, which may have moved from the location of their entry. Guarded by filesMutex.
	overwrittenKeys bitmap.Bitmap

	// chunkWatermark is the highest location at which a chunk of a file record is known to end.
	chunkWatermark atomic.Uint64
	// isWatermarkIncomplete is set from a checkpoint without a watermark until ListKeysAtRisk has read the headers. It requires filesMutex.
	isWatermarkIncomplete bool

	// committingWriterCount is the number of writers whose chunks may be in both totals and uploadingBytes.
	committingWriterCount atomic.Int32

	hasLostFiles       atomic.Bool
	isAppendingSegment atomic.Bool
	releasesTombstones atomic.Bool
	// unloggedTombstoneCount is the number of tombstones that found no space in the log since the start of the last finished compaction.
	unloggedTombstoneCount atomic.Int64
	// isCompacted is set once this process has finished a compaction, after which the log has every tombstone that GetStats counts.
	isCompacted    atomic.Bool
	incomingKeys   sync.Map // Has a *[]uint32 for each TrackIncomingKeys.
	punched        atomic.Pointer[punchHistory]
	freeKeys       atomic.Pointer[freeKeys]
	retainedFiles  sync.Map // From key to *record; see retention.go.
	journaledFiles sync.Map // From key to record; see OpenJournaledFile.

	mutex  sync.RWMutex
	closed bool
	recordLog

	keyEntries

	checkpointSchedule
}

// recordLog is the extent of the log. ReplicaStore.mutex guards it.
type recordLog struct {
	// segments are in increasing order. Records are appended to the last one.
	segments []*segment
	tail     location
	// needsNewSegment is set while the end of the last segment is unreadable, and takes no records.
	needsNewSegment bool
	// unscannedRanges are changed under filesMutex too; see unscanned.go.
	unscannedRanges []byteRange
	// logEnd follows the last record whose effect on the entries is published.
	logEnd  location
	writers map[*Writer]struct{} // those that have written a chunk
	// uploadingBytes is the space of those writers' chunks.
	uploadingBytes int64
	// writeCount grows with each chunk, and with each batch that has more than tombstones.
	writeCount uint64
}

// keyEntries has what each key holds. ReplicaStore.mutex guards it.
type keyEntries struct {
	// A key's entry is in recentEntries, else in checkpointEntries while a
	// checkpoint writes those, else in the index.
	recentEntries     map[uint32]entry
	checkpointEntries map[uint32]entry
	index             *index // replaced under filesMutex too
	totals            totals
	deferred          deferredTombstones
}

// checkpointSchedule decides when the next checkpoint runs. ReplicaStore.mutex guards it.
type checkpointSchedule struct {
	bytesSinceCheckpoint int64
	checkpointTimer      *time.Timer // nil unless a checkpoint is scheduled
	checkpointIsDue      bool
}

func (d *Disk) newReplica(id ReplicaID, segmentNumbers []uint32) *ReplicaStore {
	r := &ReplicaStore{disk: d, id: id, salt: d.identity.deriveSalt(id), persistSlot: semaphore.NewWeighted(1)}
	r.index = r.newEmptyIndex()
	r.committer.replica = r
	for _, number := range segmentNumbers {
		r.segments = append(r.segments, r.newSegment(number))
		r.tail = makeLocation(number, 0)
	}
	r.logEnd = r.tail
	return r
}

// ID returns the replica's id.
func (r *ReplicaStore) ID() ReplicaID { return r.id }

// Disk returns the disk that stores the replica.
func (r *ReplicaStore) Disk() *Disk { return r.disk }

// Stats describe the contents of a replica.
type Stats struct {
	// SizeBytes is the space that its files take.
	SizeBytes int64
	// GarbageBytes is the part of SizeBytes that Compact would free. It is at least 1 if the log may have content outside its live files.
	GarbageBytes int64
	FileCount    int
}

// GetStats returns the current statistics without I/O.
func (r *ReplicaStore) GetStats() Stats {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	var logBytes int64
	for _, s := range r.segments {
		logBytes += s.records.usedBytes + s.chunks.usedBytes
	}
	loggedTombstoneCount := max(r.countKeptTombstonesLocked()-int(r.unloggedTombstoneCount.Load()), 0)
	contentBytes := r.totals.liveBytes - r.deferred.files.liveBytes + r.uploadingBytes
	neededBytes := contentBytes + computeTombstoneBytes(loggedTombstoneCount)
	garbageBytes := max(logBytes-neededBytes, 0)
	if !r.isCompacted.Load() {
		neededBytes = contentBytes // An earlier process may have left any tombstone only in the index: released, or refused by a full disk.
	}
	if r.mayHaveUnneededContentLocked(neededBytes) {
		garbageBytes = max(garbageBytes, 1)
	}
	return Stats{
		SizeBytes:    logBytes + r.index.getSize(),
		GarbageBytes: garbageBytes,
		FileCount:    r.totals.fileCount - r.deferred.files.fileCount,
	}
}

// mayHaveUnneededContentLocked compares lengths. The allocated size proves nothing: in a sparse copy,
// or on a file system that compresses, the live files take less space than their length.
func (r *ReplicaStore) mayHaveUnneededContentLocked(neededBytes int64) bool {
	if len(r.segments) != 1 {
		return len(r.segments) > 1
	}
	only := r.segments[0]
	return r.committingWriterCount.Load() > 0 || r.tail.offset()+only.chunksEnd-only.freedChunkBytes > neededBytes
}

// ReleaseTombstones lets compaction free a deleted file's key with its record.
// It is for a replica that takes no more uploads, and lasts until the disk is closed.
func (r *ReplicaStore) ReleaseTombstones() { r.releasesTombstones.Store(true) }

// canFreeTombstones reports whether the tombstones so far are released, and durable outside the replica.
func (r *ReplicaStore) canFreeTombstones() bool {
	syncCopies := r.disk.syncTombstoneCopies.Load()
	return r.releasesTombstones.Load() && (syncCopies == nil || (*syncCopies)() == nil)
}

// SetTombstoneSync sets the function that must succeed before a replica frees released tombstones.
func (d *Disk) SetTombstoneSync(syncCopies func() error) { d.syncTombstoneCopies.Store(&syncCopies) }

// countKeptTombstonesLocked returns how many tombstones a compaction would keep.
func (r *ReplicaStore) countKeptTombstonesLocked() int {
	if r.releasesTombstones.Load() {
		return 0
	}
	return r.totals.tombstoneCount
}

// ListKeys returns the keys that hold a file, and those that have a tombstone.
func (r *ReplicaStore) ListKeys() (stored, deleted bitmap.Bitmap, err error) {
	return listKeys(r.scanEntries)
}

func listKeys(scan func(visit func(key uint32, e entry)) error) (stored, deleted bitmap.Bitmap, err error) {
	err = scan(func(key uint32, e entry) {
		switch e.state {
		case stateStored:
			stored.Add(key)
		case stateDeleted:
			deleted.Add(key)
		default:
		}
	})
	return stored, deleted, err
}

// scanEntries calls visit for each key that is not free. It rebuilds the index blocks that it cannot read.
func (r *ReplicaStore) scanEntries(visit func(key uint32, e entry)) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	return r.scanEntriesLocked(visit)
}

// scanAllEntries is scanEntries for a caller that erases what no entry refers to. It fails if the entries may be incomplete.
func (r *ReplicaStore) scanAllEntries(visit func(key uint32, e entry)) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := r.scanEntriesLocked(visit); err != nil {
		return err
	}
	return r.checkFullyScanned()
}

// scanEntriesLocked requires filesMutex.
func (r *ReplicaStore) scanEntriesLocked(visit func(key uint32, e entry)) error {
	if err := r.rescanRanges(); err != nil {
		return err
	}
	return r.scanAndRecount(visit)
}

// entrySnapshot is the entries at one instant. It is valid while filesMutex is held.
type entrySnapshot struct {
	recent map[uint32]entry
	index  *index
	totals totals
}

func (r *ReplicaStore) takeSnapshot() (entrySnapshot, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.closed {
		return entrySnapshot{}, ErrClosed
	}
	return entrySnapshot{maps.Clone(r.recentEntries), r.index, r.totals}, nil
}

func (r *ReplicaStore) scanSnapshot(snapshot entrySnapshot, visit func(key uint32, e entry)) error {
	for key, e := range snapshot.recent {
		visit(key, e)
	}
	visitOlder := func(key uint32, e entry) {
		if _, isSuperseded := snapshot.recent[key]; !isSuperseded {
			visit(key, e)
		}
	}
	damaged, err := snapshot.index.scan(visitOlder)
	if len(damaged) == 0 {
		return err
	}
	rebuilt, err := r.rebuildBlocks(damaged)
	for key, e := range rebuilt {
		visitOlder(key, e)
	}
	return err
}

// findEntry returns what key holds, with at most one read unless that fails.
func (r *ReplicaStore) findEntry(key uint32) (entry, error) {
	e, err := r.findEntryOnce(key)
	if err != nil {
		// The read may have overlapped a write of its block, or the replacement of the file.
		r.overwriteMutex.Lock()
		defer r.overwriteMutex.Unlock()
		e, err = r.findEntryOnce(key)
	}
	if errors.Is(err, ErrUnreadable) {
		return entry{state: stateUnreadable}, nil
	}
	if errors.Is(err, ErrCorrupt) {
		return entry{state: stateLost}, nil
	}
	return e, err
}

func (r *ReplicaStore) findEntryOnce(key uint32) (entry, error) {
	r.mutex.RLock()
	e, found := r.recentEntries[key]
	if !found {
		e, found = r.checkpointEntries[key]
	}
	x, closed, isFullyScanned := r.index, r.closed, len(r.unscannedRanges) == 0
	r.mutex.RUnlock()
	if closed {
		return entry{}, ErrClosed
	}
	if found {
		return e, r.disk.Err()
	}
	e, err := r.readIndexEntry(x, key)
	if e.state == stateFree && !isFullyScanned {
		e.state = stateUnscanned
	}
	return e, err
}

// setEntryLocked changes what key holds.
func (r *ReplicaStore) setEntryLocked(key uint32, previous, next entry) {
	if r.recentEntries == nil {
		r.recentEntries = map[uint32]entry{}
	}
	r.recentEntries[key] = next
	r.totals.replaceEntry(previous, next)
}

func (r *ReplicaStore) checkOpen() error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.closed {
		return ErrClosed
	}
	return nil
}

// close fails later calls, and waits for the commit and the checkpoint in progress.
func (r *ReplicaStore) close() {
	r.mutex.Lock()
	r.closed = true
	if r.checkpointTimer != nil {
		r.checkpointTimer.Stop()
	}
	r.mutex.Unlock()
	r.committer.stop()
	r.deferred.stopTimer()
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.index.close()
	for _, s := range r.segments {
		s.close()
	}
}

// Erase closes the replica and removes its files. After a crash, part of it
// may reappear, and must be erased again.
func (r *ReplicaStore) Erase() error {
	r.close()
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if len(r.segments) == 0 {
		return nil
	}
	err := r.index.remove()
	if err == nil {
		err = r.removeSegmentsBefore(r.tail.segment() + 1)
	}
	if err != nil {
		return fmt.Errorf("erase replica %v: %w", r.id, err)
	}
	r.setIndex(&index{cachedFile: r.index.cachedFile})
	r.disk.mutex.Lock()
	defer r.disk.mutex.Unlock()
	delete(r.disk.replicas, r.id)
	return nil
}
