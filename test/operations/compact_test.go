package operations

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const deletedContent = "the content of a deleted file"

// startWithSmallFile returns a cluster and a file of deletedContent that is under 1% of its writable volume.
func startWithSmallFile(t *testing.T, serverCount int) (c *cluster.Cluster, id fileid.ID, replica *cluster.Node) {
	t.Parallel()
	c = cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: serverCount})
	_, reply := cluster.SendRequest("POST", c.MetadataNodes[0].URL("/dir/assign?count=2"), nil, "")
	batch := decodeJSON[struct {
		URL  string
		FIDs []string
	}](t, []byte(reply))
	liveContent := strings.Repeat("live", 10_000)
	for index, content := range []string{deletedContent, liveContent} {
		status, reply := cluster.SendRequest("PUT", "http://"+batch.URL+"/"+batch.FIDs[index], nil, content)
		require.Equal(t, 201, status, reply)
	}
	cluster.WaitUntil(t, waitTimeout, "three replicas have both files", func() bool {
		return countCopies(t, c, deletedContent) >= 3 && countCopies(t, c, liveContent[:1000]) >= 3
	})
	id, err := fileid.Parse(batch.FIDs[0])
	require.NoError(t, err)
	// A written copy counts as garbage until its sync has ended.
	cluster.WaitUntil(t, waitTimeout, "three replicas have synced both files", func() bool {
		listing := new(protocol.ListVolumeDetailsResponse)
		require.NoError(t, protojson.Unmarshal(c.RunCommand("admin", "volumes", fmt.Sprint(id.Volume), "--json"), listing))
		return !slices.ContainsFunc(listing.Volumes[0].Replicas, func(replica *protocol.ReplicaDetail) bool {
			return replica.SizeBytes-replica.GarbageBytes < uint64(len(liveContent)+len(deletedContent))
		})
	})
	return c, id, c.FindNode(batch.URL)
}

func countDeletedCopies(t *testing.T, c *cluster.Cluster) int {
	return countCopies(t, c, deletedContent)
}

// countCopies returns the number of volume servers that have text in any file.
func countCopies(t *testing.T, c *cluster.Cluster, text string) (serverCount int) {
	for _, server := range c.VolumeServers {
		require.NoError(t, filepath.WalkDir(server.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) { // Directories and removed files have none.
				serverCount++
				return fs.SkipAll
			}
			return nil
		}))
	}
	return serverCount
}

func requireCompleteCompaction(t *testing.T, c *cluster.Cluster, arguments ...string) {
	t.Helper()
	require.Contains(t, string(c.RunCommand(append([]string{"admin", "compact"}, arguments...)...)), "Done.")
	require.Zero(t, countDeletedCopies(t, c))
}

func TestCompactErasesASmallFileDirectlyAfterItsDelete(t *testing.T) {
	c, id, _ := startWithSmallFile(t, 3)
	c.RunCommand("rm", id.String())
	output, diagnostics := requireExit(t, 0, c.NewCommand("admin", "compact", "--min-garbage", "0.5"))
	require.NotContains(t, output, "Done.")
	require.Contains(t, diagnostics, "skipped for --min-garbage: 3")
	requireCompleteCompaction(t, c)
}

func TestCompactFailsWhileAServerIsStopped(t *testing.T) {
	c, id, replica := startWithSmallFile(t, 3)
	cluster.Kill(replica)
	c.RunCommand("rm", id.String())
	output, diagnostics := requireExit(t, cli.ExitFailure, c.NewCommand("admin", "compact", "--min-garbage", "0"))
	require.NotContains(t, output, "Done.")
	require.Contains(t, diagnostics, "server "+replica.Address+": it was not checked")
	require.Equal(t, 1, countDeletedCopies(t, c), "the other replicas are compacted")
	cluster.Restart(replica)
	requireCompleteCompaction(t, c, fmt.Sprint(id.Volume))
}

func TestCompactWaitsForADisplacedCopy(t *testing.T) {
	c, id, replica := startWithSmallFile(t, 3)
	path := filepath.Join(replica.DataDirectory, fmt.Sprintf("displaced-%d-%d-00", id.Volume, id.Key()))
	require.NoError(t, os.WriteFile(path, []byte(deletedContent), 0o600))
	c.RunCommand("rm", id.String())
	requireCompleteCompaction(t, c, "--min-garbage", "0")
}
