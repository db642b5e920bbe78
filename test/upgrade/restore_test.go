package upgrade

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRestoreWithTheFirstReleaseIsRefused(t *testing.T) {
	previous := getReleaseProgram(t, "0.1.0", "smalti")
	c := cluster.Start(t, cluster.Options{Binary: previous, MetadataNodeCount: 3, VolumeServerCount: 3})
	cluster.Kill(c.Nodes()...)
	for _, node := range c.Nodes() {
		node.BackUpDisk()
	}
	setBinary(cluster.BuildBinary(t), true, c.Nodes()...)
	cluster.Launch(c.Nodes()...)
	repeatCommand(t, c, "admin", "finalize")
	var clients [2]*client.Client // The second has no cached location.
	for index := range clients {
		var err error
		clients[index], err = client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
		require.NoError(t, err)
		defer clients[index].Close()
	}
	file, err := clients[0].Upload(t.Context(), strings.NewReader("saved"), client.Attributes{})
	require.NoError(t, err)

	cluster.Kill(c.MetadataNodes...)
	for _, node := range c.MetadataNodes {
		node.RollBackDisk()
		setBinary(previous, false, node)
	}
	cluster.Restart(c.MetadataNodes...)
	for _, server := range c.VolumeServers { // All replicas together may serve the file without the log.
		status, body := cluster.SendRequest(http.MethodGet, server.URL("/"+file.ID), nil, "")
		require.True(t, status == http.StatusServiceUnavailable || status == http.StatusOK && body == "saved", "%d %s", status, body)
	}
	cluster.Kill(c.VolumeServers[0])
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = clients[1].Stat(ctx, file.ID)
	require.Error(t, err)
	require.NotErrorIs(t, err, client.ErrNotFound)
	for _, server := range c.VolumeServers[1:] {
		status, body := cluster.SendRequest(http.MethodGet, server.URL("/"+file.ID), nil, "")
		require.Equal(t, http.StatusServiceUnavailable, status, body)
	}
	status, body := cluster.SendRequest(http.MethodGet, c.MetadataNodes[0].URL("/dir/lookup?fileId="+file.ID), nil, "")
	knownbug.ExpectFailure(t, "Metadata hosts are restored together with the binary of 0.1.0", `Should not be: 404`, func(t require.TestingT) {
		require.NotEqual(t, http.StatusNotFound, status, body)
	})
}
