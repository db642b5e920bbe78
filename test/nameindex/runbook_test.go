package nameindex

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// runbookPrelude makes each host a directory. systemctl sends its arguments to the test, and waits for the reply.
const runbookPrelude = `
ssh() (
  current_host=${1#root@}; shift
  script=${*//\/var\/lib\/smalti/$PWD/$current_host}
  eval "${script//\/etc\/smalti/$PWD/$current_host}"
)
scp() { local target=${2#root@}; cp "$1" "${target%%:*}/index.toml"; }
runuser() { shift 3; "$@" $(cat $current_host/flags); }
smalti() { "$BINARY" "$@"; }
systemctl() { echo "$1 $current_host" >&3; read -r <&4; }
`

// runbookHosts are the hosts m1 to m5 of docs/name-index.md.
type runbookHosts struct {
	t         *testing.T
	cluster   *cluster.Cluster
	directory string
	nodes     map[string]*cluster.Node
}

func newRunbookHosts(t *testing.T, c *cluster.Cluster) *runbookHosts {
	h := &runbookHosts{t: t, cluster: c, directory: t.TempDir(), nodes: map[string]*cluster.Node{}}
	for index, node := range c.IndexNodes {
		name := fmt.Sprintf("m%d", index+1)
		root := filepath.Join(h.directory, name)
		for _, directory := range []string{root, filepath.Join(h.directory, "smalti-setup", "hosts", name)} {
			require.NoError(t, os.MkdirAll(directory, 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "index.toml"), []byte("cache-size = '8MiB'\n"), 0o600))
		}
		require.NoError(t, os.WriteFile(filepath.Join(root, "flags"), []byte(strings.Join(node.Command[2:], " ")), 0o600))
		require.NoError(t, os.Symlink(node.DataDirectory, filepath.Join(root, "index")))
		node.Command, h.nodes[name] = append(node.Command, "--config", filepath.Join(root, "index.toml")), node
	}
	return h
}

// runRestore runs the shell block of the section "Restore the index", after overrides.
func (h *runbookHosts) runRestore(overrides string) (output string, _ error) {
	page, err := os.ReadFile("../../docs/name-index.md")
	require.NoError(h.t, err)
	block := regexp.MustCompile("(?s)## Restore the index\n.*?```sh\n(.*?)```").FindSubmatch(page)[1]
	requestReader, requestWriter, err := os.Pipe()
	require.NoError(h.t, err)
	defer requestReader.Close()
	replyReader, replyWriter, err := os.Pipe()
	require.NoError(h.t, err)
	defer replyReader.Close()
	defer replyWriter.Close()

	var text strings.Builder
	command := exec.CommandContext(h.t.Context(), "bash", "-c", runbookPrelude+overrides+"\n"+string(block))
	command.Dir, command.Env = h.directory, append(h.cluster.NewCommand().Env, "BINARY="+cluster.BuildBinary(h.t))
	command.Stdout, command.Stderr, command.ExtraFiles = &text, &text, []*os.File{requestWriter, replyReader}
	require.NoError(h.t, command.Start())
	require.NoError(h.t, requestWriter.Close())
	for requests := bufio.NewScanner(requestReader); requests.Scan(); {
		if action, host, _ := strings.Cut(requests.Text(), " "); action == "start" {
			cluster.Launch(h.nodes[host])
		} else {
			cluster.Kill(h.nodes[host])
		}
		_, err := fmt.Fprintln(replyWriter)
		require.NoError(h.t, err)
	}
	err = command.Wait()
	return text.String(), err
}

func TestRestoreRunbookStopsAtAFailedStepAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("the runbook needs bash")
	}
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 5, VolumeServerCount: 3, HasIndex: true, ExtraArguments: []string{"--garbage-delay=1s", "--gateways=0"}})
	a := newApplication(t, c, "")
	a.createBucket()
	a.putObject("photo", "saved")
	a.waitUntilArchived(c)
	hosts := newRunbookHosts(t, c)
	cluster.Kill(c.IndexNodes[:3]...)
	for _, node := range c.IndexNodes[:3] {
		node.WipeDisk()
	}

	output, err := hosts.runRestore(`smalti() { test "$3" != restore-points && "$BINARY" "$@"; }`)
	require.Error(t, err, output)
	require.NoDirExists(t, filepath.Join(c.IndexNodes[0].DataDirectory, "log"), "no node was bootstrapped")
	require.DirExists(t, filepath.Join(c.IndexNodes[4].DataDirectory, "log"), "the surviving disks are untouched")

	output, err = hosts.runRestore(`smalti() { test "$current_host" != m3 && "$BINARY" "$@"; }`)
	require.Error(t, err, output)
	require.DirExists(t, filepath.Join(c.IndexNodes[1].DataDirectory, "log"), output)
	require.False(t, c.IndexNodes[0].IsRunning(), "no node starts after a failed bootstrap")

	output, err = hosts.runRestore("")
	require.NoError(t, err, output)
	require.Equal(t, "saved", a.getObject("photo"))
	report := runAudit(t, c)
	require.Zero(t, report.LostFileCount+report.OrphanCount)
}

func TestEmptyIndexServesOnlyAfterAWaiver(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	file := a.putObject("photo", "saved")
	a.waitUntilArchived(c)
	replaceIndex := func(flags ...string) {
		cluster.Kill(c.IndexNodes...)
		for _, node := range c.IndexNodes {
			node.WipeDisk()
			requireFailure(t, c, "needs a --restore-point", listBootstrapArguments(node, "--accept-loss", "--restore-point=")...)
			requireFailure(t, c, "pass --accept-loss", listBootstrapArguments(node, "--start-empty")...)
			c.RunCommand(listBootstrapArguments(node, flags...)...)
		}
		cluster.Launch(c.IndexNodes...)
	}

	replaceIndex()
	cluster.WaitUntil(t, waitTimeout, "the status names the cause", func() bool {
		return strings.Contains(string(c.RunCommand("status")), "which this index lacks")
	})
	requireFailure(t, c, "compare its log with its archive", "admin", "index", "audit")

	replaceIndex("--start-empty", "--accept-loss")
	cluster.WaitUntilReady(c.IndexNodes...)
	report := runAudit(t, c)
	require.NotZero(t, report.OrphanCount)
	c.RunCommand("admin", "index", "audit", "--delete-orphans", report.OrphanConfirmation)
	a.waitUntilDeleted(file)
}
