package cluster

import (
	"slices"
	"strings"
)

// FileSystem is a type of file system, as mkfs names it.
type FileSystem string

// The file systems that Smalti supports.
const (
	Ext4 FileSystem = "ext4"
	XFS  FileSystem = "xfs"
)

// Disk is a file system of its own that holds one data directory. It can fill
// up, stall and lose unsynced writes without affecting anything else.
type Disk struct {
	// Directory is the data directory, at or below MountPoint.
	Directory, MountPoint string

	node       *Node
	fileSystem FileSystem
	size       int64
	imagePath  string
	isMounted  bool
}

// AttachDisks sets the data directories of a volume server for its next start.
// The first becomes its DataDirectory.
func (n *Node) AttachDisks(disks ...*Disk) {
	directories := make([]string, len(disks))
	for i, disk := range disks {
		disk.node, directories[i] = n, disk.Directory
	}
	n.Disks, n.DataDirectory = slices.Clone(disks), directories[0]
	n.Command[slices.Index(n.Command, "--data-dir")+1] = strings.Join(directories, ",")
}
