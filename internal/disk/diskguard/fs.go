package diskguard

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// listTime is the reference time of a directory listing. It is CPU time, in proportion to the entries.
const listTime = 100 * time.Millisecond

// runMetadataCall makes a call that transfers no content.
func runMetadataCall[Result any](g *Guard, operation, path string, action func() (Result, error)) (result Result, err error) {
	err = g.runUpdate(operation, path, func() (err error) {
		result, err = action()
		return err
	})
	return result, err
}

func (g *Guard) runUpdate(operation, path string, action func() error) error {
	return g.run(&g.writes, call{operation: operation, path: path, referenceTime: syncTime}, action)
}

// OpenFile implements vfs.FS. name must be in the guard's directory.
func (g *Guard) OpenFile(name string, flags int) (vfs.File, error) {
	return g.openFile(&g.reads, &g.writes, name, flags)
}

func (g *Guard) openFile(reads, writes *threadPool, name string, flags int) (vfs.File, error) {
	return g.openEntry(reads, writes, g.names.getEntry(name), flags)
}

// OpenRemovableFile opens for reading a file whose removal by another program is no fault of the disk.
func (g *Guard) OpenRemovableFile(name string) (vfs.File, error) {
	return g.openEntry(&g.reads, &g.writes, &nameEntry{path: name}, 0)
}

func (g *Guard) openEntry(reads, writes *threadPool, entry *nameEntry, flags int) (vfs.File, error) {
	f := &file{guard: g, reads: reads, writes: writes, nameEntry: entry}
	err := f.run(writes, call{operation: "open", referenceTime: syncTime}, func() (err error) {
		f.file, err = g.system.OpenFile(entry.path, flags)
		return err
	})
	if err != nil {
		return nil, err
	}
	f.isOpened.Store(true)
	return f, nil
}

// Remove implements vfs.FS.
func (g *Guard) Remove(name string) error {
	defer g.names.beginRemoval(name)()
	return g.runUpdate("remove", name, func() error { return g.system.Remove(name) })
}

