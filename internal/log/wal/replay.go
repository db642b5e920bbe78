package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// ReplayFunc receives a record and the number of its segment. It may keep record.
type ReplayFunc func(segment uint64, record []byte) error

// Open passes the records of the log in directory to replay, oldest first, and makes them durable.
// It drops a torn last batch. The first write to the result must be a Rotate.
func Open(fileSystem vfs.FS, directory string, replay ReplayFunc) (*Writer, error) {
	writer := &Writer{fs: fileSystem, directory: directory}
	segments, err := listSegments(fileSystem, directory)
	if err != nil || len(segments) == 0 {
		return writer, err
	}
	newest, err := writer.readHeader(segments[len(segments)-1])
	if err != nil {
		return nil, err
	}
	for writer.segment = newest.oldestSegment; ; writer.segment++ {
		if err := writer.replaySegment(newest, replay); err != nil {
			return nil, err
		}
		if writer.segment == newest.number {
			// A process that crashed in Rotate may have left the rename unsynced.
			return writer, fileSystem.SyncDir(directory)
		}
	}
}

func (w *Writer) readHeader(segment uint64) (segmentHeader, error) {
	file, err := w.fs.OpenFile(formatSegmentPath(w.directory, segment), 0)
	if err != nil {
		return segmentHeader{}, err
	}
	defer file.Close()
	data := make([]byte, segmentHeaderSize)
	size, err := file.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return segmentHeader{}, err
	}
	return decodeSegmentHeader(data[:size], segment)
}

// replaySegment replays w.segment and moves w.offset from the end of the previous segment to its end.
func (w *Writer) replaySegment(newest segmentHeader, replay ReplayFunc) error {
	content, err := vfs.ReadFile(w.fs, formatSegmentPath(w.directory, w.segment))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, w.segment)
	}
	if err != nil {
		return err
	}
	header, err := decodeSegmentHeader(content, w.segment)
	if err != nil {
		return err
	}
	if w.segment != newest.oldestSegment && header.previousSize != w.offset {
		return fmt.Errorf("%w: segment %d is valid up to offset %d, expected %d",
			ErrCorrupt, w.segment-1, w.offset, header.previousSize)
	}
	w.offset = segmentHeaderSize
	lastFrameOffset := w.offset
	for {
		payload, valid := decodeFrame(content, w.segment, w.offset)
		if !valid || len(payload) == 0 {
			break
		}
		if err := w.replayPayload(payload, replay); err != nil {
			return err
		}
		lastFrameOffset = w.offset
		w.offset += int64(frameHeaderSize + len(payload))
	}
	if w.segment != newest.number {
		return nil
	}
	for offset := w.offset + 1; offset < int64(len(content)); offset++ {
		if _, valid := decodeFrame(content, w.segment, offset); valid {
			return fmt.Errorf("%w: segment %d has an invalid frame at offset %d and a valid one at offset %d",
				ErrCorrupt, w.segment, w.offset, offset)
		}
	}
	return w.rewriteTail(content[lastFrameOffset:w.offset], lastFrameOffset)
}

func (w *Writer) replayPayload(payload []byte, replay ReplayFunc) error {
	for len(payload) > 0 {
		if len(payload) < recordHeaderSize || int64(byteOrder.Uint32(payload)) > int64(len(payload)-recordHeaderSize) {
			return fmt.Errorf("%w: a record overruns the frame at offset %d of segment %d", ErrCorrupt, w.offset, w.segment)
		}
		end := recordHeaderSize + int(byteOrder.Uint32(payload))
		if err := replay(w.segment, payload[recordHeaderSize:end:end]); err != nil {
			return err
		}
		payload = payload[end:]
	}
	return nil
}

// rewriteTail makes the last frame durable and cuts off what follows it. Syncing is not enough:
// after a failed sync, the page cache may hold the frame in pages that are marked clean.
func (w *Writer) rewriteTail(lastFrame []byte, offset int64) error {
	file, err := w.fs.OpenFile(formatSegmentPath(w.directory, w.segment), 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(lastFrame, offset); err != nil {
		return err
	}
	if err := file.Truncate(w.offset); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	// The truncation may have freed the block of the mark, which need not be durable.
	if err := writeSyncMark(file, w.segment, w.offset); vfs.ClassifyError(err) != vfs.ClassNoSpace {
		return err
	}
	return nil
}
