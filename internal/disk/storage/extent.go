package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// An extent is a chunk without a header. Its checksums lie between its blocks,
// so one read of the device returns any range and all that verifies it.
//
//	checksum (4), block (8 KiB), checksum (4), ..., block (8 KiB), checksum (4), zeros to the end of a page
//
// A checksum is the CRC-32C of the file's content before it, XOR a salted hash of the upload id and the number
// of the next block. That binds a block to its file and its offset, but not to a location, so compaction only copies it.
const (
	// ExtentSize is the content length of all but the last extent of a file.
	ExtentSize      = 4 << 20
	extentBlockSize = 8 << 10

	// maxStagingDelay bounds how long a slow stream keeps a staging buffer. The incomplete extent is then written.
	maxStagingDelay = 250 * time.Millisecond
)

// locateChecksum returns the offset in an extent of the checksum before the block at contentOffset.
func locateChecksum(contentOffset int) int {
	return contentOffset + contentOffset/extentBlockSize*checksumSize
}

// measureExtent returns the length of whole blocks of content with their checksums.
func measureExtent(contentLength int) int { return locateChecksum(contentLength) + checksumSize }

func (s salt) getChecksumMask(uploadID uint32, fileOffset int64) uint32 {
	return uint32(s.hash(uint64(uploadID)<<32 | uint64(fileOffset/extentBlockSize)))
}

// verifyExtentBlocks returns an ErrCorrupt unless encoded is the extent's blocks from blocksStart on, with their checksums.
func (c chunk) verifyExtentBlocks(s salt, blocksStart int, encoded []byte) error {
	offset := c.start + int64(blocksStart)
	checksum := binary.LittleEndian.Uint32(encoded) ^ s.getChecksumMask(c.uploadID, offset)
	for rest := encoded[checksumSize:]; len(rest) > 0; rest, offset = rest[extentBlockSize+checksumSize:], offset+extentBlockSize {
		checksum = crc32.Update(checksum, castagnoli, rest[:extentBlockSize])
		if checksum != binary.LittleEndian.Uint32(rest[extentBlockSize:])^s.getChecksumMask(c.uploadID, offset+extentBlockSize) {
			return fmt.Errorf("%w: checksum mismatch near content offset %d", ErrCorrupt, offset)
		}
	}
	return nil
}

func (f *Reader) readFromExtent(c chunk, offset, length int64) ([]byte, error) {
	s, err := f.replica.findSegment(c.location)
	if err != nil {
		return nil, err
	}
	read := planRead(int(offset-c.start), length, c.length, extentBlockSize)
	blocksLength := read.blocksEnd - read.blocksStart
	encoded := f.resizeWindow(measureExtent(blocksLength))
	if err := s.chunks.random.readAt(c.location.offset()+int64(locateChecksum(read.blocksStart)), encoded); err != nil {
		return nil, err
	}
	if err := c.verifyExtentBlocks(f.replica.salt, read.blocksStart, encoded); err != nil {
		return nil, err
	}
	for start := 0; start < blocksLength; start += extentBlockSize {
		copy(encoded[start:][:extentBlockSize], encoded[measureExtent(start):])
	}
	return read.trimBlocks(encoded), nil
}

// openExtent is the extent that a Writer is filling.
type openExtent struct {
	// contentLength is the content so far, of which the device has been sent writtenLength.
	contentLength, writtenLength int
	// staging has the rest, at its offsets in the extent. It is nil if there is none.
	staging *bufferpool.Buffer
	// lastPage is the written part of the last page, which the next write repeats.
	lastPage []byte
	timer    *time.Timer
}

// getUnwrittenOffset returns the offset of the first page that the next write has.
func (e *openExtent) getUnwrittenOffset() int64 {
	return alignDown(int64(measureExtent(e.writtenLength)))
}

func (e *openExtent) releaseStaging() {
	if e.staging != nil {
		e.timer.Stop()
		e.staging.Release()
		e.staging = nil
	}
}

