package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// segment is one generation of a replica's log. Chunks have a file of their
// own, so that a batch does not sync them and recovery need not step over them.
type segment struct {
	number uint32
	// records has the file records and the tombstones.
	records segmentFile
	// chunks is created with the first chunk.
	chunks segmentFile
	// chunksEnd is where the next chunk goes. Guarded by Replica.mutex.
	chunksEnd int64
	// freedChunkBytes are the holes that this process has punched in chunks that it wrote. Guarded by Replica.mutex.
	freedChunkBytes int64
	// chunksCreationNumber is the Disk.createdCount of the chunk file, or 0 before this process needs it.
	chunksCreationNumber atomic.Int64

	// These belong to the batch in progress.
	writeback       writeback
	preallocatedEnd int64
}

// segmentFile is one of a segment's two files. Its embedded handle reads ahead, and syncs for all three.
type segmentFile struct {
	*cachedFile
	// random reads a file's content, since the pages after it usually belong to another.
	random *cachedFile
	// direct writes whole pages past the page cache.
	direct *cachedFile
	// usedBytes is its length minus punched holes. Guarded by Replica.mutex.
	usedBytes int64
}

func (r *ReplicaStore) newSegment(number uint32) *segment {
	return &segment{
		number:  number,
		records: r.disk.newSegmentFile(formatSegmentName(r.id, number, segmentSuffix)),
		chunks:  r.disk.newSegmentFile(formatSegmentName(r.id, number, chunksSuffix)),
	}
}

func (d *Disk) newSegmentFile(name string) segmentFile {
	f := segmentFile{cachedFile: d.newCachedFile(name), random: d.newCachedFile(name), direct: d.newCachedFile(name)}
	f.random.flags, f.direct.flags = vfs.NoReadahead, vfs.Direct
	return f
}

func (f *segmentFile) close() {
	f.cachedFile.close()
	f.random.close()
	f.direct.close()
}

// getFile returns the file that has the records of a kind.
func (s *segment) getFile(kind recordKind) *segmentFile {
	if kind == kindChunk {
		return &s.chunks
	}
	return &s.records
}

func (s *segment) close() {
	s.records.close()
	s.chunks.close()
}

func (r *ReplicaStore) findSegment(at location) (*segment, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, s := range r.segments {
		if s.number == at.segment() {
			return s, nil
		}
	}
	if r.closed {
		return nil, ErrClosed
	}
	return nil, fmt.Errorf("%w: segment %d does not exist", ErrCorrupt, at.segment())
}

// appendSegment directs appends to a new segment. It requires filesMutex.
func (r *ReplicaStore) appendSegment() error {
	next := r.newSegment(r.segments[len(r.segments)-1].number + 1)
	if err := next.records.create(); err != nil {
		return err
	}
	err := r.disk.syncDirectory(r.disk.createdCount.Add(1))
	if err == nil {
		err = r.committer.runBarrier(func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.segments = append(r.segments, next)
			r.tail = makeLocation(next.number, 0)
			r.logEnd, r.needsNewSegment = r.tail, false
		})
	}
	if err != nil {
		return errors.Join(err, next.records.remove())
	}
	return nil
}

// abandonLastSegment follows a write that has failed because the last page of the log is unreadable. Overwriting
// that page would destroy its records, so the log continues in a new segment. The batch in progress calls it.
func (r *ReplicaStore) abandonLastSegment() {
	r.mutex.Lock()
	r.needsNewSegment = true
	r.mutex.Unlock()
	if !r.isAppendingSegment.CompareAndSwap(false, true) {
		return
	}
	r.disk.tasks.Go(func() {
		defer r.isAppendingSegment.Store(false)
		r.filesMutex.Lock()
		defer r.filesMutex.Unlock()
		if r.checkOpen() == nil {
			_ = r.appendSegment() // After a failure, the next batch fails and calls abandonLastSegment again.
		}
	})
}

