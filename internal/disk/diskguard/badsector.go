package diskguard

import (
	"errors"
	"io"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// readRetryCount is how often RetryRead probes the device and repeats a read.
const readRetryCount = 3

// ErrBadSector is the failure of a read, or of a write that had to read the rest of a page, on a disk that is
// still in service. The bytes may be readable later.
var ErrBadSector = errors.New("a sector is unreadable")

// RetryRead calls read. After an ErrBadSector it probes the device and calls read again, so the result is an ErrFailed if the
// whole device fails reads, and an ErrBadSector only if the fault is repeatable and local. The caller must hold the lock of the directory.
func (g *Guard) RetryRead(read func() error) error {
	err := read()
	for attempt := 0; attempt < readRetryCount && errors.Is(err, ErrBadSector); attempt++ {
		g.Probe()
		err = read()
	}
	return err
}

// ReadFile is vfs.ReadFile under RetryRead. With an ErrBadSector it also returns the content, with zeros for the unreadable pages.
func (g *Guard) ReadFile(path string) (content []byte, err error) {
	fault := g.RetryRead(func() (err error) {
		content, err = vfs.ReadFile(g, path)
		return err
	})
	if !errors.Is(fault, ErrBadSector) {
		return content, fault
	}
	file, err := g.OpenFile(path, vfs.Direct) // In the page cache, a bad sector also fails its neighbors.
	if err != nil {
		return nil, err
	}
	defer file.Close()
	page := vfs.AllocateAligned(vfs.PageSize)
	clear(content)
	for offset := 0; offset < len(content); offset += vfs.PageSize {
		if count, err := file.ReadAt(page, int64(offset)); err == nil || errors.Is(err, io.EOF) {
			copy(content[offset:], page[:count])
		} else if !errors.Is(err, ErrBadSector) {
			return nil, err
		}
	}
	return content, fault
}

// hasUnreadableEdge reports whether a page is unreadable that the kernel reads for a write of the range [start, end):
// one that it changes in part, or the last one of a file that it extends. The caller holds a thread.
func (f *file) hasUnreadableEdge(start, end int64) bool {
	size, err := f.file.Size()
	page := vfs.AllocateAligned(vfs.PageSize)
	for _, edge := range []int64{min(start, size), end} {
		if err == nil && edge-edge%vfs.PageSize < size && edge%vfs.PageSize != 0 {
			if _, err := f.file.ReadAt(page, edge-edge%vfs.PageSize); vfs.ClassifyError(err) == vfs.ClassFault {
				return true
			}
		}
	}
	return false
}
