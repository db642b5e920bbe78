// Package operations tests what an operator does: the commands, a secured cluster and a rolling restart.
package operations

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const waitTimeout = 2 * time.Minute

// requireExit runs command, and returns its standard output and standard error.
func requireExit(t *testing.T, expectedCode int, command *exec.Cmd) (output, diagnostics string) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%v: %v: %s", command.Args[1:], err, &stderr)
	return stdout.String(), stderr.String()
}

func writeRandomFile(t *testing.T, path string, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, content, 0o644))
	return content
}

func decodeJSON[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(text, &value), "%s", text)
	return value
}

func TestFileCommands(t *testing.T) {
	t.Parallel()
	c, directory := cluster.Start(t, cluster.Options{}), t.TempDir()
	photo := filepath.Join(directory, "album", "süß, 1.jpg")
	contents := map[string][]byte{photo: writeRandomFile(t, photo, 3<<20)}
	for name, size := range map[string]int{"empty": 0, "a/b/nested.txt": 10} {
		path := filepath.Join(directory, "album", name)
		contents[path] = writeRandomFile(t, path, size)
	}

	listing := string(c.RunCommand("put", filepath.Join(directory, "album")))
	ids := make(map[string]string)
	for line := range strings.Lines(listing) {
		id, path, _ := strings.Cut(strings.TrimSpace(line), "\t")
		require.True(t, bytes.Equal(contents[path], c.RunCommand("get", id)), path)
		ids[path] = id
	}
	require.Len(t, ids, len(contents))
	record := decodeJSON[map[string]any](t, c.RunCommand("stat", ids[photo], "--json"))
	require.Subset(t, record, map[string]any{"name": "süß, 1.jpg", "contentType": "image/jpeg", "size": float64(3 << 20)})
	require.Len(t, record["replicas"], 3)

	restored := filepath.Join(directory, "restored")
	download := c.NewCommand("get", "-", "-o", restored)
	download.Stdin = strings.NewReader(listing + ids[photo] + "\n" + ids[photo] + "\t\"a\\nb\"\n" + ids[photo] + "\t../escaped\n")
	_, diagnostics := requireExit(t, cli.ExitUsage, download)
	require.Contains(t, diagnostics, "not inside the output directory")
	require.NoFileExists(t, filepath.Join(directory, "escaped"))
	expected := map[string][]byte{ids[photo]: contents[photo], "a\nb": contents[photo]}
	maps.Copy(expected, contents)
	for path, content := range expected {
		actual, err := os.ReadFile(filepath.Join(restored, path))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual), path)
	}
	requireExit(t, cli.ExitUsage, c.NewCommand("get", "-"))

	output := filepath.Join(directory, "output")
	c.RunCommand("get", c.VolumeServers[0].URL("/"+ids[photo]), "--offset", "1KiB", "--length", "16", "-o", output)
	remove := c.NewCommand("rm", "-")
	remove.Stdin = strings.NewReader(strings.ReplaceAll(strings.Replace(listing, "\n", "\r", 1), "\n", "\r\n") + "\r\n")
	requireExit(t, 0, remove)
	for _, id := range ids {
		requireExit(t, cli.ExitNotFound, c.NewCommand("get", id, "-o", output))
	}
	written, err := os.ReadFile(output)
	require.NoError(t, err)
	require.Equal(t, contents[photo][1024:1040], written, "a failed get keeps the output file")

	put := c.NewCommand("put", "-")
	put.Stdin = strings.NewReader("from a pipe")
	id, _ := requireExit(t, 0, put)
	require.Equal(t, "from a pipe", string(c.RunCommand("get", id)))

	saved, diagnostics := requireExit(t, cli.ExitFailure, c.NewCommand("put", "missing.jpg", output))
	require.Contains(t, saved, "\t"+output+"\n", "one bad path does not stop the others")
	require.Contains(t, diagnostics, "missing.jpg")
	requireExit(t, cli.ExitUsage, c.NewCommand("stat", "not-an-id"))
	requireExit(t, cli.ExitUsage, c.NewCommand("put", "--unknown"))
	requireExit(t, cli.ExitUsage, c.NewCommand("status", "--metadata", "not an address"))
	requireExit(t, cli.ExitUnavailable, c.NewCommand("status", "--metadata", fmt.Sprint("127.0.0.1:", cluster.ReservePorts(t, 1))))
}

type volumeList struct {
	Volumes []struct {
		Replicas []struct{ Address string }
	}
}

