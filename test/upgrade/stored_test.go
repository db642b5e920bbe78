package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// storedFile is a line of "files.tsv", as testdata/generate.sh describes it.
type storedFile struct {
	id, state string
	size      int
}

func listStoredFiles(t *testing.T, directory string) (files []storedFile) {
	table, err := os.ReadFile(filepath.Join(directory, "files.tsv"))
	require.NoError(t, err)
	require.NotEmpty(t, table)
	for line := range strings.Lines(string(table)) {
		var file storedFile
		_, err := fmt.Sscan(line, &file.id, &file.size, &file.state)
		require.NoError(t, err)
		files = append(files, file)
	}
	return files
}

// requireStoredFiles reads the files from each server.
func requireStoredFiles(t *testing.T, c *cluster.Cluster) {
	for _, file := range listStoredFiles(t, c.Directory) {
		id, size := file.id, file.size
		for _, server := range c.VolumeServers {
			status, content := readFile(t, server.URL("/"+id))
			if file.state == "deleted" {
				require.Equal(t, http.StatusNotFound, status, id)
				continue
			}
			require.Equal(t, http.StatusOK, status, id)
			isEqual := content == generateContent(size)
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

func rebuildMetadata(t *testing.T, c *cluster.Cluster) {
	cluster.Stop(c.Nodes()...)
	for _, node := range c.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(c.Nodes()...)
	cluster.WaitUntil(t, waitTimeout, "every volume server has announced itself", func() bool {
		plan, _ := c.NewCommand("admin", "recover").Output()
		return strings.Contains(string(plan), fmt.Sprintf("Volume servers             %d,", len(c.VolumeServers)))
	})
	repeatCommand(t, c, "admin", "recover", "--yes", "--inventory", c.WriteInventory())
	cluster.WaitUntilReady(c.Nodes()...)
}

func TestOpensTheDataOfEachRelease(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			c := startArchive(t, archive)
			requireStoredFiles(t, c)
			hasFeatures := exists(filepath.Join(c.Directory, featuresFileName))
			if hasFeatures {
				readStoredFeatures(t, c).requireAll(t, c)
			}
			c.RunCommand("admin", "finalize")
			cluster.Restart(c.Nodes()...)
			requireStoredFiles(t, c)
			c.RunCommand("put", archive)
			cluster.WaitUntil(t, waitTimeout, "a disk has the new format", func() bool {
				identity, err := os.ReadFile(filepath.Join(c.VolumeServers[0].DataDirectory, "disk.json"))
				require.NoError(t, err)
				return strings.Contains(string(identity), `"format_version":3`)
			})

			rebuildMetadata(t, c)
			requireStoredFiles(t, c)
			if hasFeatures {
				readStoredFeatures(t, c).requireTokens(t, c)
			}
		})
	}
}
