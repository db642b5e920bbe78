// Package vfs is the file system interface of everything that must survive a
// crash. OS is the real file system. Memory is a deterministic one for tests,
// which loses whatever the caller did not sync.
package vfs

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// ErrLocked is returned by FS.Lock and FS.OpenFile when another process holds the lock.
var ErrLocked = errors.New("locked by another process")

// FS is a file system. Errors match fs.ErrNotExist, fs.ErrExist and
// syscall.ENOSPC under errors.Is, as those of package os do.
type FS interface {
	// OpenFile opens a file for reading and writing. flags is zero or a
	// combination of os.O_CREATE, os.O_EXCL, os.O_TRUNC, Direct, NoReadahead, and ExclusiveLock or SharedLock.
	// A created file is durable only after SyncDir of its directory.
	OpenFile(name string, flags int) (File, error)
	// Remove unlinks a file or an empty directory. Open handles stay usable.
	Remove(name string) error
	// Rename atomically replaces newName with the file oldName. Both must be
	// in the same directory.
	Rename(oldName, newName string) error
	// MkdirAll durably creates a directory and its missing parents.
	MkdirAll(directory string) error
	// ReadDir returns the sorted base names of a directory's entries.
	ReadDir(directory string) ([]string, error)
	// SyncDir makes earlier creations, removals and renames in directory durable.
	SyncDir(directory string) error
	// Lock creates the named file if needed and locks it until Close or exit.
	Lock(name string) (io.Closer, error)
	// GetSpace reports on the file system that contains directory.
	GetSpace(directory string) (Space, error)
	// GetMount identifies the file system that contains path, or would contain it if it existed.
	GetMount(path string) (Mount, error)
}

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// WriteVectorAt writes the concatenation of buffers at offset.
	WriteVectorAt(buffers [][]byte, offset int64) error
	// Size returns the file's length in bytes.
	Size() (int64, error)
	// AllocatedSize returns the disk space that the file occupies.
	AllocatedSize() (int64, error)
	// IsLinked reports whether the file still has a name.
	IsLinked() (bool, error)
	// Truncate sets the file's length.
	Truncate(size int64) error
	// Allocate reserves disk blocks for a range and extends the file over it.
	Allocate(offset, length int64) error
	// Preallocate is like Allocate, but keeps the file's length. It is a hint for the file's layout.
	Preallocate(offset, length int64) error
	// PunchHole frees the disk blocks of a range, which then reads as zeros.
	PunchHole(offset, length int64) error
	// StartWriteback starts writing a dirty range to the device without
	// waiting. It shortens a later Sync and guarantees nothing.
	StartWriteback(offset, length int64) error
	// Prefetch starts reading a range into the cache without waiting. It shortens a later ReadAt.
	Prefetch(offset, length int64) error
	// EvictCache drops the clean cached pages of a range, so that the next read
	// comes from the device. A length of zero extends to the end of the file.
	EvictCache(offset, length int64) error
	// Sync makes the content and length durable (fdatasync). After a failure
	// the unsynced writes may be lost even if a later Sync succeeds.
	Sync() error
}

// Space is the size of a file system and the part of it that can still be written.
type Space struct {
	TotalBytes     int64
	AvailableBytes int64
}

// TemporarySuffix ends the name of the file that WriteFileAtomic renames.
const TemporarySuffix = ".tmp"

// ReadFile returns the content of the named file.
func ReadFile(fs FS, name string) ([]byte, error) {
	file, err := fs.OpenFile(name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), content)
	return content, err
}

// WriteFileAtomic durably replaces the named file. After a crash the file has
// either its old or its new content.
func WriteFileAtomic(fs FS, name string, content []byte) error {
	temporaryName := name + TemporarySuffix
	file, err := fs.OpenFile(temporaryName, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryName))
	}
	if err := fs.Rename(temporaryName, name); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(name))
}
