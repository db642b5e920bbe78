// Package upgrade tests this release against the data, nodes and Go client of the earlier ones.
package upgrade

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const waitTimeout = 3 * time.Minute

// getReleaseProgram returns the path of a program that "make test-upgrade" has built.
func getReleaseProgram(t *testing.T, release, name string) string {
	directory := os.Getenv("SMALTI_TEST_RELEASES")
	if directory == "" {
		t.Skip(`needs the binaries of the earlier releases: run "make test-upgrade"`)
	}
	return filepath.Join(directory, release, name)
}

// upgrade is a cluster under the load of testdata/load.
type upgrade struct {
	*cluster.Cluster
	t          *testing.T
	loadInput  io.Writer
	loadOutput *bufio.Scanner
	stopLoad   func()
}

func startLoad(t *testing.T, c *cluster.Cluster, binary string, flags ...string) *upgrade {
	load := exec.Command(binary, append(flags, cluster.ListAddresses(c.MetadataNodes)...)...)
	load.Env = append(os.Environ(), c.ListCredentialVariables()...)
	load.Stderr = t.Output()
	input, err := load.StdinPipe()
	require.NoError(t, err)
	output, err := load.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, load.Start())
	stopLoad := sync.OnceFunc(func() {
		require.NoError(t, input.Close())
		require.NoError(t, load.Wait())
	})
	t.Cleanup(stopLoad)
	return &upgrade{c, t, input, bufio.NewScanner(output), stopLoad}
}

// checkLoad sends a line to the load, and requires that no call has failed.
func (u *upgrade) checkLoad(line, step string) {
	u.t.Helper()
	_, err := fmt.Fprintln(u.loadInput, line)
	require.True(u.t, err == nil && u.loadOutput.Scan(), "a call failed at the step %q", step)
	u.t.Logf("%s: %s", step, u.loadOutput.Text())
}

// replaceBinaries restarts one node at a time, as the runbook says.
func (u *upgrade) replaceBinaries(step, binary string, stop func(...*cluster.Node), nodes ...*cluster.Node) {
	u.t.Helper()
	for _, node := range nodes {
		stop(node)
		node.Command[0] = binary
		cluster.Launch(node)
		cluster.WaitUntilReady(node)
		u.checkLoad("", step+" "+node.Name())
	}
	u.checkLoad("audit", "audit")
}

func (u *upgrade) listWritableVolumes() (ids []uint32) {
	for _, volume := range listVolumes(u.t, u.Cluster) {
		if volume.State == protocol.VolumeState_VOLUME_STATE_WRITABLE {
			ids = append(ids, volume.Id)
		}
	}
	return ids
}

// compactVolumes seals and compacts some of the volumes that the load uses.
func (u *upgrade) compactVolumes() {
	for _, id := range u.listWritableVolumes()[:3] {
		u.RunCommand("admin", "seal", fmt.Sprint(id), "--immediate")
		compact := u.NewCommand("admin", "compact", fmt.Sprint(id))
		compact.Path = u.VolumeServers[0].Command[0] // The command needs servers of its own release.
		output, err := compact.CombinedOutput()
		require.NoError(u.t, err, "%s", output)
	}
	u.checkLoad("audit", "seal and compact")
}

// replaceMetadataDisk makes a node download a snapshot from its peers.
func (u *upgrade) replaceMetadataDisk(node *cluster.Node) {
	cluster.Kill(node)
	node.WipeDisk()
	cluster.Restart(node)
	u.checkLoad("", "replace the disk of "+node.Name())
}

func (u *upgrade) requireFinalizeRefused(reason string) {
	output, err := u.NewCommand("admin", "finalize").CombinedOutput()
	require.Error(u.t, err)
	require.Contains(u.t, string(output), reason)
}

func (u *upgrade) requireStartRefused(binary string, node *cluster.Node) {
	ctx, cancel := context.WithTimeout(u.t.Context(), 30*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, node.Command[1:]...).CombinedOutput()
	require.True(u.t, err != nil && ctx.Err() == nil, "the previous release runs on the directory of %s after finalize", node.Name())
	require.Regexp(u.t, "a newer (version|release) wrote it|format version", string(output))
}

// requireRegistrationRefused is for a release that may still know the format of the server's disk.
func (u *upgrade) requireRegistrationRefused(binary string, server *cluster.Node) {
	ctx, cancel := context.WithTimeout(u.t.Context(), 30*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, binary, server.Command[1:]...)
	output, err := command.StderrPipe()
	require.NoError(u.t, err)
	require.NoError(u.t, command.Start())
	isRefused, refusal := false, regexp.MustCompile("binary supports up to|format version")
	for lines := bufio.NewScanner(output); !isRefused && lines.Scan(); {
		isRefused = refusal.Match(lines.Bytes())
	}
	status, _ := cluster.SendRequest(http.MethodGet, server.URL("/readyz"), nil, "")
	require.NotEqual(u.t, http.StatusOK, status)
	cancel()
	require.Error(u.t, command.Wait())
	require.True(u.t, isRefused, "the previous release runs as %s after finalize", server.Name())
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	for release, previousVersion := range map[string]version.Cluster{"0.3.0": version.Cluster3, "0.4.0": version.Cluster4} {
		t.Run(release, func(t *testing.T) { checkRollingUpgrade(t, release, previousVersion) })
	}
}

