package storage

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"
)

// Replica is one copy of a volume: a map from keys to immutable files.
type Replica struct {
	disk      *Disk
	id        ReplicaID
	salt      salt
	index     indexFile
	committer committer
	// creationNumber is the Disk.createdCount of the first segment's record file.
	creationNumber int64

	// Locks are taken in the order compactionMutex, Writer.mutex, filesMutex, mutex.
	compactionMutex sync.Mutex
	// filesMutex is held to write or scan the index, and to create or remove a file.
	filesMutex sync.Mutex

	mutex  sync.RWMutex
	closed bool
	// segments are in increasing order. Records are appended to the last one.
	segments []*segment
	tail     location
	// logEnd follows the last record whose effect on the entries is published.
	logEnd  location
	writers map[*Writer]struct{} // those that have written a chunk
	// uploadingBytes is the space of those writers' chunks.
	uploadingBytes int64

	// A key's entry is in recentEntries, else in checkpointEntries while a
	// checkpoint writes those, else among the first entryCount of the index.
	recentEntries     map[uint32]entry
	checkpointEntries map[uint32]entry
	entryCount        int64
	totals            totals

	bytesSinceCheckpoint int64
	checkpointTimer      *time.Timer // nil unless a checkpoint is scheduled
	checkpointIsDue      bool
}

func (d *Disk) newReplica(id ReplicaID, segmentNumbers []uint32) *Replica {
	r := &Replica{disk: d, id: id, salt: salt(salt(d.identity.Salt).hash(uint64(id.Volume)<<32 | uint64(id.Replica)))}
	r.index = indexFile{d.newCachedFile(id.String() + indexSuffix), r.salt}
	r.committer.replica = r
	for _, number := range segmentNumbers {
		r.segments = append(r.segments, r.newSegment(number))
		r.tail = makeLocation(number, 0)
	}
	r.logEnd = r.tail
	return r
}

// ID returns the replica's id.
func (r *Replica) ID() ReplicaID { return r.id }

// Disk returns the disk that stores the replica.
func (r *Replica) Disk() *Disk { return r.disk }

// Stats describe the contents of a replica.
type Stats struct {
	// SizeBytes is the space that its files take.
	SizeBytes int64
	// GarbageBytes is the part of SizeBytes that Compact would free.
	GarbageBytes int64
	FileCount    int
}

// GetStats returns the current statistics without I/O.
func (r *Replica) GetStats() Stats {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	var logBytes int64
	for _, s := range r.segments {
		logBytes += s.records.usedBytes + s.chunks.usedBytes
	}
	neededBytes := r.totals.liveBytes + r.uploadingBytes + computeTombstoneBytes(r.totals.tombstoneCount)
	return Stats{
		SizeBytes:    logBytes + r.entryCount*entrySize,
		GarbageBytes: max(logBytes-neededBytes, 0),
		FileCount:    r.totals.fileCount,
	}
}

// ListKeys returns the keys that hold a file, and those that have a tombstone.
func (r *Replica) ListKeys() (stored, deleted Bitmap, err error) {
	err = r.scanEntries(func(key uint32, e entry) {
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

// scanEntries calls visit for each key that is not free, as of one instant.
func (r *Replica) scanEntries(visit func(key uint32, e entry)) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	return r.scanEntriesLocked(visit)
}

func (r *Replica) scanEntriesLocked(visit func(key uint32, e entry)) error {
	r.mutex.RLock()
	recent, entryCount, closed := maps.Clone(r.recentEntries), r.entryCount, r.closed
	r.mutex.RUnlock()
	if closed {
		return ErrClosed
	}
	for key, e := range recent {
		visit(key, e)
	}
	return r.index.scan(entryCount, func(key uint32, e entry) {
		if _, superseded := recent[key]; !superseded {
			visit(key, e)
		}
	})
}

// findEntry returns what key holds, with at most one read unless the entry looks corrupt.
func (r *Replica) findEntry(key uint32) (entry, error) {
	e, err := r.findEntryOnce(key)
	if e.state == stateLost {
		// The read may have overlapped a checkpoint's write of this entry.
		return r.findEntryOnce(key)
	}
	return e, err
}

func (r *Replica) findEntryOnce(key uint32) (entry, error) {
	r.mutex.RLock()
	e, found := r.recentEntries[key]
	if !found {
		e, found = r.checkpointEntries[key]
	}
	entryCount, closed := r.entryCount, r.closed
	r.mutex.RUnlock()
	if closed {
		return entry{}, ErrClosed
	}
	if found || int64(key) >= entryCount {
		return e, r.disk.Err()
	}
	e, err := r.index.readEntry(key)
	if errors.Is(err, ErrCorrupt) {
		return entry{state: stateLost}, nil
	}
	return e, err
}

// setEntryLocked changes what key holds.
func (r *Replica) setEntryLocked(key uint32, previous, next entry) {
	if r.recentEntries == nil {
		r.recentEntries = map[uint32]entry{}
	}
	r.recentEntries[key] = next
	r.totals.replaceEntry(previous, next)
}

func (r *Replica) checkOpen() error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.closed {
		return ErrClosed
	}
	return nil
}

// close fails later calls, and waits for the commit and the checkpoint in progress.
func (r *Replica) close() {
	r.mutex.Lock()
	r.closed = true
	if r.checkpointTimer != nil {
		r.checkpointTimer.Stop()
	}
	r.mutex.Unlock()
	r.committer.stop()
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.index.close()
	for _, s := range r.segments {
		s.close()
	}
}

// Erase closes the replica and removes its files. After a crash, part of it
// may reappear, and must be erased again.
func (r *Replica) Erase() error {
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
	r.setEntryCount(0)
	r.disk.mutex.Lock()
	defer r.disk.mutex.Unlock()
	delete(r.disk.replicas, r.id)
	return nil
}

func (r *Replica) setEntryCount(entryCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disk.space.adjust((entryCount - r.entryCount) * entrySize)
	r.entryCount = entryCount
}
