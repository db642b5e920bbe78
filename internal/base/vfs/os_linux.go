package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

func openFile(open opener, name string, flags int, isDirect, hasNoReadahead bool) (File, error) {
	if isDirect {
		flags |= unix.O_DIRECT
	}
	opened, err := open(name, flags, 0o600)
	if isDirect && errors.Is(err, unix.EINVAL) { // the file system has no direct I/O
		opened, err = open(name, flags&^unix.O_DIRECT, 0o600)
	}
	if err != nil {
		return nil, err
	}
	file := osFile{opened}
	if hasNoReadahead {
		if err := file.advise(0, 0, unix.FADV_RANDOM); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	if isDirect {
		return directFile{file}, nil
	}
	return &bufferedFile{osFile: file, hasNoReadahead: hasNoReadahead}, nil
}

func getBlockSize(status *unix.Statfs_t) int64 { return int64(status.Frsize) } //nolint:unconvert // 32 bits on some architectures

// Prefetch repeats the advice, because Linux cuts each to the larger of the device's request size and its readahead.
func (f osFile) Prefetch(offset, length int64) (err error) {
	const stepLength = 1 << 20
	for ; length > 0 && err == nil; offset, length = offset+stepLength, length-stepLength {
		err = f.advise(offset, length, unix.FADV_WILLNEED)
	}
	return err
}

func (f osFile) EvictCache(offset, length int64) error {
	return f.advise(offset, length, unix.FADV_DONTNEED)
}

func (f osFile) advise(offset, length int64, advice int) error {
	return f.call("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, advice) })
}

func (f osFile) Allocate(offset, length int64) error {
	return f.call("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, 0, offset, length)
	})
}

func (f osFile) Preallocate(offset, length int64) error {
	return f.call("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f osFile) PunchHole(offset, length int64) error {
	return f.call("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f osFile) StartWriteback(offset, length int64) error {
	return f.call("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

func (f osFile) Sync() error { return f.call("fdatasync", unix.Fdatasync) }

// getCreationTime returns the creation time of path in Unix nanoseconds, or 0 if the file system or the kernel does not report it.
func getCreationTime(path string) (int64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // Linux before 4.11, or a seccomp filter.
		return 0, nil
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec), err
}
