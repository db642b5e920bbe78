// Package logrecovery tests metadata nodes that lose their disk, their address or their majority,
// on real processes under a verified load.
package logrecovery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/workload"
)

const uploadsPerStep = 40

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

// finishRun checks the answers and, if SMALTI_TEST_FULL is set, the limits of one second too.
func finishRun(t *testing.T, run *faults.Run) {
	t.Helper()
	if report := run.Finish(); os.Getenv("SMALTI_TEST_FULL") != "" {
		require.Empty(t, report.ListViolations())
	}
}

func requireRecoveredDisk(t *testing.T, node *cluster.Node) {
	t.Helper()
	cluster.WaitUntil(t, 30*time.Second, node.Name()+" has recovered its disk", func() bool {
		return node.IsReady() && node.ReadMetric("smalti_log_disks_recovered_total") == 1
	})
}

// requireUploadsWithout saves files while nodes are down, so the others must all vote.
func requireUploadsWithout(run *faults.Run, nodes ...*cluster.Node) {
	fault := run.BeginFault("kill", nodes...)
	cluster.Kill(nodes...)
	run.WaitForUploads(uploadsPerStep)
	cluster.Launch(nodes...)
	fault.End()
}

// corruptLog overwrites synced records in the newest segment of a stopped node.
func corruptLog(t *testing.T, node *cluster.Node) {
	segments, err := filepath.Glob(filepath.Join(node.DataDirectory, "generation-*", "*.wal"))
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	file, err := os.OpenFile(segments[len(segments)-1], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corruption"), 100)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestDamagedDisksRecoverUnderLoad(t *testing.T) {
	c := cluster.Start(t, cluster.Options{VolumeSize: "1MiB"})
	run := faults.StartRun(t, c, workload.Config{})
	nodes := c.MetadataNodes
	restartWith := func(kind string, change func(*cluster.Node), nodes ...*cluster.Node) {
		run.WaitForUploads(uploadsPerStep)
		fault := run.BeginFault(kind, nodes...)
		cluster.Kill(nodes...)
		for _, node := range nodes {
			change(node)
		}
		cluster.Launch(nodes...)
		fault.End()
	}
	restartWith("back up", (*cluster.Node).BackUpDisk, nodes[0])
	restartWith("roll back", (*cluster.Node).RollBackDisk, nodes[0])
	restartWith("corrupt", func(node *cluster.Node) { corruptLog(t, node) }, nodes[1])
	restartWith("wipe", (*cluster.Node).WipeDisk, nodes[2:4]...)
	for _, node := range nodes[:4] {
		requireRecoveredDisk(t, node)
	}
	requireUploadsWithout(run, nodes[3:]...)
	finishRun(t, run)
}

func TestReplacementsAtNewAddressesJoinUnderLoad(t *testing.T) {
	c := cluster.Start(t, cluster.Options{VolumeSize: "1MiB"})
	run := faults.StartRun(t, c, workload.Config{})
	run.WaitForUploads(uploadsPerStep)
	replaced := c.MetadataNodes[3:]
	// The load keeps sending to the old addresses, so this fault lasts to its end.
	fault := run.BeginFault("replace", replaced...)
	cluster.Kill(replaced...)
	for _, node := range replaced {
		newAddress := fmt.Sprint("127.0.0.1:", cluster.ReservePorts(t, 1))
		for _, reconfigured := range replaced {
			for index, argument := range reconfigured.Command {
				reconfigured.Command[index] = strings.ReplaceAll(argument, node.Address, newAddress)
			}
		}
		node.Address = newAddress
		node.WipeDisk()
	}
	cluster.Launch(replaced...)
	for _, node := range replaced {
		requireRecoveredDisk(t, node)
	}
	// The restarted nodes still have the old addresses in their configuration.
	requireUploadsWithout(run, c.MetadataNodes[0], c.MetadataNodes[1])
	requireUploadsWithout(run, c.MetadataNodes[1], c.MetadataNodes[2])
	run.StopLoad()
	fault.End()
	run.Finish() // Only answers are checked: the audit also tries the old addresses.
}
