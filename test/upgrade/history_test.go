package upgrade

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	historyArchive   = "testdata/history/0.3.0.tar.gz"
	seaweedDirectory = "../../internal/seaweed/format/testdata"
)

// deletedImportedIDs are those that testdata/history/generate.sh deletes.
var deletedImportedIDs = []string{"1,02aaaaaaa2", "2,07aaaaaaa7", "4,23cccccccc"}

// requireImportedFiles compares the files of volumes with the answers of SeaweedFS.
func requireImportedFiles(t *testing.T, c *cluster.Cluster, volumes ...string) {
	table, err := os.ReadFile(filepath.Join(seaweedDirectory, "answers.tsv"))
	require.NoError(t, err)
	checkedVolumes := map[string]bool{}
	for line := range strings.Lines(string(table)) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		id := fields[0]
		volume, _, _ := strings.Cut(id, ",")
		if !slices.Contains(volumes, volume) {
			continue
		}
		checkedVolumes[volume] = true
		status, content := readFile(t, c.MetadataNodes[0].URL("/"+id))
		if slices.Contains(deletedImportedIDs, id) {
			require.Equal(t, http.StatusNotFound, status, id)
		} else if require.Equal(t, fields[1], fmt.Sprint(status), id); status == http.StatusOK {
			require.Equal(t, fields[len(fields)-1], fmt.Sprintf("%x", sha256.Sum256([]byte(content))), id)
		}
	}
	require.Len(t, checkedVolumes, len(volumes))
}

func importLastVolume(c *cluster.Cluster) {
	c.RunCommand("import", "--source-stopped", "--volumes", "4", filepath.Join(seaweedDirectory, "a"), filepath.Join(seaweedDirectory, "b"))
}

func TestOpensAClusterWithAnImportAndADeclaredLoss(t *testing.T) {
	c := startArchive(t, historyArchive)
	requireStoredFiles(t, c)
	requireImportedFiles(t, c, "1", "2", "3")
	importLastVolume(c)
	requireAllFiles := func() {
		requireStoredFiles(t, c)
		requireImportedFiles(t, c, "1", "2", "3", "4")
	}
	requireAllFiles()
	require.Contains(t, string(c.RunCommand("admin", "finalize")), "from 3 to ")
	cluster.Kill(c.Nodes()...)
	cluster.Restart(c.Nodes()...)
	requireAllFiles()

	server := c.VolumeServers[0]
	cluster.Stop(server)
	directoryIndex := slices.Index(server.Command, server.DataDirectory)
	server.Command[directoryIndex] = filepath.Join(c.Directory, "lost-disk")
	cluster.Launch(server)
	cluster.WaitUntil(t, waitTimeout, "the lost disk is refused", func() bool {
		status, body := cluster.SendRequest(http.MethodGet, server.URL("/readyz"), nil, "")
		require.NotEqual(t, http.StatusOK, status)
		return strings.Contains(body, "smalti salvage")
	})
	cluster.Kill(server)
	server.Command[directoryIndex] = server.DataDirectory
	cluster.Restart(server)

	rebuildMetadata(t, c)
	requireAllFiles()
}

func TestRollbackKeepsAnImportAndAMoveOfThisRelease(t *testing.T) {
	previous := getReleaseProgram(t, "0.3.0", "smalti")
	c := startArchive(t, historyArchive)
	importLastVolume(c)
	c.RunCommand("admin", "drain", c.VolumeServers[0].Address)
	cluster.Kill(c.Nodes()...)
	setBinary(previous, false, c.Nodes()...)
	cluster.Restart(c.Nodes()...)
	requireStoredFiles(t, c)
	requireImportedFiles(t, c, "1", "2", "3", "4")
}
