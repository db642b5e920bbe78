package fencing

import (
	"bytes"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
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

type mounts = harness.Mounts

var mountDisks = harness.MountDisks
