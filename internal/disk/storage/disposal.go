package storage

import (
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// A disk frees the blocks of removed files at about 200 MiB/s. Freeing a whole
// segment at once stalls every sync on a device that is sent discards, and
// doubled upload p99 (journal/maintenance.md).
const (
	disposalStepBytes = 1 << 20
	disposalStepDelay = 4 * time.Millisecond
	// maxDisposalCount bounds the open files. Further ones are freed at once.
	maxDisposalCount = 64
)

// disposer shrinks unlinked files step by step, and closes them. They have no
// name, so a crash frees them too.
type disposer struct {
	mutex   sync.Mutex
	files   []vfs.File // the first one is being shrunk
	closed  bool
	running sync.WaitGroup
}

// removeGradually is like remove, but leaves the freeing of a large file's blocks to the disposer.
func (f *cachedFile) removeGradually() error {
	file, openErr := f.disk.options.FS.OpenFile(f.path, 0)
	err := f.remove()
	if openErr == nil && (err != nil || !f.disk.disposer.add(file)) {
		closeFile(file)
	}
	return err
}

// add reports whether the disposer has taken file.
func (d *disposer) add(file vfs.File) bool {
	size, sizeErr := file.AllocatedSize()
	// Another name, such as a backup's hard link, still needs the content.
	isLinked, linkErr := file.IsLinked()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if sizeErr != nil || size <= disposalStepBytes || linkErr != nil || isLinked || d.closed || len(d.files) == maxDisposalCount {
		return false
	}
	if d.files = append(d.files, file); len(d.files) == 1 {
		d.running.Go(func() {
			for file != nil {
				d.shrink(file)
				closeFile(file)
				file = d.takeNext()
			}
		})
	}
	return true
}

// shrink stops at an error, because closing the file frees the rest.
func (d *disposer) shrink(file vfs.File) {
	size, err := file.Size()
	for ; err == nil && size > 0 && !d.isClosed(); time.Sleep(disposalStepDelay) {
		size = max(alignUp(size)-disposalStepBytes, 0)
		err = file.Truncate(size)
	}
}

func (d *disposer) takeNext() vfs.File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files = d.files[1:]; len(d.files) == 0 {
		return nil
	}
	return d.files[0]
}

func (d *disposer) isClosed() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.closed
}

// close frees the remaining files at once.
func (d *disposer) close() {
	d.mutex.Lock()
	d.closed = true
	d.mutex.Unlock()
	d.running.Wait()
}
