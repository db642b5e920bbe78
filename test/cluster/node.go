package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

// The values of Node.Role.
const (
	RoleMetadata = "metadata"
	RoleVolume   = "volume"
	RoleIndex    = "index"
	RoleGateway  = "gateway"
)

// Node is one entry of cluster.json. A test may change Command before a restart.
type Node struct {
	Role          string   `json:"role"`
	Index         int      `json:"index"`
	Zone          string   `json:"zone"`
	Rack          string   `json:"rack"`
	Address       string   `json:"http_address"`
	S3Address     string   `json:"s3_address"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	// Disks is empty until MountDisk or AttachDisks is called.
	Disks []*Disk `json:"-"`
	// Environment holds KEY=value settings for the next Launch.
	Environment []string `json:"-"`

	cluster *Cluster
	process *os.Process // nil while the test has the node stopped
}

// Name returns a name such as "metadata-0".
func (n *Node) Name() string { return fmt.Sprintf("%s-%d", n.Role, n.Index) }

// URL returns the node's HTTP URL for path, which starts with a slash.
func (n *Node) URL(path string) string {
	if n.cluster.TLS != nil && n.Role != RoleGateway {
		return "https://" + n.Address + path
	}
	return "http://" + n.Address + path
}

// Host returns the node's IP address.
func (n *Node) Host() string {
	host, _, err := net.SplitHostPort(n.Address)
	require.NoError(n.cluster.t, err)
	return host
}

// IsRunning reports whether the node's process exists, paused or not.
func (n *Node) IsRunning() bool { return isRunning(n.process) }

const readinessTimeout = 2 * time.Second

// sendGet requests path on a new connection, with the cluster's credentials.
func (n *Node) sendGet(path string, timeout time.Duration) (*http.Response, error) {
	request, err := http.NewRequest(http.MethodGet, n.URL(path), nil)
	if err != nil {
		return nil, err
	}
	if n.cluster.Token != "" {
		request.Header.Set("Authorization", "Bearer "+n.cluster.Token)
	}
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: n.cluster.TLS}
	return (&http.Client{Timeout: timeout, Transport: transport}).Do(request)
}

// IsReady reports whether the node answers /readyz with 200.
func (n *Node) IsReady() bool {
	response, err := n.sendGet("/readyz", readinessTimeout)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Kill sends SIGKILL to all nodes at once and waits until they have exited.
// It ignores nodes that are already stopped.
func Kill(nodes ...*Node) { stopWithSignal(syscall.SIGKILL, nodes) }

// Stop is Kill with SIGTERM: a graceful shutdown.
func Stop(nodes ...*Node) { stopWithSignal(syscall.SIGTERM, nodes) }

// KillIfRunning is Kill for a node that is allowed to have exited on its own.
func KillIfRunning(node *Node) {
	if node.process != nil {
		_ = node.process.Kill()
	}
	WaitForExit(node)
}

// exitTimeout exceeds the default of --shutdown-timeout.
const exitTimeout = 3 * time.Minute

// WaitForExit waits for nodes that are expected to exit on their own.
func WaitForExit(nodes ...*Node) {
	for _, node := range nodes {
		WaitUntil(node.cluster.t, exitTimeout, node.Name()+" exits", func() bool { return !isRunning(node.process) })
		node.process = nil
	}
}

func stopWithSignal(signal syscall.Signal, nodes []*Node) {
	for _, node := range nodes {
		if node.process != nil && node.process.Signal(signal) != nil {
			node.cluster.t.Errorf("%s had exited on its own", node.Name())
		}
	}
	WaitForExit(nodes...)
}

// BeginPause sends SIGSTOP to the nodes, which may still run when it returns. It suits a node
// whose disk may be frozen, since a thread in an uninterruptible system call does not stop.
func BeginPause(nodes ...*Node) { sendSignal(syscall.SIGSTOP, nodes) }

// Pause sends SIGSTOP to all nodes at once and, on Linux, waits until all their threads have stopped.
func Pause(nodes ...*Node) {
	BeginPause(nodes...)
	for _, node := range nodes {
		WaitUntil(node.cluster.t, time.Minute, node.Name()+" is paused", func() bool {
			paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.PID)) // The pattern is valid.
			return !slices.ContainsFunc(paths, func(path string) bool {
				status, err := os.ReadFile(path)
				return err == nil && !bytes.Contains(status, []byte("State:\tT"))
			})
		})
	}
}

// Resume sends SIGCONT to the nodes.
func Resume(nodes ...*Node) { sendSignal(syscall.SIGCONT, nodes) }

func sendSignal(signal syscall.Signal, nodes []*Node) {
	for _, node := range nodes {
		require.NotNil(node.cluster.t, node.process, "%s is stopped", node.Name())
		require.NoError(node.cluster.t, node.process.Signal(signal), "send %v to %s", signal, node.Name())
	}
}

// Launch starts stopped nodes and returns without waiting for them.
func Launch(nodes ...*Node) {
	for _, node := range nodes {
		c := node.cluster
		require.Nil(c.t, node.process, "%s is already running", node.Name())
		logPath := filepath.Join(c.Directory, node.Name()+".restarted.log")
		node.process = c.processes.startProcess(node.Command, slices.Concat(c.environment, node.Environment), logPath)
		node.PID = node.process.Pid
	}
}

// WaitUntilReady waits until each node answers /readyz with 200.
func WaitUntilReady(nodes ...*Node) {
	for _, node := range nodes {
		t := node.cluster.t
		WaitUntil(t, startTimeout, node.Name()+" is ready", func() bool {
			require.True(t, isRunning(node.process), "%s is not running", node.Name())
			return node.IsReady()
		})
	}
}

// Restart kills those of the nodes that are running, starts all of them, and
// waits until they are ready.
func Restart(nodes ...*Node) {
	Kill(nodes...)
	Launch(nodes...)
	WaitUntilReady(nodes...)
}

// MeasureDiskUsage returns the bytes allocated to the node's data directories.
func (n *Node) MeasureDiskUsage() int64 {
	usedBytes := n.measureDirectory(n.DataDirectory)
	for _, disk := range n.Disks {
		if disk.Directory != n.DataDirectory {
			usedBytes += n.measureDirectory(disk.Directory)
		}
	}
	return usedBytes
}

func (n *Node) measureDirectory(directory string) (usedBytes int64) {
	err := filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) { // the node removed it during the walk
			return nil
		}
		if err == nil {
			usedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	})
	require.NoError(n.cluster.t, err)
	return usedBytes
}

// WipeDisk empties the data directory of a stopped node.
func (n *Node) WipeDisk() {
	require.Nil(n.cluster.t, n.process, "%s must be stopped before its disk is changed", n.Name())
	n.emptyDirectory(n.DataDirectory)
}

func (n *Node) emptyDirectory(directory string) {
	t := n.cluster.t
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
}

// CorruptDisk inverts one byte of a random file of a stopped node, and returns
// its position. It avoids trailing zeros, which are preallocated space.
func (n *Node) CorruptDisk(random *rand.Rand) (path string, offset int) {
	t := n.cluster.t
	require.Nil(t, n.process, "%s must be stopped before its disk is changed", n.Name())
	var paths []string
	require.NoError(t, filepath.Walk(n.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	for _, index := range random.Perm(len(paths)) {
		content, err := os.ReadFile(paths[index])
		require.NoError(t, err)
		if size := len(bytes.TrimRight(content, "\x00")); size > 0 {
			offset = random.IntN(size)
			content[offset] ^= 0xff
			require.NoError(t, os.WriteFile(paths[index], content, 0))
			return paths[index], offset
		}
	}
	t.Fatalf("%s has no data to corrupt", n.DataDirectory)
	return "", 0
}

// BackUpDisk copies the data directory of a stopped node, replacing the node's
// previous backup.
func (n *Node) BackUpDisk() {
	t := n.cluster.t
	require.Nil(t, n.process, "%s must be stopped before its disk is copied", n.Name())
	require.NoError(t, os.RemoveAll(n.getBackupDirectory()))
	n.copyDirectory(n.DataDirectory, n.getBackupDirectory())
}

// RollBackDisk replaces the data directory of a stopped node with the copy
// that BackUpDisk made.
func (n *Node) RollBackDisk() {
	n.WipeDisk()
	n.copyDirectory(n.getBackupDirectory(), n.DataDirectory)
}

func (n *Node) getBackupDirectory() string {
	return filepath.Join(n.cluster.Directory, n.Name()+".backup")
}

// copyDirectory uses cp because os.CopyFS loses modes and fills sparse files. "command -p" finds it whatever PATH is.
func (n *Node) copyDirectory(source, destination string) {
	output, err := exec.Command("/bin/sh", "-c", `command -p cp -Rp "$@"`, "sh", source+"/.", destination).CombinedOutput()
	require.NoError(n.cluster.t, err, "%s", output)
}

// HasContent reports whether a file in the node's data directory contains text. The node may be running.
func (n *Node) HasContent(text string) (isFound bool) {
	require.NoError(n.cluster.t, filepath.WalkDir(n.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // Directories and removed files have none.
		isFound = isFound || bytes.Contains(content, []byte(text))
		return nil
	}))
	return isFound
}