func (w *Writer) appendExtentBlockLocked(block []byte) error {
	e := &w.extent
	if e.staging == nil {
		e.staging, e.timer = w.replica.disk.getStagingBuffer(), w.replica.disk.tasks.AfterFunc(maxStagingDelay, w.Flush)
		copy(e.staging.Bytes[e.getUnwrittenOffset():], e.lastPage)
		w.stageChecksumLocked()
	}
	copy(e.staging.Bytes[measureExtent(e.contentLength):], block)
	e.contentLength += extentBlockSize
	w.chunksLength, w.chunksChecksum = w.chunksLength+extentBlockSize, crc32.Update(w.chunksChecksum, castagnoli, block)
	w.stageChecksumLocked()
	if e.contentLength < ExtentSize {
		return nil
	}
	return w.finishExtentLocked()
}

func (w *Writer) stageChecksumLocked() {
	masked := w.chunksChecksum ^ w.replica.salt.getChecksumMask(w.uploadID, w.chunksLength)
	binary.LittleEndian.PutUint32(w.extent.staging.Bytes[locateChecksum(w.extent.contentLength):], masked)
}

// Flush writes an incomplete extent now, to release its staging buffer. A later call reports an error.
func (w *Writer) Flush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.flushExtentLocked()
}

// flushExtentLocked writes the staged part of an extent that may still grow.
func (w *Writer) flushExtentLocked() {
	if w.err == nil {
		w.err = w.writeExtentLocked(ExtentSize)
	}
}

// writeExtentLocked writes the staged blocks. The first write of an extent allocates room for capacity bytes of content.
func (w *Writer) writeExtentLocked(capacity int) error {
	e := &w.extent
	if e.staging == nil {
		return nil
	}
	defer e.releaseStaging()
	if e.writtenLength == 0 {
		start, err := w.allocateChunkLocked(capacity)
		if err == nil && capacity > e.contentLength {
			err = w.replica.preallocateExtent(start)
		}
		if err != nil {
			return err
		}
		w.chunks = append(w.chunks, start)
	}
	start, end := e.getUnwrittenOffset(), measureExtent(e.contentLength)
	e.writtenLength = e.contentLength
	e.lastPage = append(e.lastPage[:0], e.staging.Bytes[e.getUnwrittenOffset():end]...)
	return w.replica.writeChunkPages(w.chunks[len(w.chunks)-1]+location(start), padToPage(e.staging.Bytes[start:end]), true)
}

// finishExtentLocked writes the rest of the open extent, and frees the room that it does not need.
func (w *Writer) finishExtentLocked() error {
	contentLength := w.extent.contentLength
	err := w.writeExtentLocked(contentLength)
	if unusedLength := w.allocatedLength - w.chunksLength; err == nil && unusedLength > 0 {
		err = w.replica.freeChunkPages(byteRange{w.chunks[len(w.chunks)-1] + location(computeChunkSpace(contentLength)), unusedLength})
		w.allocatedLength = w.chunksLength
	}
	w.extent = openExtent{lastPage: w.extent.lastPage[:0]}
	return err
}

// preallocateExtent keeps an extent contiguous on the device although it is written in parts.
func (r *ReplicaStore) preallocateExtent(start location) error {
	return r.changeChunkFile(start, func(chunks *segmentFile) error {
		return chunks.use(func(file vfs.File) error {
			if err := file.Allocate(start.offset(), computeChunkSpace(ExtentSize)); !errors.Is(err, errors.ErrUnsupported) {
				return r.disk.checkWrite(err)
			}
			return nil
		})
	})
}

// freeChunkPages punches a hole in pages that the caller has allocated. If the file system cannot, the pages remain as garbage.
func (r *ReplicaStore) freeChunkPages(pages byteRange) error {
	s, err := r.findSegment(pages.start)
	if err != nil {
		return err
	}
	return r.changeChunkFile(pages.start, func(chunks *segmentFile) error {
		if chunks.punchHole(pages) == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			chunks.usedBytes -= pages.length
			s.freedChunkBytes += pages.length
			r.disk.space.adjust(-pages.length)
		}
		return nil
	})
}

func (f *segmentFile) punchHole(pages byteRange) error {
	return f.use(func(file vfs.File) error { return file.PunchHole(pages.start.offset(), pages.length) })
}
