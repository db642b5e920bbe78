//go:build browser

package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestStatusPage(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	server := c.VolumeServers[0]
	server.Command = append(server.Command, "--rack", "<b>rack</b>")
	cluster.Restart(server)
	cluster.Kill(c.MetadataNodes[4], c.VolumeServers[1])
	cluster.WaitUntil(t, waitTimeout, "the volume server is unreachable", func() bool {
		return strings.Contains(string(c.RunCommand("status")), "Unreachable volume servers: "+c.VolumeServers[1].Address)
	})

	screenshot, err := filepath.Abs("../../dist/status-page.png")
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(screenshot), 0o755))
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(),
		"--window-size=1250,1000", "--virtual-time-budget=3000", "--dump-dom", "--screenshot=" + screenshot,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	page, _ := requireExit(t, 0, exec.CommandContext(t.Context(), "chromium", append(arguments, c.MetadataNodes[0].URL("/"))...))
	for _, node := range c.Nodes() {
		require.Contains(t, page, node.Address)
	}
	require.Contains(t, page, "Metadata nodes that do not answer: "+c.MetadataNodes[4].Address)
	require.Contains(t, page, c.VolumeServers[1].Address+" unreachable")
	require.Contains(t, page, "&lt;b&gt;rack&lt;/b&gt;", "a rack name stays text")
}
