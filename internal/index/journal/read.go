package journal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// ErrTrimmed reports a read of a command that precedes the oldest segment.
var ErrTrimmed = errors.New("command journal is trimmed")

// Cursor remembers where a Read ended, so that a Read of the next command need not scan its segment.
// Its zero value is valid. It belongs to one Journal.
type Cursor struct {
	segmentSequence, sequence uint64
	offset                    int64
}

// Read returns the flushed commands from firstSequence on: at most maxBytes, but at least one if there is one.
func (j *Journal) Read(cursor *Cursor, firstSequence uint64, maxBytes int64) ([]Record, error) {
	source, isWritten, err := j.findSegment(firstSequence)
	if !isWritten {
		return nil, err
	}
	path := formatSegmentPath(j.directory, source.firstSequence)
	file, err := j.fs.OpenFile(path, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrTrimmed, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if cursor.segmentSequence != source.firstSequence || cursor.sequence > firstSequence {
		*cursor = Cursor{segmentSequence: source.firstSequence, sequence: source.firstSequence}
	}
	for readBytes := max(maxBytes, headerSize); ; {
		data := make([]byte, min(readBytes, source.size-cursor.offset))
		count, err := file.ReadAt(data, cursor.offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, wrapReadError(err)
		}
		records, size := DecodeRecords(data[:count], cursor.sequence)
		if size == 0 {
			if count < headerSize || decodeRecordSize(data) <= readBytes || decodeRecordSize(data) > headerSize+MaxCommandSize {
				return nil, fmt.Errorf("%w: %s has no valid command %d at offset %d", ErrCorrupt, path, cursor.sequence, cursor.offset)
			}
			readBytes = decodeRecordSize(data)
			continue
		}
		cursor.sequence += uint64(len(records))
		cursor.offset += int64(size)
		if cursor.sequence > firstSequence {
			return records[firstSequence-records[0].Sequence:], nil
		}
		readBytes = max(maxBytes, headerSize)
	}
}

// wrapReadError reports an unreadable sector as ErrCorrupt.
func wrapReadError(err error) error {
	if vfs.ClassifyError(err) == vfs.ClassFault {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (j *Journal) findSegment(sequence uint64) (_ segment, isWritten bool, _ error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	count := sort.Search(len(j.segments), func(index int) bool { return j.segments[index].firstSequence > sequence })
	if count == 0 {
		return segment{}, false, fmt.Errorf("%w: command %d precedes command %d", ErrTrimmed, sequence, j.segments[0].firstSequence)
	}
	return j.segments[count-1], sequence <= j.writtenSequence, nil
}
