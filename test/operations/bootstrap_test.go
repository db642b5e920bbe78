package operations

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestBootstrapIsRefusedOnceTheNodeHasRun(t *testing.T) {
	t.Parallel()
	c := cluster.DeployOnFreePorts(t, []string{"a", "b", "c"})
	last := c.MetadataNodes[len(c.MetadataNodes)-1]
	newBootstrap := func(flags ...string) *exec.Cmd {
		return c.NewCommand(slices.Concat([]string{"bootstrap"}, last.Command[2:], flags)...)
	}
	others := slices.DeleteFunc(c.Nodes(), func(node *cluster.Node) bool { return node == last })
	cluster.Launch(others...)
	cluster.WaitUntilReady(others...)
	last.WipeDisk()
	requireExit(t, 0, newBootstrap()) // A founding node may be bootstrapped after the others have started.

	cluster.Launch(last)
	cluster.WaitUntil(t, waitTimeout, "the log has a batch of the node", func() bool { return newBootstrap("--data-dir", t.TempDir()).Run() != nil })
	cluster.Kill(last)
	last.WipeDisk()
	_, diagnostics := requireExit(t, cli.ExitFailure, newBootstrap())
	require.Contains(t, diagnostics, "is a member of the running cluster")
	names, _ := os.ReadDir(last.DataDirectory) // It may not exist.
	require.Empty(t, names)
	cluster.Restart(last)
}
