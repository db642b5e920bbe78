package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// fileSystem adapts a vfs.FS to Pebble.
type fileSystem struct {
	fs vfs.FS
	// Once store has failed, no file is changed, as if the process had exited.
	store *Store
}

func (f fileSystem) openFile(name string, flags int) (pebblevfs.File, error) {
	opened, err := f.fs.OpenFile(name, flags)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, system: f, name: name}, nil
}

func (f fileSystem) Create(name string, _ pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	if err := f.store.Err(); err != nil {
		if filepath.Ext(name) == ".sst" { // Until the store is closed, Pebble repeats a failed flush without a delay.
			time.Sleep(compactionPollInterval)
		}
		return nil, err
	}
	created, err := f.openFile(name, os.O_CREATE|os.O_TRUNC)
	if err != nil || filepath.Ext(name) == ".sst" {
		return created, err
	}
	// Pebble creates a manifest, creates its marker and removes the old marker before it syncs the
	// directory, and a power loss may keep any subset of the three.
	if err := f.fs.SyncDir(filepath.Dir(name)); err != nil {
		return nil, errors.Join(err, created.Close())
	}
	return created, nil
}

func (f fileSystem) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	if len(options) > 0 && options[0] == pebblevfs.RandomReadsOption {
		return f.openFile(name, vfs.NoReadahead)
	}
	return f.openFile(name, 0)
}

func (f fileSystem) OpenDir(name string) (pebblevfs.File, error) {
	return directory{system: f, name: name}, nil
}

func (f fileSystem) Remove(name string) error {
	if err := f.store.Err(); err != nil {
		return err
	}
	return f.fs.Remove(name)
}

func (f fileSystem) Rename(oldName, newName string) error {
	if err := f.store.Err(); err != nil {
		return err
	}
	return f.fs.Rename(oldName, newName)
}

// Link renames, because a vfs.FS has no hard links. It leaves an empty oldName, which its only caller, Ingest, removes next.
func (f fileSystem) Link(oldName, newName string) error {
	if err := f.Rename(oldName, newName); err != nil {
		return err
	}
	// After an error Pebble would copy oldName, which no longer has the content.
	if err := vfs.WriteFileAtomic(f.fs, oldName, nil); err != nil {
		f.store.setFailure(err)
	}
	return f.store.Err()
}

func (f fileSystem) Stat(name string) (pebblevfs.FileInfo, error) {
	if filepath.Base(name) == name { // Pebble omits the directory of an obsolete file.
		name = filepath.Join(f.store.config.Directory, name)
	}
	opened, err := f.openFile(name, 0)
	if err != nil {
		if _, listErr := f.fs.ReadDir(name); listErr == nil {
			return fileInfo{name: name, mode: fs.ModeDir}, nil
		}
		return nil, err
	}
	defer opened.Close()
	return opened.Stat()
}

func (f fileSystem) GetDiskUsage(path string) (pebblevfs.DiskUsage, error) {
	space, err := f.fs.GetSpace(path)
	total, available := uint64(space.TotalBytes), uint64(space.AvailableBytes)
	return pebblevfs.DiskUsage{AvailBytes: available, TotalBytes: total, UsedBytes: total - available}, err
}

func (f fileSystem) MkdirAll(name string, _ os.FileMode) error { return f.fs.MkdirAll(name) }
func (f fileSystem) Lock(name string) (io.Closer, error)       { return f.fs.Lock(name) }
func (f fileSystem) List(name string) ([]string, error)        { return f.fs.ReadDir(name) }
func (fileSystem) PathBase(path string) string                 { return filepath.Base(path) }
func (fileSystem) PathJoin(elements ...string) string          { return filepath.Join(elements...) }
func (fileSystem) PathDir(path string) string                  { return filepath.Dir(path) }
func (fileSystem) Unwrap() pebblevfs.FS                        { return nil }

// Only Pebble's write-ahead log, physical checkpoints and remote storage need the next three methods.

func (fileSystem) RemoveAll(string) error { return errors.ErrUnsupported }

func (fileSystem) ReuseForWrite(string, string, pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	return nil, errors.ErrUnsupported
}

func (fileSystem) OpenReadWrite(string, pebblevfs.DiskWriteCategory, ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	return nil, errors.ErrUnsupported
}

type file struct {
	vfs.File
	system fileSystem
	name   string
	offset int64
}

// ReadAt fails the store at an unreadable sector, which Pebble would report only to one reader.
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if vfs.ClassifyError(err) == vfs.ClassFault {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		f.system.store.setFailure(err)
	}
	return count, err
}

func (f *file) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	if err := f.system.store.Err(); err != nil {
		return 0, err
	}
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Stat() (pebblevfs.FileInfo, error) {
	size, err := f.Size()
	return fileInfo{name: f.name, size: size}, err
}

func (f *file) SyncTo(length int64) (isFullSync bool, err error) {
	return false, f.StartWriteback(0, length)
}
func (f *file) SyncData() error { return f.Sync() }
func (*file) Fd() uintptr       { return pebblevfs.InvalidFd }

// directory is an open directory, which Pebble only syncs and closes.
type directory struct {
	pebblevfs.File
	system fileSystem
	name   string
}

// Sync fails the store instead of returning an error, at which Pebble would panic.
func (d directory) Sync() error {
	if err := d.system.fs.SyncDir(d.name); err != nil {
		d.system.store.setFailure(err)
	}
	return nil
}

func (directory) Close() error { return nil }

type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (i fileInfo) Name() string               { return filepath.Base(i.name) }
func (i fileInfo) Size() int64                { return i.size }
func (i fileInfo) Mode() fs.FileMode          { return i.mode }
func (i fileInfo) IsDir() bool                { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time           { return time.Time{} }
func (fileInfo) Sys() any                     { return nil }
func (fileInfo) DeviceID() pebblevfs.DeviceID { return pebblevfs.DeviceID{} }
