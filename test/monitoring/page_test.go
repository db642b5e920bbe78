//go:build browser

package monitoring

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// TestStatusPage runs browser/page.test.js on a secured cluster in which two nodes are down.
func TestStatusPage(t *testing.T) {
	require.True(t, cluster.IsInNamespaces(), "the cluster has fixed addresses: run make test-browser")
	c := cluster.Deploy(t, cluster.BuildBinary(t), []string{"rack1", "rack2", "rack3", "rack1", "rack2", "rack3"})
	cluster.Restart(c.Nodes()...)
	waitForStatus(t, c, `is healthy`)
	description := string(c.RunCommand("stat", string(c.RunCommand("put", "../../docs/photo.jpg"))))
	holder := c.VolumeServers[slices.IndexFunc(c.VolumeServers, func(server *cluster.Node) bool { return strings.Contains(description, server.Address) })]
	cluster.Kill(c.MetadataNodes[4], holder)
	waitForStatus(t, c, `Uploads +working\n(?s:.*)Unreachable volume servers`)

	browser := exec.CommandContext(t.Context(), "node", "--test", "browser/page.test.js")
	browser.Env = append(os.Environ(), "PAGE_URL="+c.MetadataNodes[0].URL("/"), "TOKEN="+c.Token,
		"DEAD_METADATA_NODE="+c.MetadataNodes[4].Address, "DEAD_VOLUME_SERVER="+holder.Address, "SCREENSHOT_DIRECTORY=../../dist")
	output, err := browser.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
