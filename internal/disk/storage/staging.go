package storage

import (
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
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

// padToPage extends content, which starts at a page of a staging buffer, with zeros to the end of its last page.
func padToPage(content []byte) []byte {
	pages := content[:alignUp(int64(len(content)))]
	clear(pages[len(content):])
	return pages
}
