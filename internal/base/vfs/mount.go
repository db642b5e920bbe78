package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Mount identifies a mounted file system.
type Mount struct {
	// Point is the shortest prefix of the queried path from which all of that path is on Device.
	// Symbolic links are not resolved, so a link to another file system counts as a mount point.
	Point  string
	Device uint64
	// CreationTime is that of Point. It distinguishes two file systems that were made on one device.
	CreationTime int64
}

// GetMount implements FS.
func (OS) GetMount(path string) (Mount, error) {
	var mount Mount
	for path, child := filepath.Clean(path), ""; path != child; path, child = filepath.Dir(path), path {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return Mount{}, err
		}
		device := uint64(info.Sys().(*syscall.Stat_t).Dev) //nolint:unconvert // 32 bits on some systems
		if mount.Point != "" && device != mount.Device {
			break
		}
		mount.Point, mount.Device = path, device
	}
	var err error
	if mount.CreationTime, err = getCreationTime(mount.Point); err != nil {
		return Mount{}, &fs.PathError{Op: "stat", Path: mount.Point, Err: err}
	}
	return mount, nil
}
