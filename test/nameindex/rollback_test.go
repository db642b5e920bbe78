package nameindex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestVolumeServersDetectARollbackThatTheArchiveMisses(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	t.Run("the gateway ends before the copies", func(t *testing.T) {
		a := newApplication(t, c, "")
		a.createBucket()
		a.waitUntilArchived(c)
	})
	cluster.Kill(c.IndexNodes...)
	for _, node := range c.IndexNodes {
		node.BackUpDisk()
	}
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes), TLS: c.TLS, Token: c.Token})
	require.NoError(t, err)
	defer store.Close()
	storage := clusterfiles.NewArchiveStorage(store)
	earlierFiles, err := storage.ListFiles(t.Context())
	require.NoError(t, err)
	cluster.Restart(c.IndexNodes...)
	c.RunCommand("admin", "access-key", "delete", c.S3AccessKey)

	cluster.Stop(c.IndexNodes...)
	files, err := storage.ListFiles(t.Context())
	require.NoError(t, err)
	for _, file := range files {
		if !slices.ContainsFunc(earlierFiles, func(earlier archive.File) bool { return earlier.ID == file.ID }) {
			require.NoError(t, storage.DeleteFile(t.Context(), file.ID))
		}
	}
	cluster.Stop(c.VolumeServers...)
	cluster.Restart(c.VolumeServers...)
	for _, node := range c.IndexNodes {
		node.RollBackDisk()
	}
	cluster.Launch(c.IndexNodes...)
	waitForProblem(t, c, c.MetadataNodes[0], "has halted")
	require.False(t, slices.ContainsFunc(c.IndexNodes, (*cluster.Node).IsReady), "no node serves the revoked key")
}

func TestRestartedIndexWaitsForTwoStoppedVolumeServers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, HasIndex: true, ExtraArguments: []string{"--garbage-delay=1s", "--gateways=0"}})
	a := newApplication(t, c, "")
	a.createBucket()
	a.waitUntilArchived(c)
	absent := []*cluster.Node{c.AddVolumeServer(), c.AddVolumeServer()} // They have no file of the archive.
	cluster.Restart(absent...)
	cluster.Kill(absent...)
	time.Sleep(3 * time.Second) // The index learns of the new witnesses.
	a.putObject("photo", "content")

	cluster.Kill(c.IndexNodes...)
	cluster.Launch(c.IndexNodes...)
	waitForProblem(t, c, c.MetadataNodes[0], "may know its last writes")
	c.RunCommand("admin", "drain", absent[0].Address, "--no-wait")
	require.Equal(t, "content", a.getObject("photo"))
}
