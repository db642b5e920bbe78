package storage

import (
	"errors"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	// maxPrefetchLength is the longest record that Open reads whole.
	maxPrefetchLength = 64<<10 + vfs.PageSize
	// maxOpenReadaheadLength is the longest record that Open requests from the device with its header.
	// A hard disk transfers that much in the time that a second request would take.
	maxOpenReadaheadLength = 1<<20 + vfs.PageSize
	// headerPrefetchLength covers most headers with one read.
	headerPrefetchLength = 1024
	// MaxReadLength bounds one read of a large file, and so a Reader's memory.
	MaxReadLength = 256 << 10
	// MinBlockSize divides the length of the blocks that checksums cover.
	MinBlockSize = extentBlockSize
)

// record is a verified header, and maybe the payload, which is not verified.
type record struct {
	location location
	header   header
	// prefetched is the part of the payload that was read with the header.
	prefetched []byte
	buffer     *bufferpool.Buffer
}

func (rec *record) release() {
	rec.buffer.Release()
	*rec = record{}
}

// readRecordFrom reads and verifies the header at a location in file.
// It reads at least prefetchLength bytes, if the file has them.
func (r *ReplicaStore) readRecordFrom(file *cachedFile, at location, prefetchLength int) (record, error) {
	data := bufferpool.Get(max(prefetchLength, fixedHeaderSize))
	count, err := file.readAvailable(at.offset(), data.Bytes)
	length, ok := header(data.Bytes[:count]).parseLength(r.salt)
	switch {
	case err != nil:
	case ok && length <= count && header(data.Bytes[:length]).isBound(r.salt, at):
		return record{at, data.Bytes[:length], data.Bytes[length:count], data}, nil
	case ok && length > count && count == len(data.Bytes):
		data.Release()
		return r.readRecordFrom(file, at, length)
	default:
		err = fmt.Errorf("%w: invalid record header at %v", ErrCorrupt, at)
	}
	data.Release()
	return record{}, err
}

// readPayload fills output from an offset in the payload of rec.
func (r *ReplicaStore) readPayload(rec *record, offset int, output []byte) error {
	s, err := r.findSegment(rec.location)
	if err != nil {
		return err
	}
	return s.getFile(rec.header.kind()).random.readAt(rec.location.offset()+int64(len(rec.header)+offset), output)
}

// readFileRecord reads the file record of key at the location in e.
func (r *ReplicaStore) readFileRecord(key uint32, e entry, prefetchLength int) (record, error) {
	if retained := r.findRetainedFile(key, e); retained != nil && retained.header != nil {
		return *retained, nil
	}
	s, err := r.findSegment(e.location)
	if err != nil {
		return record{}, err
	}
	file := s.records.random
	if prefetchLength >= int(e.recordLength) {
		file = s.records.cachedFile // Small files and a compaction's are often read in log order.
	}
	rec, err := r.readRecordFrom(file, e.location, min(prefetchLength, int(e.recordLength)))
	if err == nil {
		if err = rec.header.checkFileOf(key, e.location); err != nil {
			rec.release()
		}
	}
	return rec, err
}

// Reader reads one file, and returns only bytes whose checksums match. It
// holds no lock and no open file, and follows the file if compaction moves it.
// It is for one goroutine at a time.
type Reader struct {
	replica     *ReplicaStore
	key         uint32
	info        FileInfo
	file        record
	chunkRecord record // the last one that was read
	window      *bufferpool.Buffer
	// Prefetch has requested the content in [readaheadStart, readaheadEnd).
	readaheadStart, readaheadEnd int64
}

// Open returns a reader for the file of key. For a file of up to 64 KiB, it
// does all the I/O: one read of the index and one of the log.
func (r *ReplicaStore) Open(key uint32) (*Reader, error) {
	file, err := r.openRecord(key, maxPrefetchLength)
	if err != nil {
		return nil, r.describeReadError(key, err)
	}
	return &Reader{replica: r, key: key, info: file.header.getFileInfo(), file: file}, nil
}

