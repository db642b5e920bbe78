package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
)

// BindOnLock returns a view of system for one directory and one lock. Once Lock has succeeded, the view resolves the names of
// that directory from its descriptor. After an unmount, they therefore never refer to what is under or over the mount point.
// Only OS has mounts, so any other system is returned as it is.
func BindOnLock(system FS) FS {
	if _, isOS := system.(OS); isOS {
		return new(boundOS)
	}
	return system
}

type boundOS struct {
	OS
	root atomic.Pointer[os.Root]
}

// findRoot returns the locked directory if it is the parent of name, or nil.
func (b *boundOS) findRoot(name string) *os.Root {
	if root := b.root.Load(); root != nil && root.Name() == filepath.Dir(name) {
		return root
	}
	return nil
}

func (b *boundOS) Lock(name string) (io.Closer, error) {
	root, err := os.OpenRoot(filepath.Dir(name))
	if err != nil {
		return nil, err
	}
	lock, err := lockFile(root.OpenFile, filepath.Base(name))
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	b.root.Store(root)
	return boundLock{lock, root}, nil
}

type boundLock struct{ lock, root io.Closer }

func (l boundLock) Close() error { return errors.Join(l.root.Close(), l.lock.Close()) }

func (b *boundOS) OpenFile(name string, flags int) (File, error) {
	if root := b.findRoot(name); root != nil {
		return openWithFlags(root.OpenFile, filepath.Base(name), flags)
	}
	return b.OS.OpenFile(name, flags)
}

func (b *boundOS) Remove(name string) error {
	if root := b.findRoot(name); root != nil {
		return root.Remove(filepath.Base(name))
	}
	return b.OS.Remove(name)
}

func (b *boundOS) Rename(oldName, newName string) error {
	if root := b.findRoot(oldName); root != nil {
		return root.Rename(filepath.Base(oldName), filepath.Base(newName))
	}
	return b.OS.Rename(oldName, newName)
}

func (b *boundOS) SyncDir(directory string) error {
	if root := b.root.Load(); root != nil && root.Name() == directory {
		return syncDirectory(root.OpenFile, ".")
	}
	return b.OS.SyncDir(directory)
}

// ReadDir fails if the path of the locked directory now leads to another.
func (b *boundOS) ReadDir(directory string) ([]string, error) {
	names, err := b.OS.ReadDir(directory)
	root := b.root.Load()
	if err != nil || root == nil || root.Name() != directory {
		return names, err
	}
	locked, lockedErr := root.Stat(".")
	current, err := os.Stat(directory)
	if err = errors.Join(err, lockedErr); err == nil && !os.SameFile(locked, current) {
		return nil, fmt.Errorf("%s has vanished: it was replaced, or its file system was unmounted", directory)
	}
	return names, err
}
