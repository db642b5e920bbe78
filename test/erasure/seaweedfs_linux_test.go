package erasure

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// The gRPC ports keep their default of 10,000 above these: in SeaweedFS 4.18, the copy of a shard ignores -port.grpc.
const seaweedFSBasePort = 10000

// seaweedFS is one master and serverCount volume servers in six racks. The master has the index 0.
type seaweedFS struct {
	t         *testing.T
	directory string
	processes [1 + serverCount]*exec.Cmd
}

func startSeaweedFS(t *testing.T) *seaweedFS {
	w := &seaweedFS{t: t, directory: t.TempDir()}
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(interfaces, func(link net.Interface) bool { return link.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }),
		`the fixed ports need a network namespace; run "make compare-erasure"`)
	for index := range w.processes {
		require.NoError(t, os.Mkdir(w.getDirectory(index), 0o755))
		w.startProcess(index)
		t.Cleanup(func() { w.killProcess(index) })
	}
	w.waitForStatus("/dir/status", "PublicUrl", serverCount)
	return w
}

func (w *seaweedFS) getDirectory(index int) string {
	return filepath.Join(w.directory, strconv.Itoa(index))
}

func (w *seaweedFS) getAddress(index int) string {
	return fmt.Sprint("127.0.0.1:", seaweedFSBasePort+index)
}

func (w *seaweedFS) getMasterFlag() string {
	return "-master=" + w.getAddress(0)
}

func (w *seaweedFS) startProcess(index int) {
	arguments := []string{"master", "-mdir=" + w.getDirectory(index), "-peers=none", "-volumeSizeLimitMB=2048", "-telemetry=false"}
	if index > 0 {
		arguments = []string{"volume", "-dir=" + w.getDirectory(index), w.getMasterFlag(), "-max=8", "-minFreeSpace=0", fmt.Sprint("-rack=", index%6)}
	}
	command := exec.Command(*weedPath, append(arguments, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprint("-port=", seaweedFSBasePort+index))...)
	command.Env, command.SysProcAttr = append(os.Environ(), "TMPDIR="+w.directory), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(w.t, command.Start())
	w.processes[index] = command
}

func (w *seaweedFS) killProcess(index int) {
	require.NoError(w.t, w.processes[index].Process.Kill())
	_ = w.processes[index].Wait() // Reports the signal.
}

// waitForStatus waits until the master's answer to path has text expectedCount times.
func (w *seaweedFS) waitForStatus(path, text string, expectedCount int) {
	cluster.WaitUntil(w.t, convergenceTimeout, fmt.Sprintf("%s has %q %d times", path, text, expectedCount), func() bool {
		_, body := cluster.SendRequest(http.MethodGet, "http://"+w.getAddress(0)+path, nil, "")
		return strings.Count(body, text) == expectedCount
	})
}

// timeCommand returns the duration of a command of "weed shell", without that of the shell's start and lock.
func (w *seaweedFS) timeCommand(line string) time.Duration {
	runShell := func(line string) time.Duration {
		shell := exec.Command(*weedPath, "shell", w.getMasterFlag())
		shell.Stdin, shell.Env = strings.NewReader("lock\n"+line+"unlock\n"), append(os.Environ(), "TMPDIR="+w.directory)
		startTime := time.Now()
		output, err := shell.CombinedOutput()
		require.NoError(w.t, err, "%s", output)
		require.NotContains(w.t, string(output), "error:")
		return time.Since(startTime)
	}
	overhead := runShell("")
	evictFiles(w.t, filepath.Join(w.directory, "*", "*"))
	return runShell(line+"\n") - overhead
}

func (w *seaweedFS) findFiles(name string) []string {
	paths, err := filepath.Glob(filepath.Join(w.directory, "*", name))
	require.NoError(w.t, err)
	return paths
}

func (w *seaweedFS) findServer(path string) int {
	index, err := strconv.Atoi(filepath.Base(filepath.Dir(path)))
	require.NoError(w.t, err)
	return index
}

// measureSteps uses a volume with one replica. SeaweedFS verifies no shard.
func (w *seaweedFS) measureSteps(files []storedFile) (times stepTimes) {
	w.waitForStatus("/vol/grow?count=1&collection=cold", `"count":1`, 1)
	address := w.getAddress(w.findServer(w.findFiles("cold_1.dat")[0]))
	var uploads errgroup.Group
	uploads.SetLimit(parallelCallCount)
	for index, file := range files {
		uploads.Go(func() error {
			return requireStatus(http.StatusCreated, http.MethodPut, fmt.Sprintf("http://%s/1,%02xeeeeeeee", address, index+1), file.getContent())
		})
	}
	require.NoError(w.t, uploads.Wait())
	times.encoding = w.timeCommand("ec.encode -force -volumeId 1 -collection cold")
	require.Len(w.t, w.findFiles("cold_1.ec[01]?"), shardCount)
	servers := map[int]bool{}
	for _, path := range w.findFiles("cold_1.ec[01]?") {
		servers[w.findServer(path)] = true
	}
	w.t.Logf("%d servers have shards", len(servers))

	lostPath := w.findFiles("cold_1.ec00")[0]
	lost, err := os.ReadFile(lostPath)
	require.NoError(w.t, err)
	w.killProcess(w.findServer(lostPath))
	w.waitForStatus("/dir/status", "PublicUrl", serverCount-1)
	require.NoError(w.t, os.Remove(lostPath))
	w.startProcess(w.findServer(lostPath))
	w.waitForStatus("/dir/status", "PublicUrl", serverCount)
	time.Sleep(6 * time.Second) // The servers report their shards.
	times.rebuild = w.timeCommand("ec.rebuild -apply -collection cold")
	require.Len(w.t, w.findFiles("cold_1.ec00"), 1)
	rebuilt, err := os.ReadFile(w.findFiles("cold_1.ec00")[0])
	require.NoError(w.t, err)
	require.True(w.t, string(lost) == string(rebuilt))
	return times
}