// Stat returns the description of the file of key, without reading its content.
// With ErrDeleted it also returns the description, until compaction drops the file.
func (r *ReplicaStore) Stat(key uint32) (FileInfo, error) {
	file, err := r.openRecord(key, 0)
	if errors.Is(err, ErrDeleted) {
		return r.describeDeletedFile(key), err
	}
	if err != nil {
		return FileInfo{}, r.describeReadError(key, err)
	}
	defer file.release()
	return file.header.getFileInfo(), nil
}

// GetSize is like Stat for the size alone, which the index has for the files of the current format.
func (r *ReplicaStore) GetSize(key uint32) (int64, error) {
	e, err := r.findEntry(key)
	if size, isKnown := e.getFileSize(); err == nil && isKnown {
		return size, e.checkStored()
	}
	info, err := r.Stat(key)
	return info.Size, err
}

func (r *ReplicaStore) describeDeletedFile(key uint32) FileInfo {
	e, err := r.findEntry(key)
	if err != nil {
		return FileInfo{}
	}
	file, err := r.readFileRecord(key, e, headerPrefetchLength)
	if err != nil {
		return FileInfo{}
	}
	defer file.release()
	return file.header.getFileInfo()
}

// openRecord reads the current record of key; whole, if it has at most wholeLength bytes.
// A wholeLength of 0 means that the caller needs no content.
func (r *ReplicaStore) openRecord(key uint32, wholeLength int) (record, error) {
	var failed entry
	var readErr error
	for {
		e, err := r.findEntry(key)
		if err == nil && r.findRetainedFile(key, e) == nil {
			err = e.checkStored()
		}
		if err != nil {
			return record{}, err
		}
		if e == failed {
			return record{}, readErr
		}
		prefetchLength := e.estimateHeaderLength()
		if e.chunkPageCount == 0 && int(e.recordLength) <= wholeLength {
			prefetchLength = wholeLength
		} else if e.chunkPageCount == 0 && wholeLength > 0 && e.recordLength <= maxOpenReadaheadLength {
			r.prefetchRange(kindFile, e.location, int(e.recordLength))
		}
		var file record
		if file, readErr = r.readFileRecord(key, e, prefetchLength); readErr == nil {
			return file, nil
		}
		failed = e // compaction may have moved the record since the lookup
	}
}

// estimateHeaderLength returns the length of a read that usually covers the header of the entry's record.
func (e entry) estimateHeaderLength() int {
	if e.headerLength > 0 {
		return int(e.headerLength)
	}
	return headerPrefetchLength + kindFile.countChunks(e.getStoredBytes())*locationSize
}

func (r *ReplicaStore) describeReadError(key uint32, err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	r.disk.options.Metrics.corruptReads.Inc()
	return fmt.Errorf("replica %v key %d: %w", r.id, key, err)
}

// Info returns the description of the file.
func (f *Reader) Info() FileInfo { return f.info }

// IsBuffered reports whether Next needs no I/O for any range, because Open has read the whole file.
func (f *Reader) IsBuffered() bool { return int64(len(f.file.prefetched)) == f.info.Size }

// Next returns a prefix of the range [offset, offset+length), clamped to the
// file. The prefix is empty only if the range is, and is valid until the next
// call. If the file is deleted or replaced meanwhile, a call may fail with
// ErrDeleted or ErrConflict.
func (f *Reader) Next(offset, length int64) ([]byte, error) {
	if offset < 0 {
		return nil, fmt.Errorf("read offset %d is negative", offset)
	}
	if length = min(length, f.info.Size-offset); length <= 0 {
		return nil, nil
	}
	for {
		content, readErr := f.readRange(offset, length)
		if readErr == nil || f.file.location == 0 { // The content of a Writer has no entry to follow.
			return content, readErr
		}
		if err := f.followMove(readErr); err != nil {
			return nil, f.replica.describeReadError(f.key, err)
		}
	}
}

// NextBlock is Next for a prefix within one block, so that a corrupt block later in the range does not fail it.
func (f *Reader) NextBlock(offset, length int64) ([]byte, error) {
	return f.Next(offset, min(length, MinBlockSize-offset%MinBlockSize))
}

// followMove switches to the current record of the file, or returns readErr if it has not moved.
func (f *Reader) followMove(readErr error) error {
	current, err := f.replica.openRecord(f.key, 0)
	switch {
	case err != nil:
		return err
	case current.location == f.file.location:
		err = readErr
	case current.header.digest() != f.info.Digest:
		err = ErrConflict
	default:
		f.file, current = current, f.file
		f.chunkRecord.release()
	}
	current.release()
	return err
}

