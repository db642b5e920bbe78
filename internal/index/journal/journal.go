// Package journal stores the committed commands of the name index by sequence number. It is the
// write-ahead log of the index's store, and the source from which peers catch up.
//
// A segment is named by its first sequence, in 16 hexadecimal digits, and ".journal". It consists of
// records with consecutive sequences. Integers are little-endian, and the CRC-32C covers all that
// follows it in the record:
//
//	| checksum 4 | command size 4 | sequence 8 | command |
//
// A segment is synced before the next one is created, so Open reads only the newest, and truncates it
// at its first invalid record. The journal does not distinguish a torn write from corruption there:
// its user must store elsewhere how far it was synced.
package journal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const segmentSuffix = ".journal"

type segment struct {
	firstSequence uint64
	size          int64
}

// Journal is safe for concurrent use. Its mutexes are locked in the order of their declaration.
type Journal struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64

	// syncMutex serializes Sync and Trim. Replacing file requires it and writeMutex.
	syncMutex  sync.Mutex
	writeMutex sync.Mutex
	file       vfs.File
	// err is permanent: a failed sync may drop its pages, and a retry would then report success.
	err error

	// mutex is never held during I/O.
	mutex           sync.Mutex
	segments        []segment
	buffer          []byte // the records above writtenSequence
	writtenSequence uint64
	lastSequence    uint64
}

// Create durably creates an empty journal whose first command will have firstSequence.
func Create(fileSystem vfs.FS, directory string, firstSequence uint64) error {
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(fileSystem, formatSegmentPath(directory, firstSequence), nil)
}

// Open opens the journal in directory. Sync starts a new segment once the newest has segmentBytes.
func Open(fileSystem vfs.FS, directory string, segmentBytes int64) (*Journal, error) {
	j := &Journal{fs: fileSystem, directory: directory, segmentBytes: segmentBytes}
	if err := j.loadSegments(); err != nil {
		return nil, err
	}
	newest := &j.segments[len(j.segments)-1]
	path := formatSegmentPath(directory, newest.firstSequence)
	content, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return nil, wrapReadError(err)
	}
	records, size := DecodeRecords(content, newest.firstSequence)
	newest.size = int64(size)
	j.lastSequence = newest.firstSequence - 1 + uint64(len(records))
	j.writtenSequence = j.lastSequence
	if j.file, err = fileSystem.OpenFile(path, 0); err != nil {
		return nil, err
	}
	// A process that crashed in rotateSegment may have left the newest name unsynced.
	if err := errors.Join(j.file.Truncate(newest.size), fileSystem.SyncDir(directory)); err != nil {
		return nil, errors.Join(err, j.file.Close())
	}
	return j, nil
}

func (j *Journal) loadSegments() error {
	names, err := j.fs.ReadDir(j.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		path := filepath.Join(j.directory, name)
		sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
		if err != nil || sequence == 0 || path != formatSegmentPath(j.directory, sequence) {
			continue
		}
		file, err := j.fs.OpenFile(path, 0)
		if err != nil {
			return err
		}
		size, err := file.Size()
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		j.segments = append(j.segments, segment{sequence, size})
	}
	if len(j.segments) == 0 {
		return fmt.Errorf("%w: %s has no segment", ErrCorrupt, j.directory)
	}
	return nil
}

func formatSegmentPath(directory string, firstSequence uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%016x%s", firstSequence, segmentSuffix))
}

// GetRange returns the sequences of the oldest and the newest command. If there is none, last is first-1.
func (j *Journal) GetRange() (first, last uint64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.segments[0].firstSequence, j.lastSequence
}

// Append copies record to a buffer, and never waits for the disk. It ignores a sequence that was
// already appended, and refuses one that would leave a gap.
func (j *Journal) Append(record Record) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	switch {
	case record.Sequence > j.lastSequence+1:
		return fmt.Errorf("command has sequence %d, expected at most %d", record.Sequence, j.lastSequence+1)
	case len(record.Command) > MaxCommandSize:
		return fmt.Errorf("command %d has %d bytes, expected at most %d", record.Sequence, len(record.Command), MaxCommandSize)
	case record.Sequence > j.lastSequence:
		j.buffer, j.lastSequence = record.AppendTo(j.buffer), record.Sequence
	}
	return nil
}

// Flush writes the appended commands without a sync, which makes them visible to Read.
func (j *Journal) Flush() error {
	j.writeMutex.Lock()
	defer j.writeMutex.Unlock()
	j.mutex.Lock()
	buffer, sequence, offset := j.buffer, j.lastSequence, j.segments[len(j.segments)-1].size
	j.buffer = nil
	j.mutex.Unlock()
	if j.err != nil || len(buffer) == 0 {
		return j.err
	}
	if _, j.err = j.file.WriteAt(buffer, offset); j.err != nil {
		return j.err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.segments[len(j.segments)-1].size += int64(len(buffer))
	j.writtenSequence = sequence
	return nil
}

// Sync makes the appended commands durable. It delays Flush only while it starts a new segment.
func (j *Journal) Sync() error {
	j.syncMutex.Lock()
	defer j.syncMutex.Unlock()
	if err := j.Flush(); err != nil {
		return err
	}
	err := j.file.Sync()
	j.writeMutex.Lock()
	defer j.writeMutex.Unlock()
	if j.err = cmp.Or(j.err, err); j.err == nil {
		j.err = j.rotateSegment()
	}
	return j.err
}

// rotateSegment starts a new segment if the newest is full.
func (j *Journal) rotateSegment() error {
	j.mutex.Lock()
	size, nextSequence := j.segments[len(j.segments)-1].size, j.writtenSequence+1
	j.mutex.Unlock()
	if size < j.segmentBytes {
		return nil
	}
	// A Flush may have followed the caller's sync.
	if err := j.file.Sync(); err != nil {
		return err
	}
	file, err := j.fs.OpenFile(formatSegmentPath(j.directory, nextSequence), os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	file, j.file = j.file, file
	j.mutex.Lock()
	j.segments = append(j.segments, segment{firstSequence: nextSequence})
	j.mutex.Unlock()
	return errors.Join(file.Close(), j.fs.SyncDir(j.directory))
}

// Trim removes the oldest segments. It keeps every command above flushedSequence, and at least retentionBytes.
func (j *Journal) Trim(flushedSequence uint64, retentionBytes int64) error {
	j.syncMutex.Lock()
	defer j.syncMutex.Unlock()
	j.mutex.Lock()
	oldestIndex := len(j.segments) - 1
	for keptBytes := int64(0); oldestIndex > 0; oldestIndex-- {
		oldest := j.segments[oldestIndex]
		if keptBytes += oldest.size; keptBytes >= retentionBytes && oldest.firstSequence <= flushedSequence+1 {
			break
		}
	}
	obsolete := j.segments[:oldestIndex]
	j.segments = j.segments[oldestIndex:]
	j.mutex.Unlock()
	for _, segment := range obsolete {
		// Each removal is synced, so that a power loss leaves no gap.
		if err := errors.Join(j.fs.Remove(formatSegmentPath(j.directory, segment.firstSequence)), j.fs.SyncDir(j.directory)); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the newest segment without a sync. Only Read and GetRange may run during or after it.
func (j *Journal) Close() error { return j.file.Close() }
