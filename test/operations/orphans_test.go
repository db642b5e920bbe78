package operations

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func writeList(t *testing.T, content []byte) (path string) {
	path = filepath.Join(t.TempDir(), "ids.txt")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func writeListing(t *testing.T, c *cluster.Cluster) (path string) {
	return writeList(t, c.RunCommand("ls"))
}

func TestOrphanListHasNoFileSavedAfterTheExport(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	known, orphan := c.RunCommand("put", "orphans_test.go"), c.RunCommand("put", "orphans_test.go")
	candidates := writeListing(t, c)
	export := writeList(t, known)
	c.RunCommand("put", "orphans_test.go")
	lateCandidates := writeListing(t, c)
	require.NoError(t, os.Chtimes(lateCandidates, time.Time{}, time.Now().Add(time.Minute))) // File times may be coarse.

	for _, flags := range [][]string{nil, {"--uncommitted"}, {"--candidates", lateCandidates}, {"--candidates", os.DevNull}} {
		output, diagnostics := requireExit(t, cli.ExitUsage, c.NewCommand(append([]string{"ls", "--except", export}, flags...)...))
		require.Empty(t, output)
		require.Contains(t, diagnostics, "pass that file as --candidates")
	}
	require.Equal(t, orphan, c.RunCommand("ls", "--candidates", candidates, "--except", export))
	require.Empty(t, c.RunCommand("ls", "--candidates", writeList(t, nil), "--except", writeList(t, known)))
}

func TestIncompleteListFailsUnlessAllowed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	c.RunCommand("ls", "--uncommitted")
	cluster.Kill(c.VolumeServers[0])
	_, diagnostics := requireExit(t, cli.ExitUnavailable, c.NewCommand("ls", "--uncommitted"))
	require.Contains(t, diagnostics, c.VolumeServers[0].Address)
	require.Contains(t, diagnostics, "--allow-incomplete")
	c.RunCommand("ls", "--uncommitted", "--allow-incomplete")
	c.RunCommand("ls")
}

func TestListFailsUntilItsVolumesAreConfirmed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	id := string(c.RunCommand("put", "orphans_test.go"))
	cluster.Kill(c.MetadataNodes[0], c.VolumeServers[0], c.VolumeServers[1])
	cluster.Restart(c.MetadataNodes[0])
	output, diagnostics := requireExit(t, cli.ExitUnavailable, c.NewCommand("ls"))
	require.Equal(t, id, output)
	require.Contains(t, diagnostics, "Too few replicas of volume")
	cluster.Restart(c.VolumeServers[:2]...)
	cluster.WaitUntil(t, waitTimeout, "the list is complete", func() bool { return c.NewCommand("ls").Run() == nil })
}
