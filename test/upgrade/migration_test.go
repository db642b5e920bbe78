package upgrade

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// setBinary selects the program of the next start of nodes, and whether the metadata nodes get --migrate.
func setBinary(binary string, migrates bool, nodes ...*cluster.Node) {
	for _, node := range nodes {
		node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return argument == "--migrate" })
		if node.Command[0] = binary; migrates && node.Role == "metadata" {
			node.Command = append(node.Command, "--migrate")
		}
	}
}

func repeatCommand(t *testing.T, c *cluster.Cluster, arguments ...string) {
	t.Helper()
	cluster.WaitUntil(t, waitTimeout, strings.Join(arguments, " ")+" succeeds", func() bool {
		output, err := c.NewCommand(arguments...).CombinedOutput()
		t.Logf("%v: %s", arguments, output)
		return err == nil
	})
}

// waitUntilRefused accepts only 503 for a read of id, until every node names command.
func waitUntilRefused(t *testing.T, c *cluster.Cluster, id, command string) {
	t.Helper()
	for _, node := range c.Nodes() {
		cluster.WaitUntil(t, waitTimeout, node.Name()+" names "+command, func() bool {
			status, body := cluster.SendRequest(http.MethodGet, node.URL("/"+id), nil, "")
			require.Contains(t, []int{0, http.StatusServiceUnavailable}, status, body)
			return strings.Contains(body, command)
		})
	}
}

func TestMigrationOutlastsACrashAtEachStep(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0"} {
		t.Run(release, func(t *testing.T) {
			archive, binary := "testdata/"+release+".tar.gz", cluster.BuildBinary(t)
			c := startArchive(t, archive) // It only supplies the commands of the nodes.
			nodes, id := c.Nodes(), listStoredFiles(t, c.Directory)[0].id
			cluster.Kill(nodes...)
			for _, node := range nodes {
				require.NoError(t, os.RemoveAll(node.DataDirectory))
			}
			extractArchive(t, archive, c.Directory)

			for _, step := range []struct {
				migrates bool
				command  string
			}{{false, "smalti metadata --migrate"}, {true, "smalti admin finalize"}, {false, "smalti admin finalize"}} {
				setBinary(binary, step.migrates, nodes...)
				cluster.Launch(nodes...)
				waitUntilRefused(t, c, id, step.command)
				cluster.Kill(nodes...)
			}

			running, absent := nodes[:len(nodes)-1], nodes[len(nodes)-1]
			cluster.Launch(running...)
			cluster.WaitUntil(t, waitTimeout, "the finalize names the absent server", func() bool {
				output, err := c.NewCommand("admin", "finalize").CombinedOutput()
				require.Error(t, err)
				return strings.Contains(string(output), absent.Address) && strings.Contains(string(output), "--declare-loss")
			})
			require.Regexp(t, `Reads +refused with 503: .*smalti admin finalize`, string(c.RunCommand("status")))
			cluster.Kill(running...)

			cluster.Launch(nodes...)
			repeatCommand(t, c, "admin", "finalize")
			cluster.Kill(nodes...)
			cluster.Restart(nodes...)
			requireStoredFiles(t, c)
		})
	}
}