// readRange returns a prefix of a range that is inside the file.
func (f *Reader) readRange(offset, length int64) ([]byte, error) {
	h := f.file.header
	if offset >= h.precedingLength() {
		return f.readFromRecord(&f.file, offset, length)
	}
	c := h.findChunk(offset)
	if c.isExtent {
		return f.readFromExtent(c, offset, length)
	}
	if f.chunkRecord.header == nil || f.chunkRecord.location != c.location {
		f.chunkRecord.release()
		var err error
		if f.chunkRecord, err = f.replica.readChunkHeader(c); err != nil {
			return nil, err
		}
	}
	return f.readFromRecord(&f.chunkRecord, offset, length)
}

// blockRange is a range of a payload or an extent, and the whole blocks that hold it.
type blockRange struct{ start, end, blocksStart, blocksEnd int }

// coverWithBlocks returns the range [start, end) of content that has contentLength bytes.
func coverWithBlocks(start, end, contentLength, blockLength int) blockRange {
	return blockRange{start, end, start - start%blockLength, min((end+blockLength-1)/blockLength*blockLength, contentLength)}
}

// planRead returns the part of length bytes from start that one read takes.
func planRead(start int, length int64, contentLength, blockLength int) blockRange {
	if length > MaxReadLength {
		length = int64(MaxReadLength - start%blockLength) // The next read then starts at a block.
	}
	return coverWithBlocks(start, min(start+int(length), contentLength), contentLength, blockLength)
}

// trimBlocks returns the range from the content of its blocks.
func (b blockRange) trimBlocks(blocks []byte) []byte {
	return blocks[b.start-b.blocksStart : b.end-b.blocksStart]
}

// resizeWindow returns the reader's buffer with the given length and arbitrary content.
func (f *Reader) resizeWindow(length int) []byte {
	// A buffer that is kept stays in this processor's cache. One that is much too long exceeds the caller's reservation.
	if f.window == nil || cap(f.window.Bytes) < length || cap(f.window.Bytes) > 2*length {
		f.window.Release()
		f.window = bufferpool.Get(length)
	}
	f.window.Bytes = f.window.Bytes[:length]
	return f.window.Bytes
}

func (f *Reader) readFromRecord(source *record, offset, length int64) ([]byte, error) {
	read := planRead(int(offset-source.header.precedingLength()), length, source.header.payloadLength(), blockSize)
	blocks, err := f.getPayload(source, read.blocksStart, read.blocksEnd)
	if err != nil {
		return nil, err
	}
	if !source.header.verifyBlocks(read.blocksStart/blockSize, blocks) {
		return nil, fmt.Errorf("%w: checksum mismatch near content offset %d", ErrCorrupt, offset)
	}
	return read.trimBlocks(blocks), nil
}

func (f *Reader) getPayload(source *record, start, end int) ([]byte, error) {
	if end <= len(source.prefetched) {
		return source.prefetched[start:end], nil
	}
	window := f.resizeWindow(end - start)
	return window, f.replica.readPayload(source, start, window)
}

// ReadAt implements io.ReaderAt, except that calls must not be concurrent.
func (f *Reader) ReadAt(output []byte, offset int64) (int, error) {
	count := 0
	for count < len(output) {
		content, err := f.Next(offset+int64(count), int64(len(output)-count))
		if err != nil {
			return count, err
		}
		if len(content) == 0 {
			return count, io.EOF
		}
		count += copy(output[count:], content)
	}
	return count, nil
}

// WriteRange writes the range [offset, offset+length), clamped to the file, to output.
func (f *Reader) WriteRange(output io.Writer, offset, length int64) (int64, error) {
	var written int64
	for {
		content, err := f.Next(offset+written, length-written)
		if len(content) == 0 {
			return written, err
		}
		count, err := output.Write(content)
		written += int64(count)
		if err != nil {
			return written, err
		}
	}
}

// Close releases the reader's buffers.
func (f *Reader) Close() error {
	f.file.release()
	f.chunkRecord.release()
	f.window.Release()
	f.window = nil
	return nil
}
