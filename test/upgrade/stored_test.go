package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// requireStoredFiles reads the files of testdata/generate.sh from each replica.
func requireStoredFiles(t *testing.T, c *cluster.Cluster) {
	table, err := os.ReadFile(filepath.Join(c.Directory, "files.tsv"))
	require.NoError(t, err)
	require.NotEmpty(t, table)
	for line := range strings.Lines(string(table)) {
		var id, state string
		var size int
		_, err := fmt.Sscan(line, &id, &size, &state)
		require.NoError(t, err)
		for _, server := range c.VolumeServers {
			status, content := readFile(t, server.URL("/"+id))
			if state == "deleted" {
				require.Equal(t, http.StatusNotFound, status, id)
				continue
			}
			require.Equal(t, http.StatusOK, status, id)
			isEqual := content == strings.Repeat(fmt.Sprintln(size), size)[:size]
			require.True(t, isEqual, "content of %s at %s", id, server.Name())
		}
	}
}

func readFile(t *testing.T, url string) (status int, content string) {
	cluster.WaitUntil(t, waitTimeout, url+" is answered", func() bool {
		response, err := http.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		status, content = response.StatusCode, string(body)
		return status != http.StatusServiceUnavailable
	})
	return status, content
}

func TestOpensTheDataOfEachRelease(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			directory := t.TempDir()
			output, err := exec.Command("tar", "-xzf", archive, "-C", directory).CombinedOutput()
			require.NoError(t, err, "%s", output)
			c := cluster.Start(t, cluster.Options{Directory: directory, MetadataNodeCount: 3, VolumeServerCount: 3})
			requireStoredFiles(t, c)
			if storedVersion, isOlder := clusterVersions[strings.TrimSuffix(filepath.Base(archive), ".tar.gz")]; isOlder {
				require.Contains(t, string(c.RunCommand("admin", "finalize")), fmt.Sprintf("from %d to %d", storedVersion, version.MaxCluster))
			}
			cluster.Restart(c.Nodes()...)
			requireStoredFiles(t, c)
			c.RunCommand("put", archive)
			cluster.WaitUntil(t, waitTimeout, "a disk has the new format", func() bool {
				identity, err := os.ReadFile(filepath.Join(c.VolumeServers[0].DataDirectory, "disk.json"))
				require.NoError(t, err)
				return strings.Contains(string(identity), `"format_version":3`)
			})

			cluster.Stop(c.Nodes()...)
			for _, node := range c.MetadataNodes {
				node.WipeDisk()
			}
			cluster.Launch(c.Nodes()...)
			cluster.WaitUntil(t, waitTimeout, "the metadata is recovered", func() bool { return c.NewCommand("admin", "recover", "--yes").Run() == nil })
			cluster.WaitUntilReady(c.Nodes()...)
			requireStoredFiles(t, c)
		})
	}
}