// allocateRecords returns a range at the end of the log, for whose length the caller has
// reserved space. With isPageAligned, padding makes it start and end at a page boundary.
func (r *ReplicaStore) allocateRecords(length int64, isPageAligned bool) (last *segment, start, end location, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.needsNewSegment {
		r.disk.space.adjust(-length)
		return nil, 0, 0, fmt.Errorf("%w: end of the log: %w", ErrCorrupt, ErrUnreadable)
	}
	if last, err = r.getSegmentWithRoomLocked(length); err != nil {
		return nil, 0, 0, err
	}
	start, end = r.tail, r.tail+location(length)
	if isPageAligned {
		start = makeLocation(last.number, alignUp(r.tail.offset()))
		end = start + location(alignUp(length))
		r.disk.space.adjust(int64(end-r.tail) - length)
		length = int64(end - r.tail)
	}
	r.tail = end
	r.bytesSinceCheckpoint += length
	last.records.usedBytes += length
	r.disk.options.Metrics.writtenBytes.Add(float64(length))
	return last, start, end, nil
}

// allocateChunkPages returns a range at the end of the chunk file, for which the caller has reserved space.
func (r *ReplicaStore) allocateChunkPages(length int64) (*segment, location, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last, err := r.getSegmentWithRoomLocked(length)
	if err != nil {
		return nil, 0, err
	}
	start := makeLocation(last.number, last.chunksEnd)
	last.chunksEnd += length
	r.writeCount++
	last.chunks.usedBytes += length
	r.disk.options.Metrics.writtenBytes.Add(float64(length))
	return last, start, nil
}

// getSegmentWithRoomLocked returns the segment to append length bytes to, or releases
// their reservation. Its ranges are never reused while the replica is open.
func (r *ReplicaStore) getSegmentWithRoomLocked(length int64) (*segment, error) {
	if r.closed {
		r.disk.space.adjust(-length)
		return nil, ErrClosed
	}
	const maxPadding = 2 * vfs.PageSize
	last := r.segments[len(r.segments)-1]
	if max(r.tail.offset(), last.chunksEnd)+length+maxPadding > maxSegmentSize {
		r.disk.space.adjust(-length)
		return nil, fmt.Errorf("%w: replica %v would exceed %d bytes", ErrNoSpace, r.id, int64(maxSegmentSize))
	}
	return last, nil
}

// syncLog makes all completed writes of file records and tombstones durable.
func (r *ReplicaStore) syncLog() error {
	return r.syncSegments(func(s *segment) (*cachedFile, int64) { return s.records.cachedFile, r.creationNumber })
}

// syncChunks makes all completed writes of chunks durable. That precedes the
// record that lists them, so recovery never reads a chunk.
func (r *ReplicaStore) syncChunks() error {
	return r.syncSegments(func(s *segment) (*cachedFile, int64) { return s.chunks.cachedFile, s.chunksCreationNumber.Load() })
}

func (r *ReplicaStore) syncSegments(selectFile func(*segment) (file *cachedFile, creationNumber int64)) error {
	r.mutex.RLock()
	segments := r.segments
	r.mutex.RUnlock()
	for _, s := range segments {
		file, creationNumber := selectFile(s)
		if err := r.disk.syncDirectory(creationNumber); err != nil {
			return err
		}
		// A segment that compaction has removed meanwhile holds nothing that is needed.
		if err := file.sync(); err != nil && (!errors.Is(err, ErrClosed) || r.checkOpen() != nil) {
			return err
		}
	}
	return nil
}

// removeSegmentsBefore requires filesMutex.
func (r *ReplicaStore) removeSegmentsBefore(number uint32) error {
	for len(r.segments) > 0 && r.segments[0].number < number {
		oldest := r.segments[0]
		oldest.close()
		for _, file := range []*segmentFile{&oldest.chunks, &oldest.records} {
			if err := file.removeGradually(); err != nil {
				return err
			}
			r.setUsedBytes(file, 0)
		}
		r.mutex.Lock()
		r.segments = r.segments[1:]
		r.mutex.Unlock()
	}
	return nil
}

// measureFile returns the length of a file, 0 if it does not exist, and accounts for its space.
func (r *ReplicaStore) measureFile(f *segmentFile) (int64, error) {
	var size, allocatedSize int64
	err := f.use(func(file vfs.File) (err error) {
		if size, err = file.Size(); err == nil {
			allocatedSize, err = file.AllocatedSize()
		}
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	r.setUsedBytes(f, min(size, allocatedSize))
	return size, nil
}

func (r *ReplicaStore) setUsedBytes(f *segmentFile, usedBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disk.space.adjust(usedBytes - f.usedBytes)
	f.usedBytes = usedBytes
}
