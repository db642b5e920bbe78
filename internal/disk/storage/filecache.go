package storage

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

// fileCache bounds the open files of a disk. It closes the least recently used
// ones, and exceeds its limit only by files that are in a system call or pinned.
type fileCache struct {
	mutex     sync.Mutex
	limit     int
	openFiles list.List // of *cachedFile, most recently used first
}

// cachedFile is a file of a disk that is opened on demand. It turns I/O errors
// into the errors of this package.
type cachedFile struct {
	disk      *Disk
	path      string
	flags     int
	openMutex sync.Mutex // serializes opening and removal, which the cache's mutex must not wait for

	// syncMutex serializes syncs: Linux reports a writeback error to only one caller.
	syncMutex sync.Mutex
	isDirty   atomic.Bool // a write has returned since the last sync began
	// isPinned keeps the file open from a buffered write until its sync: Linux may forget a writeback error of a closed file.
	isPinned atomic.Bool

	// Guarded by the cache's mutex.
	file      vfs.File
	element   *list.Element
	userCount int
	closed    bool
}

func (d *Disk) newCachedFile(name string) *cachedFile {
	return &cachedFile{disk: d, path: filepath.Join(d.options.Directory, name)}
}

// use calls action with the open file.
func (f *cachedFile) use(action func(vfs.File) error) error {
	file, err := f.acquire(0)
	if err != nil {
		return err
	}
	defer f.release()
	return action(file)
}

// create creates the file unless it exists.
func (f *cachedFile) create() error {
	if _, err := f.acquire(os.O_CREATE); err != nil {
		if isOutOfSpace(err) {
			return fmt.Errorf("%w: %w", ErrNoSpace, err)
		}
		return err
	}
	f.release()
	return nil
}

func (f *cachedFile) acquire(flags int) (vfs.File, error) {
	if file, err := f.acquireIfOpen(); file != nil || err != nil {
		return file, err
	}
	f.openMutex.Lock()
	defer f.openMutex.Unlock()
	if file, err := f.acquireIfOpen(); file != nil || err != nil {
		return file, err
	}
	file, err := f.disk.options.FS.OpenFile(f.path, f.flags|flags)
	cache := &f.disk.files
	if errors.Is(err, syscall.EMFILE) && cache.evictFile(0) {
		file, err = f.disk.options.FS.OpenFile(f.path, f.flags|flags)
	}
	if err != nil {
		return nil, err
	}
	cache.mutex.Lock()
	f.file, f.element, f.userCount = file, cache.openFiles.PushFront(f), 1
	cache.mutex.Unlock()
	cache.evictFile(cache.limit)
	return file, nil
}

// evictFile closes the least recently used file that is unused, if more than limit are open. It reports whether it has closed one.
func (c *fileCache) evictFile(limit int) bool {
	var evicted vfs.File
	c.mutex.Lock()
	for element := c.openFiles.Back(); element != nil && c.openFiles.Len() > limit; element = element.Prev() {
		if evicted = element.Value.(*cachedFile).detachIfUnused(); evicted != nil {
			break
		}
	}
	c.mutex.Unlock()
	closeFile(evicted)
	return evicted != nil
}

func (f *cachedFile) acquireIfOpen() (vfs.File, error) {
	if err := f.disk.Err(); err != nil {
		return nil, err
	}
	cache := &f.disk.files
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if f.closed {
		return nil, ErrClosed
	}
	if f.file != nil {
		f.userCount++
		cache.openFiles.MoveToFront(f.element)
	}
	return f.file, nil
}

func (f *cachedFile) release() {
	cache := &f.disk.files
	var unused vfs.File
	cache.mutex.Lock()
	f.userCount--
	if f.closed || cache.openFiles.Len() > cache.limit {
		unused = f.detachIfUnused()
	}
	cache.mutex.Unlock()
	closeFile(unused)
}

// detachIfUnused returns the file that the caller must close, or nil.
func (f *cachedFile) detachIfUnused() vfs.File {
	file := f.file
	if file == nil || f.userCount > 0 || f.isPinned.Load() && !f.closed {
		return nil
	}
	f.disk.files.openFiles.Remove(f.element)
	f.file, f.element = nil, nil
	return file
}