func checkRollingUpgrade(t *testing.T, release string, previousVersion version.Cluster) {
	previous, current := getReleaseProgram(t, release, "smalti"), cluster.BuildBinary(t)
	c := cluster.Start(t, cluster.Options{Binary: previous, VolumeSize: "32MiB", DiskSize: "4GiB"})
	u := startLoad(t, c, getReleaseProgram(t, release, "load"))
	cluster.WaitUntil(t, waitTimeout, "the previous release has written a snapshot", func() bool {
		return exists(filepath.Join(c.MetadataNodes[0].DataDirectory, "generation-1", "manifest"))
	})
	u.compactVolumes()

	nodes := c.Nodes()
	lastServer := nodes[len(nodes)-1]
	u.replaceBinaries("upgrade", current, cluster.Stop, nodes[:len(nodes)-1]...)
	u.requireFinalizeRefused(fmt.Sprintf("%s supports cluster versions up to %d", lastServer.Address, previousVersion))
	u.replaceBinaries("upgrade", current, cluster.Stop, lastServer)
	u.compactVolumes()

	// A rollback may follow a crash, which leaves the journal and the log for the previous release to replay.
	u.replaceBinaries("roll back", previous, cluster.Kill, nodes[0])
	u.replaceMetadataDisk(nodes[0])
	u.replaceBinaries("roll back", previous, cluster.Kill, nodes[1:]...)
	u.compactVolumes()

	slices.Reverse(nodes)
	u.replaceBinaries("upgrade again", current, cluster.Kill, nodes...)
	cluster.Stop(lastServer)
	u.requireFinalizeRefused(lastServer.Address + " does not answer")
	cluster.Restart(lastServer)
	lastOldVolume := slices.Max(u.listWritableVolumes())
	require.Contains(t, string(c.RunCommand("admin", "finalize")), fmt.Sprintf("from %d to %d", previousVersion, version.MaxCluster))
	cluster.WaitUntil(t, waitTimeout, "only new volumes are writable", func() bool { return slices.Min(u.listWritableVolumes()) > lastOldVolume })
	u.checkLoad("audit", "finalize")
	u.compactVolumes()

	for _, node := range []*cluster.Node{c.MetadataNodes[0], lastServer} {
		cluster.Stop(node)
		if node == lastServer {
			u.requireRegistrationRefused(previous, node)
		} else {
			u.requireStartRefused(previous, node)
		}
		cluster.Restart(node)
	}
	u.replaceBinaries("restart", current, cluster.Kill, nodes...)
	waitUntilHealthy(t, c)
}

func TestEarlyReleaseRollsBackUntilTheMigration(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0"} {
		t.Run(release, func(t *testing.T) {
			previous, current, directory := getReleaseProgram(t, release, "smalti"), cluster.BuildBinary(t), t.TempDir()
			extractArchive(t, "testdata/"+release+".tar.gz", directory)
			c := cluster.Start(t, cluster.Options{Binary: previous, Directory: directory, MetadataNodeCount: 3, VolumeServerCount: 3})
			nodes := c.Nodes()
			replaceAll := func(binary string, migrates bool) {
				cluster.Kill(nodes...)
				setBinary(binary, migrates, nodes...)
				cluster.Launch(nodes...)
			}
			for _, binary := range []string{previous, getReleaseProgram(t, "0.3.0", "smalti")} {
				replaceAll(current, false)
				waitUntilRefused(t, c, listStoredFiles(t, directory)[0].id, "smalti metadata --migrate")
				replaceAll(binary, false)
				cluster.WaitUntilReady(nodes...)
				requireStoredFiles(t, c)
			}
			replaceAll(current, true)
			repeatCommand(t, c, "admin", "finalize")
			cluster.WaitUntilReady(nodes...)
			requireStoredFiles(t, c)
			startLoad(t, c, getReleaseProgram(t, release, "load")).checkLoad("audit", "the Go client of "+release)
		})
	}
}

func TestEarlyReleasePassesThroughThePreviousOne(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0"} {
		t.Run(release, func(t *testing.T) {
			previous, directory := getReleaseProgram(t, "0.3.0", "smalti"), t.TempDir()
			extractArchive(t, "testdata/"+release+".tar.gz", directory)
			c := cluster.Start(t, cluster.Options{Binary: previous, Directory: directory, MetadataNodeCount: 3, VolumeServerCount: 4})
			u := startLoad(t, c, getReleaseProgram(t, release, "load"))
			u.checkLoad("audit", "save files without marks")
			finalize := c.NewCommand("admin", "finalize")
			finalize.Path = previous
			require.NoError(t, finalize.Run())
			u.replaceBinaries("upgrade", cluster.BuildBinary(t), cluster.Stop, c.Nodes()...)
			require.Contains(t, string(c.RunCommand("admin", "finalize")), "Earlier backups")
			u.checkLoad("audit", "finalize")
			requireStoredFiles(t, c)
		})
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
