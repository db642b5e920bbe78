package acceptance

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// The source of a move can hold a read lease that outlasts its replica. Files are
// deleted throughout each move, and read at the source before and after.
func TestSourceOfAMoveServesNoDeletedFileUnderAReadLease(t *testing.T) {
	const moveCount, fileCount = 3, 255
	c := cluster.Start(t, cluster.Options{Environment: []string{"SMALTI_READ_LEASE=500ms"}})
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	defer store.Close()

	for range moveCount {
		ids, source := saveFileBatch(t, c, fileCount)
		volume, _, _ := strings.Cut(ids[0], ",")
		move := c.NewCommand("admin", "move", "--immediate", volume, source.Address)
		move.Stderr = t.Output()
		require.NoError(t, move.Start())
		for _, id := range ids[1:] { // The first file keeps the volume from being dropped.
			sendRequest(t, http.MethodGet, source.URL("/"+id), "")
			require.NoError(t, store.Delete(t.Context(), id))
			require.NotEqual(t, http.StatusOK, sendRequest(t, http.MethodGet, source.URL("/"+id), "").StatusCode, id)
		}
		require.NoError(t, move.Wait())
	}
}

// saveFileBatch saves fileCount files in one volume, and returns their ids and one of its servers.
func saveFileBatch(t *testing.T, c *cluster.Cluster, fileCount int) (ids []string, server *cluster.Node) {
	t.Helper()
	batch := assignFiles(t, c, fileCount)
	for i := range fileCount {
		file := batch
		if i > 0 {
			file.FileID += "_" + strconv.Itoa(i)
		}
		uploadFile(t, file, "content")
		ids = append(ids, file.FileID)
	}
	return ids, c.FindNode(batch.Address)
}