// Rename implements vfs.FS.
func (g *Guard) Rename(oldName, newName string) error {
	defer g.names.beginRemoval(oldName)()
	defer g.names.beginRemoval(newName)()
	return g.runUpdate("rename", oldName, func() error { return g.system.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (g *Guard) MkdirAll(directory string) error {
	return g.runUpdate("mkdir", directory, func() error { return g.system.MkdirAll(directory) })
}

// SyncDir implements vfs.FS.
func (g *Guard) SyncDir(directory string) error {
	return g.runUpdate("sync", directory, func() error { return g.system.SyncDir(directory) })
}

// ReadDir implements vfs.FS.
func (g *Guard) ReadDir(directory string) ([]string, error) {
	return runMetadataCall(g, "readdir", directory, func() ([]string, error) { return g.system.ReadDir(directory) })
}

// Lock implements vfs.FS.
func (g *Guard) Lock(name string) (io.Closer, error) {
	lock, err := runMetadataCall(g, "lock", name, func() (io.Closer, error) { return g.system.Lock(name) })
	g.names.getEntry(name).isOpened.Store(err == nil)
	return lock, err
}

// GetSpace implements vfs.FS.
func (g *Guard) GetSpace(directory string) (vfs.Space, error) {
	return runMetadataCall(g, "statfs", directory, func() (vfs.Space, error) { return g.system.GetSpace(directory) })
}

// GetMount implements vfs.FS.
func (g *Guard) GetMount(path string) (vfs.Mount, error) {
	return runMetadataCall(g, "stat", path, func() (vfs.Mount, error) { return g.system.GetMount(path) })
}

// file is a vfs.File whose calls go through a guard.
type file struct {
	*nameEntry
	guard         *Guard
	reads, writes *threadPool
	file          vfs.File
}

// run is Guard.run for a call on the file, which must exist once it has been opened.
func (f *file) run(pool *threadPool, c call, action func() error) error {
	c.path = f.path
	mustExist := f.isOpened.Load()
	err := f.guard.run(pool, c, action)
	if mustExist && errors.Is(err, fs.ErrNotExist) && !f.isRemoved.Load() {
		return f.guard.Fail(f.newVanishedError())
	}
	return err
}

func (f *file) runUpdate(operation string, action func() error) error {
	return f.run(f.writes, call{operation: operation, referenceTime: syncTime}, action)
}

func runStat[Result any](f *file, action func() (Result, error)) (result Result, err error) {
	err = f.runUpdate("fstat", func() (err error) {
		result, err = action()
		return err
	})
	return result, err
}

// ReadAt repeats a read that fails. A path failover or a reset fails the requests in flight.
func (f *file) ReadAt(output []byte, offset int64) (count int, err error) {
	var isFault bool
	err = f.run(f.reads, call{operation: "read", referenceTime: seekTime + computeTransferTime(len(output))}, func() (err error) {
		if count, err = f.file.ReadAt(output, offset); vfs.ClassifyError(err) == vfs.ClassFault {
			count, err = f.file.ReadAt(output, offset)
			isFault = vfs.ClassifyError(err) == vfs.ClassFault
		}
		return err
	})
	if isFault {
		err = f.guard.recordReadFault(f.path, offset, err)
	}
	return count, err
}

func (f *file) Prefetch(offset, length int64) error {
	c := call{operation: "prefetch", referenceTime: seekTime + computeTransferTime(int(length))}
	return f.run(f.reads, c, func() error { return f.file.Prefetch(offset, length) })
}

func (f *file) WriteAt(content []byte, offset int64) (count int, err error) {
	err = f.runWrite(offset, len(content), func() (err error) {
		count, err = f.file.WriteAt(content, offset)
		return err
	})
	return count, err
}

func (f *file) WriteVectorAt(buffers [][]byte, offset int64) error {
	byteCount := 0
	for _, buffer := range buffers {
		byteCount += len(buffer)
	}
	return f.runWrite(offset, byteCount, func() error { return f.file.WriteVectorAt(buffers, offset) })
}

// runWrite fails the disk after a fault, unless that was the kernel's read of a bad sector.
func (f *file) runWrite(offset int64, byteCount int, action func() error) error {
	var readFault error
	err := f.run(f.writes, call{operation: "write", referenceTime: seekTime, writtenBytes: byteCount}, func() error {
		err := action()
		if vfs.ClassifyError(err) == vfs.ClassFault && f.hasUnreadableEdge(offset, offset+int64(byteCount)) {
			readFault = err
			return nil
		}
		return err
	})
	if readFault != nil {
		return f.guard.recordReadFault(f.path, offset, readFault)
	}
	return err
}

// Sync fails for a file that has vanished, whose content would not survive the process.
func (f *file) Sync() error {
	return f.runUpdate("sync", func() error {
		if err := f.file.Sync(); err != nil {
			return err
		}
		isLinked, err := f.file.IsLinked()
		if err == nil && !isLinked && !f.isRemoved.Load() {
			return f.newVanishedError()
		}
		return err
	})
}

func (f *file) Size() (int64, error)          { return runStat(f, f.file.Size) }
func (f *file) AllocatedSize() (int64, error) { return runStat(f, f.file.AllocatedSize) }
func (f *file) IsLinked() (bool, error)       { return runStat(f, f.file.IsLinked) }

func (f *file) Truncate(size int64) error {
	return f.runUpdate("truncate", func() error { return f.file.Truncate(size) })
}

func (f *file) Allocate(offset, length int64) error {
	return f.runUpdate("allocate", func() error { return f.file.Allocate(offset, length) })
}

func (f *file) Preallocate(offset, length int64) error {
	return f.runUpdate("allocate", func() error { return f.file.Preallocate(offset, length) })
}

func (f *file) PunchHole(offset, length int64) error {
	return f.runUpdate("punch", func() error { return f.file.PunchHole(offset, length) })
}

func (f *file) StartWriteback(offset, length int64) error {
	return f.runUpdate("writeback", func() error { return f.file.StartWriteback(offset, length) })
}

func (f *file) EvictCache(offset, length int64) error {
	return f.runUpdate("evict", func() error { return f.file.EvictCache(offset, length) })
}

// Close also works after a failure, so that the file system can be unmounted.
func (f *file) Close() error {
	closeOnce := sync.OnceValue(f.file.Close)
	_ = f.runUpdate("close", closeOnce) // The next line returns the result.
	return closeOnce()
}
