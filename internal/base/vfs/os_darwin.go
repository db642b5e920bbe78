package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// macOS is for development. Files are as durable as on Linux, since the Sync of
// os.File is F_FULLFSYNC, but all I/O is cached and no hole is punched.

func openFile(open opener, name string, flags int, _, _ bool) (File, error) {
	file, err := open(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func getBlockSize(status *unix.Statfs_t) int64 { return int64(status.Bsize) }

func (f osFile) Allocate(offset, length int64) error {
	size, err := f.Size()
	if err != nil || size >= offset+length {
		return err
	}
	return f.Truncate(offset + length)
}

func (osFile) Preallocate(int64, int64) error    { return nil }
func (osFile) PunchHole(int64, int64) error      { return errors.ErrUnsupported }
func (osFile) StartWriteback(int64, int64) error { return nil }
func (osFile) Prefetch(int64, int64) error       { return nil }
func (osFile) EvictCache(int64, int64) error     { return nil }

func getCreationTime(path string) (int64, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return status.Btim.Nano(), err
}
