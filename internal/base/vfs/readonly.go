package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

// Source is the part of an FS that an Overlay uses. Of its files, it calls only ReadAt, Size, Prefetch and Close.
type Source interface {
	OpenFile(name string, flags int) (File, error)
	ReadDir(directory string) ([]string, error)
	Lock(name string) (io.Closer, error)
	GetMount(path string) (Mount, error)
}

// NewReadOnlyOS returns the operating system's file system as a Source that needs no permission to write.
func NewReadOnlyOS() Source { return readOnlyOS{} }

type readOnlyOS struct{ OS }

func openReadOnly(name string, flags int, _ fs.FileMode) (*os.File, error) {
	return os.OpenFile(name, flags&^(os.O_RDWR|os.O_CREATE|os.O_TRUNC), 0)
}

func (readOnlyOS) OpenFile(name string, flags int) (File, error) {
	return openWithFlags(openReadOnly, name, flags)
}

// Lock succeeds without a lock if the file does not exist, since no process holds it then.
func (readOnlyOS) Lock(name string) (io.Closer, error) {
	lock, err := lockFile(openReadOnly, name)
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}