func TestAdminCommands(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ExtraArguments: []string{"--garbage-threshold", "0.99"}})
	path := filepath.Join(t.TempDir(), "file")
	content := writeRandomFile(t, path, 100_000)
	id := strings.TrimSpace(string(c.RunCommand("put", path)))
	volume, _, _ := strings.Cut(id, ",")
	listReplicas := func() (addresses []string) {
		for _, replica := range decodeJSON[volumeList](t, c.RunCommand("admin", "volumes", volume, "--json")).Volumes[0].Replicas {
			addresses = append(addresses, replica.Address)
		}
		return addresses
	}
	before := listReplicas()
	source := before[0]

	require.Contains(t, string(c.RunCommand("admin", "move", volume, source, "--dry-run")), "Replicas to move: 1")
	require.Contains(t, string(c.RunCommand("admin", "drain", source, "--dry-run")), source)
	require.Equal(t, before, listReplicas())
	require.NotContains(t, string(c.RunCommand("admin", "disks")), "draining")

	c.RunCommand("admin", "move", volume, source, "--immediate")
	require.NotContains(t, listReplicas(), source)
	require.Len(t, listReplicas(), 3)
	require.True(t, bytes.Equal(content, c.RunCommand("get", id)))

	c.RunCommand("admin", "pause", "repair")
	c.RunCommand("admin", "drain", source, "--no-wait")
	require.Contains(t, string(c.RunCommand("admin", "disks")), "draining")
	output, _ := requireExit(t, cli.ExitFailure, c.NewCommand("status", "--check"))
	require.Contains(t, output, "Repair is paused")
	c.RunCommand("admin", "drain", source, "--cancel")
	c.RunCommand("admin", "resume", "repair")
	require.NotContains(t, string(c.RunCommand("admin", "disks")), "draining")

	requireExit(t, cli.ExitNotFound, c.NewCommand("admin", "drain", "127.0.0.1:1"))
	decodeJSON[map[string]any](t, c.RunCommand("admin", "rebalance", "--dry-run", "--json"))
	decodeJSON[map[string]any](t, c.RunCommand("admin", "compact", "--json"))
}

func TestErrorsKeepAPathThatEndsWithTheProgramName(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	path := filepath.Join(t.TempDir(), "smalti")
	_, diagnostics := requireExit(t, cli.ExitFailure, c.NewCommand("put", path))
	require.Equal(t, "smalti: error: stat "+path+": no such file or directory\n", diagnostics)
}

func TestStatusNamesFailedNodes(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	waitForProblems := func(expected ...string) {
		cluster.WaitUntil(t, waitTimeout, fmt.Sprint("status reports ", expected), func() bool {
			problems := decodeJSON[struct{ Problems []string }](t, c.RunCommand("status", "--json")).Problems
			for _, text := range expected {
				if !strings.Contains(strings.Join(problems, "\n"), text) {
					return false
				}
			}
			return len(expected) > 0 || len(problems) == 0
		})
	}
	waitForProblems()
	cluster.Kill(c.MetadataNodes[4], c.VolumeServers[1])
	waitForProblems("do not answer: "+c.MetadataNodes[4].Address, "volume servers: "+c.VolumeServers[1].Address)
	cluster.Kill(c.MetadataNodes[2:4]...)
	waitForProblems("No majority")
	cluster.Restart(c.MetadataNodes[2], c.MetadataNodes[3], c.MetadataNodes[4], c.VolumeServers[1])
	waitForProblems()
}

func TestNodesRefuseDisksOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	for _, node := range []*cluster.Node{c.VolumeServers[0], c.MetadataNodes[4]} {
		cluster.Stop(node)
		_, diagnostics := requireExit(t, cli.ExitFailure, c.NewCommand(append(node.Command[1:], "--cluster-id", "other")...))
		require.Contains(t, diagnostics, "dev-")
		require.Contains(t, diagnostics, "other")
	}
	requireExit(t, cli.ExitFailure, c.NewCommand(append([]string{"bootstrap"}, c.MetadataNodes[4].Command[2:]...)...))
	_, diagnostics := requireExit(t, cli.ExitFailure, c.NewCommand("dev", "--dir", c.Directory))
	require.Contains(t, diagnostics, `another "smalti dev"`)
}

func TestNodesOfAnotherClusterAreRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	for _, node := range []*cluster.Node{c.VolumeServers[0], c.MetadataNodes[4]} {
		cluster.Kill(node)
		node.WipeDisk()
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		defer log.Close()
		foreign := c.NewCommand(append(node.Command[1:], "--cluster-id", "other")...)
		foreign.Stderr = log
		require.NoError(t, foreign.Start())
		t.Cleanup(func() { _ = foreign.Wait() }) // The end of the test's context kills it.
		cluster.WaitUntil(t, waitTimeout, node.Name()+" logs the cluster id of its peers", func() bool {
			text, err := os.ReadFile(log.Name())
			return err == nil && bytes.Contains(text, []byte("belongs to cluster dev-"))
		})
	}
}
