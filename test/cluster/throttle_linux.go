package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DiskLimit is a limit of the blkio controller of cgroup v1.
type DiskLimit string

// The limits, each for one second.
const (
	ReadBytes       DiskLimit = "read_bps"
	WriteBytes      DiskLimit = "write_bps"
	ReadOperations  DiskLimit = "read_iops"
	WriteOperations DiskLimit = "write_iops"
)

var blkioGroupPattern = regexp.MustCompile(`(?m)^\d+:blkio:(.*)$`)

// Throttle limits the I/O of the disk's running node to the disk, until the returned function is
// called. A node has one throttled disk at a time. It skips the test on a system without cgroup v1.
func (d *Disk) Throttle(limits map[DiskLimit]int) (release func()) {
	return d.throttle(limits, func() (pid int, isRunning bool) { return d.node.PID, d.node.IsRunning() })
}

// ThrottleCommands is Throttle for the test's process, and for those that it starts from now on.
func (d *Disk) ThrottleCommands(limits map[DiskLimit]int) (release func()) {
	return d.throttle(limits, func() (pid int, isRunning bool) { return os.Getpid(), true })
}

func (d *Disk) throttle(limits map[DiskLimit]int, findProcess func() (pid int, isRunning bool)) (release func()) {
	t := d.node.cluster.t
	groups, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	match := blkioGroupPattern.FindSubmatch(groups)
	if match == nil {
		t.Skip("throttling a disk needs the blkio controller of cgroup v1")
	}
	var status unix.Stat_t
	require.NoError(t, unix.Stat(d.MountPoint, &status))
	parent := filepath.Join("/sys/fs/cgroup/blkio", string(match[1]))
	group, err := os.MkdirTemp(parent, "smalti-")
	require.NoError(t, err)
	setLimit := func(limit DiskLimit, value int) {
		rule := fmt.Appendf(nil, "%d:%d %d", unix.Major(status.Dev), unix.Minor(status.Dev), value)
		assert.NoError(t, os.WriteFile(filepath.Join(group, "blkio.throttle."+string(limit)+"_device"), rule, 0))
	}
	moveProcess := func(target string) {
		if pid, isRunning := findProcess(); isRunning {
			assert.NoError(t, os.WriteFile(filepath.Join(target, "cgroup.procs"), fmt.Append(nil, pid), 0))
		}
	}
	moveProcess(group)
	for limit, value := range limits {
		setLimit(limit, value)
	}
	release = sync.OnceFunc(func() {
		for limit := range limits {
			setLimit(limit, 0)
		}
		moveProcess(parent)
		assert.NoError(t, os.Remove(group))
	})
	t.Cleanup(release)
	return release
}
