package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// From linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze          = 0xc0045877 // FIFREEZE
	ioctlThaw            = 0xc0045878 // FITHAW
	ioctlShutdown        = 0x8004587d // EXT4_IOC_SHUTDOWN
	shutdownWithoutFlush = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

// Disk is an ext4 file system of its own under a node's data directory. It can
// fill up, stall and lose unsynced writes without affecting anything else.
type Disk struct {
	node      *Node
	imagePath string
}

// MountDisk moves a stopped node's data to a new file system of size bytes. It
// skips the test unless it runs in private namespaces; see RunInNamespaces.
func MountDisk(node *Node, size int64) *Disk {
	t := node.cluster.t
	t.Helper()
	RequireNamespaces(t)
	d := &Disk{node: node, imagePath: filepath.Join(node.cluster.Directory, node.Name()+".img")}
	runTool(t, "mkfs.ext4", "-q", "-b", "4096", "-m", "0", d.imagePath, fmt.Sprintf("%dk", size>>10))
	node.BackUpDisk()
	d.mountImage()
	t.Cleanup(func() {
		Kill(node)
		assert.NoError(t, unix.Unmount(node.DataDirectory, unix.MNT_DETACH))
	})
	node.RollBackDisk()
	d.Sync()
	return d
}

func (d *Disk) mountImage() {
	runTool(d.node.cluster.t, "mount", "-o", "loop,discard", d.imagePath, d.node.DataDirectory)
}

// openRoot opens the mount point. It fails if nothing is mounted there, since
// an ioctl would then freeze or shut down the enclosing file system.
func (d *Disk) openRoot() *os.File {
	t := d.node.cluster.t
	root, err := os.Open(d.node.DataDirectory)
	require.NoError(t, err)
	var rootStatus, parentStatus unix.Stat_t
	require.NoError(t, unix.Fstat(int(root.Fd()), &rootStatus))
	require.NoError(t, unix.Stat(filepath.Dir(d.node.DataDirectory), &parentStatus))
	require.NotEqual(t, parentStatus.Dev, rootStatus.Dev, "%s is not a mount point", d.node.DataDirectory)
	return root
}

// Sync makes everything on the disk durable.
func (d *Disk) Sync() {
	root := d.openRoot()
	defer root.Close()
	require.NoError(d.node.cluster.t, unix.Syncfs(int(root.Fd())))
}

// CutPower kills the nodes of all the disks at once, and discards what they
// wrote without syncing. The nodes stay stopped.
func CutPower(disks ...*Disk) {
	nodes := make([]*Node, len(disks))
	for i, d := range disks {
		nodes[i] = d.node
	}
	Kill(nodes...)
	for _, d := range disks {
		root := d.openRoot()
		err := unix.IoctlSetPointerInt(int(root.Fd()), ioctlShutdown, shutdownWithoutFlush)
		require.NoError(d.node.cluster.t, errors.Join(err, root.Close()))
	}
	for _, d := range disks {
		// A child that is between fork and exec can still hold the root open.
		WaitUntil(d.node.cluster.t, startTimeout, d.node.DataDirectory+" is unmounted", func() bool {
			return unix.Unmount(d.node.DataDirectory, 0) == nil
		})
		d.mountImage()
	}
}

// Fill takes all free space with an unrelated file, and returns a function
// that releases it.
func (d *Disk) Fill() (release func()) {
	t := d.node.cluster.t
	filler, err := os.Create(filepath.Join(d.node.DataDirectory, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	var offset int64
	for size := int64(1 << 30); size >= 4096; {
		err := unix.Fallocate(int(filler.Fd()), 0, offset, size)
		if errors.Is(err, unix.ENOSPC) {
			size /= 2
			continue
		}
		require.NoError(t, err)
		offset += size
	}
	return func() { require.NoError(t, os.Remove(filler.Name())) }
}

// Stall makes the disk slow: it blocks all writes for stallDuration at a time,
// with a millisecond between stalls, until the returned function is called.
// The node cannot be killed during a stall.
func (d *Disk) Stall(stallDuration time.Duration) (release func()) {
	t := d.node.cluster.t
	root := d.openRoot()
	released := make(chan struct{})
	var staller sync.WaitGroup
	staller.Go(func() {
		defer root.Close()
		for isReleased := false; !isReleased; time.Sleep(time.Millisecond) {
			if !assert.NoError(t, unix.IoctlSetInt(int(root.Fd()), ioctlFreeze, 0)) {
				return
			}
			select {
			case <-time.After(stallDuration):
			case <-released:
				isReleased = true
			}
			assert.NoError(t, unix.IoctlSetInt(int(root.Fd()), ioctlThaw, 0))
		}
	})
	release = sync.OnceFunc(func() {
		close(released)
		staller.Wait()
	})
	t.Cleanup(release)
	return release
}
