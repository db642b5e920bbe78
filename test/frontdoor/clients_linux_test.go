//go:build programs

package frontdoor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// Each program uploads with its language's standard HTTP client, in workers that have no timeout and no
// retry. It prints the status and the milliseconds of each upload, including its assign.
var uploadPrograms = map[string]string{"python3": "programs/upload.py", "node": "programs/upload.js", "java": "programs/Upload.java"}

func TestBlockingWorkersSeeNoFault(t *testing.T) {
	t.Run("20KB", func(t *testing.T) { runWorkersThroughFaults(t, 20_000, 80*time.Millisecond) })
	t.Run("2MiB", func(t *testing.T) { runWorkersThroughFaults(t, 2<<20, time.Second) })
}

func runWorkersThroughFaults(t *testing.T, size int, interval time.Duration) {
	const workerCount = 16
	network := cluster.NewNetwork(t)
	d := wrapCluster(cluster.Deploy(t, cluster.BuildBinary(t), []string{"a", "b", "c", "d"}), "8GiB").start(t)
	outputDirectory := t.TempDir()
	countUploads := func(name string) int { return strings.Count(readFile(t, filepath.Join(outputDirectory, name)), "\n") }
	waitForUploads := func(name string) {
		expectedCount := countUploads(name) + workerCount
		cluster.WaitUntil(t, waitTimeout, name+" uploads", func() bool { return countUploads(name) >= expectedCount })
	}
	for name, path := range uploadPrograms {
		output, err := os.Create(filepath.Join(outputDirectory, name))
		require.NoError(t, err)
		defer output.Close()
		command := exec.CommandContext(t.Context(), name, path, d.gateway.URL(""), fmt.Sprint(size), fmt.Sprint(workerCount), fmt.Sprint(interval.Milliseconds()))
		command.Stdout, command.Stderr = output, output
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
	}
	for name := range uploadPrograms {
		waitForUploads(name)
	}
	d.injectFaults(network)
	for name := range uploadPrograms {
		waitForUploads(name)
		var durations []float64
		for line := range strings.Lines(readFile(t, filepath.Join(outputDirectory, name))) {
			var duration float64
			_, err := fmt.Sscanf(line, "201 %g", &duration)
			require.NoError(t, err, "%s printed %q", name, line)
			durations = append(durations, duration)
		}
		slices.Sort(durations)
		t.Logf("%s: %d uploads, median %.1f ms, maximum %.0f ms", name, len(durations), durations[len(durations)/2], slices.Max(durations))
	}
}

// injectFaults takes two metadata nodes at a time, so that it includes the one that the gateway prefers.
func (d *deployment) injectFaults(network *cluster.Network) {
	pause := func(nodes []*cluster.Node) func() {
		cluster.Pause(nodes...)
		return func() { cluster.Resume(nodes...) }
	}
	kill := func(nodes []*cluster.Node) func() {
		cluster.Kill(nodes...)
		return func() { cluster.Launch(nodes...) }
	}
	partition := func(nodes []*cluster.Node) func() {
		others := slices.DeleteFunc(append(d.Nodes(), d.gateway), func(node *cluster.Node) bool { return slices.Contains(nodes, node) })
		return network.Partition(nodes, others)
	}
	killSilently := func(nodes []*cluster.Node) func() {
		heal, launch := partition(nodes), kill(nodes)
		return func() { heal(); launch() }
	}
	for _, fault := range []struct {
		inject func([]*cluster.Node) (undo func())
		nodes  []*cluster.Node
	}{
		{pause, d.MetadataNodes[0:2]}, {killSilently, d.MetadataNodes[2:4]}, {partition, d.MetadataNodes[3:5]}, {kill, d.MetadataNodes[0:2]},
		{pause, d.VolumeServers[0:1]}, {kill, d.VolumeServers[1:2]},
	} {
		undo := fault.inject(fault.nodes)
		time.Sleep(2 * time.Second)
		undo()
		cluster.WaitUntilReady(fault.nodes...)
		time.Sleep(time.Second)
	}
}
