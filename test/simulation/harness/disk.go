package harness

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// Mounts is a file system in which disk i, of at most 10, is mounted at /i.
type Mounts []atomic.Pointer[vfs.Memory]

// MountDisks also returns the path of each disk's data directory, which is /data on the disk.
func MountDisks(disks []*vfs.Memory) (system Mounts, directories []string) {
	system = make(Mounts, len(disks))
	for index, device := range disks {
		system[index].Store(device)
		directories = append(directories, fmt.Sprintf("/%d/data", index))
	}
	return system, directories
}

// ListDisks returns the disks that are mounted now.
func (m Mounts) ListDisks() (disks []*vfs.Memory) {
	for index := range m {
		disks = append(disks, m[index].Load())
	}
	return disks
}

func (m Mounts) getDisk(path string) *vfs.Memory { return m[path[1]-'0'].Load() }

func trimMountPoint(path string) string { return "/" + strings.TrimPrefix(path[2:], "/") }

func (m Mounts) OpenFile(path string, flags int) (vfs.File, error) {
	return m.getDisk(path).OpenFile(trimMountPoint(path), flags)
}

func (m Mounts) Rename(from, to string) error {
	return m.getDisk(from).Rename(trimMountPoint(from), trimMountPoint(to))
}

func (m Mounts) ReadDir(path string) ([]string, error) {
	return m.getDisk(path).ReadDir(trimMountPoint(path))
}

func (m Mounts) Lock(path string) (io.Closer, error) {
	return m.getDisk(path).Lock(trimMountPoint(path))
}

func (m Mounts) GetSpace(path string) (vfs.Space, error) {
	return m.getDisk(path).GetSpace(trimMountPoint(path))
}

func (m Mounts) GetMount(path string) (vfs.Mount, error) {
	return m.getDisk(path).GetMount(trimMountPoint(path))
}

func (m Mounts) Remove(path string) error   { return m.getDisk(path).Remove(trimMountPoint(path)) }
func (m Mounts) MkdirAll(path string) error { return m.getDisk(path).MkdirAll(trimMountPoint(path)) }
func (m Mounts) SyncDir(path string) error  { return m.getDisk(path).SyncDir(trimMountPoint(path)) }
