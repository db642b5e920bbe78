package vfs

import (
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// overlaySpaceBytes is the free space that an Overlay reports, so that no write is refused in advance.
const overlaySpaceBytes = 1 << 50

// Overlay is a writable view of one directory of a Source. It keeps every change in memory, page by page, and never modifies the Source.
type Overlay struct {
	source Source

	mutex  sync.Mutex
	inodes map[string]*overlayInode // By base name.
}

var _ FS = (*Overlay)(nil)

// NewOverlay lists directory. All later calls must name it, or a file in it.
func NewOverlay(source Source, directory string) (*Overlay, error) {
	names, err := source.ReadDir(directory)
	o := &Overlay{source: source, inodes: map[string]*overlayInode{}}
	for _, name := range names {
		o.inodes[name] = &overlayInode{sourcePath: filepath.Join(directory, name)}
	}
	return o, err
}

// OpenFile implements FS.
func (o *Overlay) OpenFile(name string, flags int) (File, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	inode := o.inodes[filepath.Base(name)]
	switch {
	case inode == nil && flags&os.O_CREATE == 0:
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	case inode != nil && flags&os.O_EXCL != 0:
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrExist}
	case inode == nil:
		inode = new(overlayInode)
		o.inodes[filepath.Base(name)] = inode
	}
	return inode.openFile(o.source, flags)
}

// Remove implements FS.
func (o *Overlay) Remove(name string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	inode := o.inodes[filepath.Base(name)]
	if inode == nil {
		return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
	}
	inode.isUnlinked.Store(true)
	delete(o.inodes, filepath.Base(name))
	return nil
}

// Rename implements FS.
func (o *Overlay) Rename(oldName, newName string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	inode := o.inodes[filepath.Base(oldName)]
	if inode == nil {
		return &fs.PathError{Op: "rename", Path: oldName, Err: fs.ErrNotExist}
	}
	delete(o.inodes, filepath.Base(oldName))
	if replaced := o.inodes[filepath.Base(newName)]; replaced != nil {
		replaced.isUnlinked.Store(true)
	}
	o.inodes[filepath.Base(newName)] = inode
	return nil
}

// ReadDir implements FS.
func (o *Overlay) ReadDir(string) ([]string, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Sorted(maps.Keys(o.inodes)), nil
}

// MkdirAll implements FS. The directory exists.
func (*Overlay) MkdirAll(string) error { return nil }

// SyncDir implements FS. No change outlasts the Overlay.
func (*Overlay) SyncDir(string) error { return nil }

// Lock implements FS with the lock of the Source.
func (o *Overlay) Lock(name string) (io.Closer, error) { return o.source.Lock(name) }

// GetSpace implements FS.
func (*Overlay) GetSpace(string) (Space, error) {
	return Space{TotalBytes: overlaySpaceBytes, AvailableBytes: overlaySpaceBytes}, nil
}

// GetMount implements FS.
func (o *Overlay) GetMount(path string) (Mount, error) { return o.source.GetMount(path) }
