package cluster

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// From linux/fs.h and linux/ext4.h. XFS uses the same values.
const (
	ioctlFreeze          = 0xc0045877 // FIFREEZE
	ioctlThaw            = 0xc0045878 // FITHAW
	ioctlShutdown        = 0x8004587d // EXT4_IOC_SHUTDOWN
	shutdownWithoutFlush = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

// MountDisk moves a stopped node's data to a new ext4 file system of size bytes.
// It skips the test unless it runs in private namespaces; see RunInNamespaces.
func MountDisk(node *Node, size int64) *Disk {
	node.cluster.t.Helper()
	RequireNamespaces(node.cluster.t)
	d := &Disk{
		Directory: node.DataDirectory, MountPoint: node.DataDirectory, node: node, fileSystem: Ext4, size: size,
		imagePath: filepath.Join(node.cluster.Directory, node.Name()+".img"),
	}
	node.Disks = []*Disk{d}
	node.BackUpDisk()
	d.mountNewImage()
	node.cluster.t.Cleanup(d.release)
	node.RollBackDisk()
	d.Sync()
	return d
}

// CreateDisk mounts an empty file system of size bytes, for AttachDisks.
func CreateDisk(node *Node, name string, fileSystem FileSystem, size int64) *Disk {
	t := node.cluster.t
	RequireNamespaces(t)
	mountPoint := filepath.Join(node.cluster.Directory, name)
	d := &Disk{
		Directory: filepath.Join(mountPoint, "smalti"), MountPoint: mountPoint,
		node: node, fileSystem: fileSystem, size: size, imagePath: mountPoint + ".img",
	}
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	d.mountNewImage()
	t.Cleanup(d.release)
	return d
}

func (d *Disk) mountNewImage() {
	t := d.node.cluster.t
	require.NoError(t, errors.Join(os.RemoveAll(d.imagePath), os.WriteFile(d.imagePath, nil, 0o600), os.Truncate(d.imagePath, d.size)))
	options := map[FileSystem][]string{Ext4: {"-b", "4096", "-m", "0"}}[d.fileSystem]
	runTool(t, "mkfs."+string(d.fileSystem), append(options, "-q", d.imagePath)...)
	d.mountImage()
	require.NoError(t, os.MkdirAll(d.Directory, 0o755))
	d.Sync()
}

func (d *Disk) mountImage() {
	runTool(d.node.cluster.t, "mount", "-o", "loop,discard", d.imagePath, d.MountPoint)
	d.isMounted = true
}

func (d *Disk) release() {
	Kill(d.node)
	d.Detach()
}

// Detach removes the file system from its mount point. Open files stay usable.
func (d *Disk) Detach() {
	if d.isMounted {
		assert.NoError(d.node.cluster.t, unix.Unmount(d.MountPoint, unix.MNT_DETACH))
		d.isMounted = false
	}
}

func (d *Disk) unmountImage() {
	WaitUntil(d.node.cluster.t, startTimeout, "no file of "+d.MountPoint+" is open", func() bool {
		if d.isMounted { // a child that is between fork and exec can still hold the root open
			return unix.Unmount(d.MountPoint, 0) == nil
		}
		// A detached file system keeps its loop device until its last file is closed.
		output, err := exec.Command("losetup", "--associated", d.imagePath).Output()
		return err == nil && len(output) == 0
	})
	d.isMounted = false
}

// Remount undoes Detach or ShutDown, once the node has closed the disk.
func (d *Disk) Remount() {
	d.unmountImage()
	d.mountImage()
}

// Replace mounts an empty file system in place of this one, once the node has closed it.
func (d *Disk) Replace() {
	d.unmountImage()
	d.mountNewImage()
}

// ShutDown discards the unsynced writes, and makes all further I/O fail.
func (d *Disk) ShutDown() {
	root := d.openRoot()
	err := unix.IoctlSetPointerInt(int(root.Fd()), ioctlShutdown, shutdownWithoutFlush)
	require.NoError(d.node.cluster.t, errors.Join(err, root.Close()))
}

// openRoot opens the mount point. It fails if nothing is mounted there, since
// an ioctl would then freeze or shut down the enclosing file system.
func (d *Disk) openRoot() *os.File {
	t := d.node.cluster.t
	root, err := os.Open(d.MountPoint)
	require.NoError(t, err)
	var rootStatus, parentStatus unix.Stat_t
	require.NoError(t, unix.Fstat(int(root.Fd()), &rootStatus))
	require.NoError(t, unix.Stat(filepath.Dir(d.MountPoint), &parentStatus))
	require.NotEqual(t, parentStatus.Dev, rootStatus.Dev, "%s is not a mount point", d.MountPoint)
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
		d.ShutDown()
	}
	for _, d := range disks {
		d.Remount()
	}
}

// Fill takes all free space with an unrelated file, and returns a function
// that releases it.
func (d *Disk) Fill() (release func()) {
	t := d.node.cluster.t
	filler, err := os.Create(filepath.Join(d.MountPoint, "filler"))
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
	return func() {
		require.NoError(t, os.Remove(filler.Name()))
		// A power loss could otherwise bring the file back.
		root := d.openRoot()
		defer root.Close()
		require.NoError(t, root.Sync())
	}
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

// BackUp copies the data directory. restore, which may be called once, puts that
// copy back. The node must be stopped for both.
func (d *Disk) BackUp() (restore func()) {
	t := d.node.cluster.t
	directory, err := os.MkdirTemp(d.node.cluster.Directory, "backup-")
	require.NoError(t, err)
	d.node.copyDirectory(d.Directory, directory)
	return func() {
		d.Overwrite(directory)
		require.NoError(t, os.RemoveAll(directory))
	}
}

// Overwrite replaces the data directory with a copy of source.
func (d *Disk) Overwrite(source string) {
	d.node.emptyDirectory(d.Directory)
	d.node.copyDirectory(source, d.Directory)
	d.Sync()
}