// closeFile ignores errors: whatever must be durable has been synced.
func closeFile(file vfs.File) {
	if file != nil {
		_ = file.Close()
	}
}

// close makes later calls fail with ErrClosed. Calls in progress complete.
func (f *cachedFile) close() {
	f.openMutex.Lock()
	defer f.openMutex.Unlock()
	f.disk.files.mutex.Lock()
	f.closed = true
	unused := f.detachIfUnused()
	f.disk.files.mutex.Unlock()
	closeFile(unused)
}

// remove closes the file and unlinks it, if it exists.
func (f *cachedFile) remove() error {
	f.close()
	if err := f.disk.options.FS.Remove(f.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// getSize returns the length of the file, or 0 if it does not exist.
func (f *cachedFile) getSize() (size int64, err error) {
	err = f.use(func(file vfs.File) (err error) {
		size, err = file.Size()
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return size, err
}

// readAt fills output. A missing file, a short file and an unreadable sector are ErrCorrupt.
func (f *cachedFile) readAt(offset int64, output []byte) error {
	count, err := f.readAvailable(offset, output)
	if err == nil && count < len(output) {
		return fmt.Errorf("%w: %s ends before offset %d", ErrCorrupt, f.path, offset+int64(len(output)))
	}
	return err
}

// readAvailable is like readAt, but stops at the end of the file.
func (f *cachedFile) readAvailable(offset int64, output []byte) (count int, err error) {
	err = f.use(func(file vfs.File) (err error) {
		count, err = file.ReadAt(output, offset)
		return err
	})
	switch {
	case err == nil, errors.Is(err, io.EOF):
		return count, nil
	case errors.Is(err, ErrDiskFailed), errors.Is(err, ErrClosed):
		return 0, err
	case errors.Is(err, diskguard.ErrQueueFull), vfs.ClassifyError(err) == vfs.ClassShortage:
		return 0, fmt.Errorf("%w: %w", ErrOverloaded, err)
	case errors.Is(err, fs.ErrNotExist), vfs.ClassifyError(err) == vfs.ClassFault:
		return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	default:
		return 0, err
	}
}

// prefetch ignores errors, which the read of the range reports.
func (f *cachedFile) prefetch(offset, length int64) {
	_ = f.use(func(file vfs.File) error { return file.Prefetch(offset, length) })
}

func (f *cachedFile) writeAt(offset int64, buffers ...[]byte) error {
	return f.use(func(file vfs.File) error {
		err := file.WriteVectorAt(buffers, offset)
		f.isPinned.Store(f.flags&vfs.Direct == 0)
		f.isDirty.Store(true)
		return f.disk.checkWrite(err)
	})
}

func (f *cachedFile) startWriteback(offset, length int64) error {
	return f.use(func(file vfs.File) error { return f.disk.checkWrite(file.StartWriteback(offset, length)) })
}

// truncate durably sets the file's length.
func (f *cachedFile) truncate(size int64) error {
	if err := f.use(func(file vfs.File) error { return f.disk.checkWrite(file.Truncate(size)) }); err != nil {
		return err
	}
	f.isDirty.Store(true)
	return f.sync()
}

// sync makes the writes that have returned durable. Concurrent callers share system calls.
func (f *cachedFile) sync() error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if !f.isDirty.Load() {
		return f.disk.Err()
	}
	return f.use(func(file vfs.File) error {
		f.isDirty.Store(false)
		f.isPinned.Store(false)
		start := time.Now()
		if err := file.Sync(); err != nil {
			return f.disk.fail(err)
		}
		f.disk.options.Metrics.syncSeconds.Observe(time.Since(start).Seconds())
		return nil
	})
}

func isOutOfSpace(err error) bool { return vfs.ClassifyError(err) == vfs.ClassNoSpace }

// isReadFault reports whether err comes from the device, as opposed to bytes that were read and are invalid.
func isReadFault(err error) bool {
	errno, found := errors.AsType[syscall.Errno](err)
	return found && vfs.ClassifyError(errno) == vfs.ClassFault
}
