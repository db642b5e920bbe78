package nameindex

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// waitForProblem waits until "smalti status --check" fails at node with the text problem.
func waitForProblem(t *testing.T, c *cluster.Cluster, node *cluster.Node, problem string) {
	cluster.WaitUntil(t, time.Minute, "the status has the problem "+problem, func() bool {
		output, err := c.NewCommand("status", "--check", "--metadata", node.Address).Output()
		return err != nil && strings.Contains(string(output), problem)
	})
}

func TestStatusFailsWithAWrongSecretKeyAndAtANodeWithoutIndexAddresses(t *testing.T) {
	t.Parallel()
	c := cluster.DeployWithIndex(t, []string{"a", "b", "c"})
	node := c.MetadataNodes[1]
	configPath := node.Command[3]
	text, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.Contains(t, string(text), "\nindex = ")
	require.NoError(t, os.WriteFile(configPath, regexp.MustCompile(`\nindex = .*`).ReplaceAll(text, nil), 0o600))
	cluster.Restart(c.Nodes()...)
	c.RunCommand("admin", "access-key", "create")
	cluster.WaitUntil(t, time.Minute, "the cluster is healthy", func() bool { return c.NewCommand("status", "--check").Run() == nil })

	cluster.Stop(c.IndexNodes...)
	waitForProblem(t, c, node, "No index node is ready")
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(configPath), "index.key"), config.GenerateSecretKey(), 0o600))
	cluster.Restart(c.IndexNodes...)
	waitForProblem(t, c, c.MetadataNodes[0], "does not decrypt access keys")
}
