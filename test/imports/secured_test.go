package imports

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestImportIntoARunningClusterWithTokens(t *testing.T) {
	t.Parallel()
	deployed, old := cluster.DeployOnFreePorts(t, []string{"a", "b", "c"}), startOldCluster(t)
	gateway := deployed.NewGateway(0)
	cluster.Restart(append(deployed.Nodes(), gateway)...)
	s := newSite(t, deployed)
	cluster.WaitUntil(t, waitTimeout, "a volume exists", func() bool {
		_, err := s.store.LookupVolume(t.Context(), 1)
		return err == nil
	})
	output, err := s.NewCommand("admin", "reserve", "2").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "expected above the next volume's")
	for range 2 {
		require.Contains(t, string(s.RunCommand("admin", "reserve", "500")), "to 499 are reserved")
	}
	s.RunCommand("admin", "forward", old.URL)
	_, err = s.importer.Open(t.Context(), 1, importclient.Options{})
	require.ErrorIs(t, err, importclient.ErrNotReserved)

	anonymous, err := client.New(client.Config{Addresses: cluster.ListAddresses(s.MetadataNodes), TLS: s.TLS})
	require.NoError(t, err)
	defer anonymous.Close()
	_, err = importclient.New(anonymous).Load(t.Context(), 499)
	require.Contains(t, []rpc.Code{rpc.Unauthenticated, rpc.PermissionDenied}, rpc.CodeOf(err))

	forwarded, imported := newNeedle(498, 1), newNeedle(499, 1)
	old.putFile(forwarded, largeContent)
	s.importFiles(499, map[fileid.Needle]string{imported: largeContent})
	for _, needle := range []fileid.Needle{forwarded, imported} {
		require.ErrorIs(t, anonymous.Delete(t.Context(), needle.String()), client.ErrUnauthorized)
		url, lookupURL := gateway.URL("/"+needle.String()), gateway.URL("/dir/lookup?fileId="+needle.String())
		_, content := s.waitForAnswer(http.MethodGet, url)
		require.True(t, content == largeContent, "%s has the content %.200q", needle, content)
		for _, step := range []struct {
			method, url string
			status      int
		}{
			{http.MethodGet, lookupURL, http.StatusOK}, {http.MethodDelete, url, http.StatusAccepted},
			{http.MethodGet, url, http.StatusNotFound}, {http.MethodGet, lookupURL, http.StatusNotFound},
		} {
			status, body := s.waitForAnswer(step.method, step.url)
			require.Equal(t, step.status, status, "%s %s: %.200s", step.method, step.url, body)
		}
	}
}
