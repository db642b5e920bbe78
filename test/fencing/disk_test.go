package fencing

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// disk is a device with one data directory.
type disk = *vfs.Memory

func newDisk() disk { return vfs.NewMemory(1) }

// copyDisks returns what a snapshot of each device would have.
func copyDisks(disks ...disk) (copies []disk) {
	for _, original := range disks {
		copied := original.Clone()
		copied.Crash(vfs.DropUnsynced)
		copies = append(copies, copied)
	}
	return copies
}

// listFilesWith returns the names of the files in the data directory that contain text.
func listFilesWith(device disk, text string) []string {
	names, _ := device.ReadDir("/data")
	return slices.DeleteFunc(names, func(name string) bool {
		content, _ := vfs.ReadFile(device, "/data/"+name)
		return !bytes.Contains(content, []byte(text))
	})
}

// mounts is a file system in which disk i, of at most 10, is mounted at /i.
type mounts []atomic.Pointer[vfs.Memory]

func mountDisks(disks []disk) (system mounts, directories []string) {
	system = make(mounts, len(disks))
	for index, device := range disks {
		system[index].Store(device)
		directories = append(directories, fmt.Sprintf("/%d/data", index))
	}
	return system, directories
}

func (m mounts) listDisks() (disks []disk) {
	for index := range m {
		disks = append(disks, m[index].Load())
	}
	return disks
}

func (m mounts) getDisk(path string) disk { return m[path[1]-'0'].Load() }

func trimMountPoint(path string) string { return "/" + strings.TrimPrefix(path[2:], "/") }

func (m mounts) OpenFile(path string, flags int) (vfs.File, error) {
	return m.getDisk(path).OpenFile(trimMountPoint(path), flags)
}

func (m mounts) Rename(from, to string) error {
	return m.getDisk(from).Rename(trimMountPoint(from), trimMountPoint(to))
}

func (m mounts) ReadDir(path string) ([]string, error) {
	return m.getDisk(path).ReadDir(trimMountPoint(path))
}

func (m mounts) Lock(path string) (io.Closer, error) {
	return m.getDisk(path).Lock(trimMountPoint(path))
}

func (m mounts) GetSpace(path string) (vfs.Space, error) {
	return m.getDisk(path).GetSpace(trimMountPoint(path))
}

func (m mounts) GetMount(path string) (vfs.Mount, error) {
	return m.getDisk(path).GetMount(trimMountPoint(path))
}

func (m mounts) Remove(path string) error   { return m.getDisk(path).Remove(trimMountPoint(path)) }
func (m mounts) MkdirAll(path string) error { return m.getDisk(path).MkdirAll(trimMountPoint(path)) }
func (m mounts) SyncDir(path string) error  { return m.getDisk(path).SyncDir(trimMountPoint(path)) }
