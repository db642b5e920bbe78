package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorLength is Linux's IOV_MAX.
const maxVectorLength = 1024

// Flags of OpenFile besides those of package os. They have no effect where the system lacks the feature.
const (
	// Direct bypasses the page cache. The offsets, lengths and addresses of I/O
	// must then be multiples of PageSize.
	Direct = 1 << 29
	// NoReadahead limits reads of the device to what is requested.
	NoReadahead = 1 << 30
)

// Flags of OpenFile that lock the file until Close or exit. OpenFile fails with ErrLocked if another handle has a conflicting lock.
const (
	ExclusiveLock = 1 << 27
	// SharedLock conflicts only with ExclusiveLock.
	SharedLock = 1 << 28
)

// PageSize is the alignment that Direct requires.
const PageSize = 4096

// AllocateAligned returns zeroed memory whose address is a multiple of PageSize.
func AllocateAligned(length int) []byte {
	memory := make([]byte, length+PageSize)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % PageSize) //nolint:gosec // only the address is read
	return memory[start : start+length : start+length]
}

// IsAligned reports whether memory starts at a multiple of PageSize.
func IsAligned(memory []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%PageSize == 0 //nolint:gosec // only the address is read
}

// OS is the operating system's file system.
type OS struct{}

// OpenFile implements FS.
func (OS) OpenFile(name string, flags int) (File, error) {
	return openWithFlags(os.OpenFile, name, flags)
}

// opener is os.OpenFile, or that method of an os.Root.
type opener func(name string, flags int, mode fs.FileMode) (*os.File, error)

func openWithFlags(open opener, name string, flags int) (File, error) {
	const ownFlags = Direct | NoReadahead | ExclusiveLock | SharedLock
	if flags&ExclusiveLock != 0 {
		open = addLock(open, unix.LOCK_EX)
	} else if flags&SharedLock != 0 {
		open = addLock(open, unix.LOCK_SH)
	}
	return openFile(open, name, flags&^ownFlags|os.O_RDWR, flags&Direct != 0, flags&NoReadahead != 0)
}

// addLock returns an opener that also applies operation of flock(2), without waiting.
func addLock(open opener, operation int) opener {
	return func(name string, flags int, mode fs.FileMode) (*os.File, error) {
		file, err := open(name, flags, mode)
		if err != nil {
			return nil, err
		}
		err = osFile{file}.call("lock", func(descriptor int) error {
			err := unix.Flock(descriptor, operation|unix.LOCK_NB)
			if errors.Is(err, unix.EWOULDBLOCK) {
				return ErrLocked
			}
			return err
		})
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	}
}

// Remove implements FS.
func (OS) Remove(name string) error { return os.Remove(name) }

// Rename implements FS.
func (OS) Rename(oldName, newName string) error { return os.Rename(oldName, newName) }

// MkdirAll implements FS.
func (system OS) MkdirAll(directory string) error {
	directory = filepath.Clean(directory)
	if info, err := os.Stat(directory); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(directory)
	if parent != directory {
		if err := system.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return system.SyncDir(parent)
}

// ReadDir implements FS.
func (OS) ReadDir(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// SyncDir implements FS.
func (OS) SyncDir(directory string) error { return syncDirectory(os.OpenFile, directory) }

func syncDirectory(open opener, directory string) error {
	file, err := open(directory, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Lock implements FS.
func (OS) Lock(name string) (io.Closer, error) { return lockFile(os.OpenFile, name) }

func lockFile(open opener, name string) (io.Closer, error) {
	return openWithFlags(open, name, os.O_CREATE|ExclusiveLock)
}

// GetSpace implements FS.
func (OS) GetSpace(directory string) (Space, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return Space{
		TotalBytes:     int64(status.Blocks) * getBlockSize(&status),
		AvailableBytes: int64(status.Bavail) * getBlockSize(&status),
	}, nil
}

type osFile struct{ *os.File }

// call runs a system call on the file's descriptor, which a concurrent Close
// cannot release meanwhile, and repeats it after EINTR.
func (f osFile) call(operation string, systemCall func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = systemCall(int(descriptor))
		}
	})
	if err = errors.Join(controlErr, err); err != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	return f.call("pwritev", func(descriptor int) error {
		for len(buffers) > 0 {
			written, err := unix.Pwritev(descriptor, buffers[:min(len(buffers), maxVectorLength)], offset)
			if err != nil {
				return err
			}
			offset += int64(written)
			for len(buffers) > 0 && written >= len(buffers[0]) {
				written -= len(buffers[0])
				buffers = buffers[1:]
			}
			if written > 0 {
				buffers = append([][]byte{buffers[0][written:]}, buffers[1:]...)
			}
		}
		return nil
	})
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) IsLinked() (bool, error) {
	var status unix.Stat_t
	err := f.call("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return status.Nlink > 0, err
}

func (f osFile) AllocatedSize() (int64, error) {
	const statBlockSize = 512
	var status unix.Stat_t
	err := f.call("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return status.Blocks * statBlockSize, err
}
