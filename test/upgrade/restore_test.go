package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRestoreWithTheFirstReleaseDeniesNoFile(t *testing.T) {
	directory := os.Getenv("SMALTI_TEST_RELEASES")
	if directory == "" {
		t.Skip(`needs the binaries of the earlier releases: run "make test-upgrade"`)
	}
	previous := filepath.Join(directory, "0.1.0", "smalti")
	c := cluster.Start(t, cluster.Options{Binary: previous, MetadataNodeCount: 3, VolumeServerCount: 3})
	u := &upgrade{Cluster: c, t: t}
	cluster.WaitUntil(t, waitTimeout, "a volume is writable", func() bool { return len(u.listWritableVolumes()) > 0 })
	cluster.Kill(c.Nodes()...)
	for _, node := range c.Nodes() {
		node.BackUpDisk()
		node.Command[0] = cluster.BuildBinary(t)
	}
	cluster.Restart(c.Nodes()...)
	c.RunCommand("admin", "finalize")
	lastOldVolume := slices.Max(u.listWritableVolumes())
	cluster.WaitUntil(t, waitTimeout, "only new volumes are writable", func() bool {
		ids := u.listWritableVolumes()
		if len(ids) > 0 && ids[0] <= lastOldVolume {
			c.RunCommand("admin", "seal", fmt.Sprint(ids[0]), "--immediate")
		}
		return len(ids) > 0 && ids[0] > lastOldVolume
	})
	var clients [2]*client.Client // The second has no cached location.
	for index := range clients {
		var err error
		clients[index], err = client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
		require.NoError(t, err)
		defer clients[index].Close()
	}
	file, err := clients[0].Upload(t.Context(), strings.NewReader("saved"), client.Attributes{})
	require.NoError(t, err)
	time.Sleep(time.Second) // Both clients learn the cluster version.

	cluster.Kill(c.MetadataNodes...)
	for _, node := range c.MetadataNodes {
		node.RollBackDisk()
		node.Command[0] = previous
	}
	cluster.Restart(c.MetadataNodes...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = clients[1].Stat(ctx, file.ID)
	require.Error(t, err)
	require.NotErrorIs(t, err, client.ErrNotFound)
	status, body := cluster.SendRequest(http.MethodGet, c.MetadataNodes[0].URL("/dir/lookup?fileId="+file.ID), nil, "")
	knownbug.ExpectFailure(t, "Metadata hosts that are restored with the binary of 0.1.0 answer lookups wrongly", func(t require.TestingT) {
		require.NotEqual(t, http.StatusNotFound, status, body)
	})
}
