// Package wal is a checksummed write-ahead log of opaque records, stored in numbered segments.
//
// The caller groups records into a Batch, which costs one write and one fdatasync. A batch is synced
// before the next is written, so a crash can tear only the last one. Damage anywhere else is
// corruption, and is reported instead of truncated.
package wal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// ErrCorrupt reports that data which had been synced is damaged or missing.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

const segmentSuffix = ".wal"

// zeros is written ahead of the frames. Syncing an overwrite needs no file system journal commit,
// unlike syncing an append or a write to a range that was only allocated.
var zeros [256 << 10]byte

// largeBatchSize is the size from which writing a batch twice, first as zeros, costs more than it saves.
const largeBatchSize = 32 << 10

// Writer appends to a log. It is not safe for concurrent use.
type Writer struct {
	fs        vfs.FS
	directory string
	file      vfs.File // nil until the first Rotate
	segment   uint64
	offset    int64 // the end of the last frame
	fileSize  int64
	// err is permanent: a failed sync may drop its pages, and a retry would then report success.
	err error
}

// Segment returns the number of the newest segment, or 0 if the log has none.
func (w *Writer) Segment() uint64 { return w.segment }

// Rotate starts the segment Segment()+1 with batch, durably and atomically. Segments below
// oldestSegment stop being part of the log, and RemoveSegments may delete them.
func (w *Writer) Rotate(batch *Batch, oldestSegment uint64) error {
	if w.err == nil {
		w.err = w.createSegment(batch, segmentHeader{w.segment + 1, oldestSegment, w.offset})
	}
	return w.err
}

func (w *Writer) createSegment(batch *Batch, header segmentHeader) error {
	if err := w.Close(); err != nil {
		return err
	}
	path := formatSegmentPath(w.directory, header.number)
	file, err := w.fs.OpenFile(path+vfs.TemporarySuffix, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	w.file, w.segment, w.offset, w.fileSize = file, header.number, segmentHeaderSize, segmentHeaderSize
	if _, err := file.WriteAt(header.encode(), 0); err != nil {
		return err
	}
	if err := w.writeFrame(batch); err != nil {
		return err
	}
	if err := w.fs.Rename(path+vfs.TemporarySuffix, path); err != nil {
		return err
	}
	return w.fs.SyncDir(w.directory)
}

// Commit durably appends batch to the segment that the last Rotate started.
func (w *Writer) Commit(batch *Batch) error {
	if w.err == nil {
		w.err = w.writeFrame(batch)
	}
	return w.err
}

func (w *Writer) writeFrame(batch *Batch) error {
	end := w.offset + int64(batch.Size())
	if batch.Size() > 0 {
		encodeFrameHeader(batch.frame, w.segment, w.offset)
		if _, err := w.file.WriteAt(batch.frame, w.offset); err != nil {
			return err
		}
	}
	if end+frameHeaderSize > w.fileSize && batch.Size() < largeBatchSize {
		// The extent grows with the segment, so that a nearly idle log stays small.
		extent := zeros[:min(end, int64(len(zeros)))]
		if _, err := w.file.WriteAt(extent, end); err != nil {
			return err
		}
		w.fileSize = end + int64(len(extent))
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.offset = end
	return writeSyncMark(w.file, w.segment, end)
}

// writeSyncMark records that the frames before offset were synced, so that damage to the last of
// them is not taken for a torn write. The mark itself need not be durable.
func writeSyncMark(file vfs.File, segment uint64, offset int64) error {
	var mark [frameHeaderSize]byte
	encodeFrameHeader(mark[:], segment, offset)
	_, err := file.WriteAt(mark[:], offset)
	return err
}

// Close releases the open segment.
func (w *Writer) Close() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}

// RemoveSegments deletes the segments below an oldestSegment that Rotate has recorded. It may run
// concurrently with a Writer, which keeps slow unlinks away from commits.
func RemoveSegments(fs vfs.FS, directory string, oldestSegment uint64) error {
	segments, err := listSegments(fs, directory)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if segment >= oldestSegment {
			break
		}
		if err := fs.Remove(formatSegmentPath(directory, segment)); err != nil {
			return err
		}
	}
	return nil
}

func formatSegmentPath(directory string, segment uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%016x%s", segment, segmentSuffix))
}

// listSegments returns the segment numbers in directory in ascending order.
func listSegments(fs vfs.FS, directory string) ([]uint64, error) {
	names, err := fs.ReadDir(directory)
	var segments []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if segment, err := strconv.ParseUint(digits, 16, 64); isSegment && len(digits) == 16 && err == nil {
			segments = append(segments, segment)
		}
	}
	return segments, err
}
