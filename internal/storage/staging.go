package storage

import (
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

const (
	// maxCachedRecordLength separates the records that are always written to the page cache from large ones.
	maxCachedRecordLength = 32 << 10
	// This many large records and bytes in one batch mean that uploads are waiting for the disk. Until then a
	// photo is cached too, because a new one is soon read, and a seek costs more than the copy.
	minBacklogRecordCount = 3
	minBacklogBytes       = 1 << 20
	// minDirectBytes keeps the padding of a direct write small, with Options.DirectLargeFiles.
	minDirectBytes = 256 << 10
	// stagingBuffersPerWrite bounds the memory of a direct write, and keeps several requests in the device's queue.
	stagingBuffersPerWrite = 4
)

func alignDown(offset int64) int64 { return offset &^ (vfs.PageSize - 1) }
func alignUp(offset int64) int64   { return alignDown(offset + vfs.PageSize - 1) }

func sumLengths(buffers [][]byte) (length int) {
	for _, part := range buffers {
		length += len(part)
	}
	return length
}

// getStagingBuffer returns a buffer from which whole pages are written. It holds one extent.
func (d *Disk) getStagingBuffer() *bufferpool.Buffer {
	return d.options.Buffers.Get(int(computeChunkSpace(ExtentSize)))
}

// needsDirectWrite reports whether the batch bypasses the page cache (journal/large-records.md).
func (b *batch) needsDirectWrite() bool {
	isBacklog := b.largeCount >= minBacklogRecordCount && b.largeBytes >= minBacklogBytes
	return 2*b.largeBytes > b.length && (isBacklog || b.replica.disk.options.DirectLargeFiles && b.largeBytes > minDirectBytes)
}

// padToPage extends content, which starts at a page of a staging buffer, with zeros to the end of its last page.
func padToPage(content []byte) []byte {
	pages := content[:alignUp(int64(len(content)))]
	clear(pages[len(content):])
	return pages
}

// writeStaged writes the concatenation of buffers at a page boundary with direct I/O, padded to
// whole pages. Copying them to huge pages costs less than pinning their own pages would.
func (f *segmentFile) writeStaged(offset int64, buffers [][]byte) error {
	remainingLength := sumLengths(buffers)
	staged := make([][]byte, min(stagingBuffersPerWrite, (remainingLength+ExtentSize-1)/ExtentSize))
	for i := range staged {
		staging := f.disk.getStagingBuffer()
		defer staging.Release()
		staged[i] = staging.Bytes[:ExtentSize]
	}
	source := bufferCursor{buffers: buffers}
	for ; remainingLength > 0; offset += int64(len(staged)) * ExtentSize {
		count := 0
		for ; count < len(staged) && remainingLength > 0; count++ {
			content := staged[count][:min(ExtentSize, remainingLength)]
			source.copyTo(content)
			staged[count], remainingLength = padToPage(content), remainingLength-len(content)
		}
		if err := f.writeDirect(offset, staged[:count]...); err != nil {
			return err
		}
	}
	return nil
}

func (f *segmentFile) writeDirect(offset int64, pages ...[]byte) error {
	defer f.isDirty.Store(true)
	return f.direct.writeAt(offset, pages...)
}

// bufferCursor is a position in the concatenation of buffers.
type bufferCursor struct {
	buffers [][]byte
	offset  int // in the first buffer
}

// copyTo fills output with the next bytes.
func (c *bufferCursor) copyTo(output []byte) {
	for len(output) > 0 {
		count := copy(output, c.buffers[0][c.offset:])
		output, c.offset = output[count:], c.offset+count
		if c.offset == len(c.buffers[0]) {
			c.buffers, c.offset = c.buffers[1:], 0
		}
	}
}
