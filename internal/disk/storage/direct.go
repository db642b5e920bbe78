package storage

import (
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// This file writes batches past the page cache. See journal/large-records.md.

const (
	// maxCachedRecordLength separates the records that are always written to the page cache from large ones.
	maxCachedRecordLength = 32 << 10
	// This many large records and bytes in one batch mean that uploads are waiting for the disk. Until then a
	// photo that is likely to be read soon is cached too, because a seek costs more than the copy.
	minBacklogRecordCount = 3
	minBacklogBytes       = 1 << 20
	// minPaddedLength is the length from which a page or two of padding is worth a copy of the content.
	minPaddedLength = 256 << 10
	// stagingBuffersPerWrite bounds the memory of a direct write, and keeps several requests in the device's queue.
	stagingBuffersPerWrite = 4
)

var zeroPage [vfs.PageSize]byte

// needsDirectWrite reports whether the requests of the batch bypass the page cache.
func (b *batch) needsDirectWrite() bool {
	var totalBytes, largeBytes, coldBytes, largeCount int
	for _, q := range b.requests {
		if q.header == nil {
			continue
		}
		length := q.header.recordLength()
		totalBytes += length
		if q.operation == operationStore && length > maxCachedRecordLength {
			largeCount, largeBytes = largeCount+1, largeBytes+length
			if q.isCold || b.replica.disk.options.DirectLargeFiles {
				coldBytes += length
			}
		}
	}
	isBacklog := largeCount >= minBacklogRecordCount && largeBytes >= minBacklogBytes
	return 2*largeBytes > totalBytes && (isBacklog || coldBytes == largeBytes && coldBytes > minPaddedLength)
}

// measurePadding returns the length of the zeros before the next record. They move
// a long payload to a page boundary, so that the device can read it where it is.
func (b *batch) measurePadding(h header, payload [][]byte) int64 {
	if !b.isDirect || h.payloadLength() < minPaddedLength || !vfs.IsAligned(payload[0]) {
		return 0
	}
	payloadOffset := b.length + int64(len(h))
	return alignUp(payloadOffset) - payloadOffset
}

// writeRecordsDirect writes the concatenation of buffers at a page boundary with direct I/O, padded to whole pages.
func (f *segmentFile) writeRecordsDirect(offset int64, buffers [][]byte) error {
	w := directWriter{file: f, offset: offset}
	for _, content := range buffers {
		if len(w.run)%vfs.PageSize == 0 && len(content) >= vfs.PageSize && vfs.IsAligned(content) {
			length := alignDown(int64(len(content)))
			w.endRun()
			w.pages, content = append(w.pages, content[:length]), content[length:]
		}
		if err := w.stage(content); err != nil {
			return err
		}
	}
	return w.flush()
}

// directWriter collects the pages of one system call. Content that is not aligned both
// in memory and in the file is copied to staging buffers.
type directWriter struct {
	file    *segmentFile
	offset  int64
	pages   [][]byte
	staging []*bufferpool.Buffer
	// run is the staged content that follows pages. Its capacity is the rest of the last staging buffer.
	run []byte
}

func (w *directWriter) stage(content []byte) error {
	for len(content) > 0 {
		if len(w.run) == cap(w.run) {
			if w.endRun(); len(w.staging) == stagingBuffersPerWrite {
				if err := w.flush(); err != nil {
					return err
				}
			}
			buffer := w.file.disk.getStagingBuffer()
			w.staging, w.run = append(w.staging, buffer), buffer.Bytes[:0:ExtentSize]
		}
		count := min(len(content), cap(w.run)-len(w.run))
		w.run, content = append(w.run, content[:count]...), content[count:]
	}
	return nil
}

func (w *directWriter) endRun() {
	if len(w.run) > 0 {
		padded := padToPage(w.run)
		w.pages, w.run = append(w.pages, padded), padded[len(padded):]
	}
}

// flush writes what has been collected, and releases the staging buffers.
func (w *directWriter) flush() error {
	w.endRun()
	err := w.file.writeDirect(w.offset, w.pages...)
	for _, buffer := range w.staging {
		buffer.Release()
	}
	*w = directWriter{file: w.file, offset: w.offset + int64(sumLengths(w.pages))}
	return err
}

func (f *segmentFile) writeDirect(offset int64, pages ...[]byte) error {
	defer f.isDirty.Store(true)
	return f.direct.writeAt(offset, pages...)
}
