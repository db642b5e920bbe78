package imports

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestConditionalDeleteGetsNo404WhileAnImportMayBringTheFile(t *testing.T) {
	s, old := startSite(t), startOldCluster(t)
	gateway := s.NewGateway(1)
	gateway.Command = []string{gateway.Command[0], "gateway", "--listen", gateway.Address, "--metadata", strings.Join(cluster.ListAddresses(s.MetadataNodes), ",")}
	cluster.Restart(gateway)
	deleteIfMatch := func(node *cluster.Node, needle fileid.Needle) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, node.URL("/"+needle.String()), nil)
		require.NoError(t, err)
		request.Header.Set("If-Match", "*")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	requireStatus := func(expected int, needle fileid.Needle) {
		t.Helper()
		for _, node := range []*cluster.Node{gateway, s.VolumeServers[0], s.MetadataNodes[0]} {
			var status int
			cluster.WaitUntil(t, waitTimeout, node.Name()+" answers the delete", func() bool {
				status = deleteIfMatch(node, needle)
				return status == expected || status != http.StatusServiceUnavailable
			})
			require.Equal(t, expected, status, "%s at %s", needle, node.Name())
		}
	}
	unmapped, forwarded := newNeedle(1, 2), newNeedle(2, 1)
	requireStatus(http.StatusServiceUnavailable, unmapped)
	s.importFiles(1, map[fileid.Needle]string{newNeedle(1, 1): "content"})
	requireStatus(http.StatusServiceUnavailable, unmapped)
	requireStatus(http.StatusAccepted, newNeedle(1, 1))

	s.RunCommand("admin", "forward", old.URL)
	old.putFile(forwarded, "content")
	requireStatus(http.StatusAccepted, forwarded)
	requireStatus(http.StatusServiceUnavailable, newNeedle(2, 2))

	s.RunCommand("admin", "forward", "--stop", "--force")
	s.RunCommand("admin", "finish-import", "--yes")
	requireStatus(http.StatusNotFound, unmapped)
}
