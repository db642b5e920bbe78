package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// segment is one generation of a replica's log. Chunks have a file of their
// own, so that small files neither wait for their writeback nor share pages with
// their direct writes, and so that recovery need not step over them.
type segment struct {
	number uint32
	// records has the file records and the tombstones.
	records segmentFile
	// chunks is created with the first chunk, and is written through chunkWriter.
	chunks      segmentFile
	chunkWriter *cachedFile
	// chunkWriteMutex serializes buffered writes, which would otherwise spin on the kernel's lock of the inode.
	chunkWriteMutex sync.Mutex
	// chunksEnd is where the next chunk goes. Guarded by Replica.mutex.
	chunksEnd int64
	// chunksCreationNumber is the Disk.createdCount of the chunk file, or 0 before this process needs it.
	chunksCreationNumber atomic.Int64

	writeback writeback
}

type segmentFile struct {
	*cachedFile
	// usedBytes is its length minus punched holes. Guarded by Replica.mutex.
	usedBytes int64
}

func (r *Replica) newSegment(number uint32) *segment {
	chunksName := formatSegmentName(r.id, number, chunksSuffix)
	s := &segment{
		number:      number,
		records:     segmentFile{cachedFile: r.disk.newCachedFile(formatSegmentName(r.id, number, segmentSuffix))},
		chunks:      segmentFile{cachedFile: r.disk.newCachedFile(chunksName)},
		chunkWriter: r.disk.newCachedFile(chunksName),
	}
	// The pages after a chunk usually belong to another file.
	s.chunks.flags = vfs.NoReadahead
	if r.disk.options.DirectLargeFiles {
		s.chunkWriter.flags = vfs.Direct
	}
	return s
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
	s.chunkWriter.close()
}

func (r *Replica) findSegment(at location) (*segment, error) {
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

// allocate returns a range at the end of the log, for which the caller has
// reserved space. Ranges are never reused while the replica is open.
func (r *Replica) allocate(kind recordKind, length int64) (*segment, location, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		r.disk.space.adjust(-length)
		return nil, 0, ErrClosed
	}
	last := r.segments[len(r.segments)-1]
	if max(r.tail.offset(), last.chunksEnd)+length > maxSegmentSize {
		r.disk.space.adjust(-length)
		return nil, 0, fmt.Errorf("%w: replica %v would exceed %d bytes", ErrNoSpace, r.id, int64(maxSegmentSize))
	}
	at := r.tail
	if kind == kindChunk {
		at = makeLocation(last.number, last.chunksEnd)
		last.chunksEnd += length
	} else {
		r.tail += location(length)
		r.bytesSinceCheckpoint += length
	}
	last.getFile(kind).usedBytes += length
	r.disk.options.Metrics.writtenBytes.Add(float64(length))
	return last, at, nil
}

// syncLog makes all completed writes of file records and tombstones durable.
func (r *Replica) syncLog() error {
	return r.syncSegments(func(s *segment) (*cachedFile, int64) { return s.records.cachedFile, r.creationNumber })
}

// syncChunks makes all completed writes of chunks durable. That precedes the
// record that lists them, so recovery never reads a chunk.
func (r *Replica) syncChunks() error {
	return r.syncSegments(func(s *segment) (*cachedFile, int64) { return s.chunkWriter, s.chunksCreationNumber.Load() })
}

func (r *Replica) syncSegments(selectFile func(*segment) (file *cachedFile, creationNumber int64)) error {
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
func (r *Replica) removeSegmentsBefore(number uint32) error {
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
func (r *Replica) measureFile(f *segmentFile) (int64, error) {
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

func (r *Replica) setUsedBytes(f *segmentFile, usedBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disk.space.adjust(usedBytes - f.usedBytes)
	f.usedBytes = usedBytes
}
