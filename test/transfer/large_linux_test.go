package transfer

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestLargeFileStreamsInBoundedMemory(t *testing.T) {
	size := int64(160 << 20)
	if isFullSize {
		size = 5 << 30
	}
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, VolumeSize: "64MiB", DiskSize: "8GiB"})
	store := newClient(t, c)
	initialBytes := map[*cluster.Node]int64{}
	for _, node := range c.Nodes() {
		initialBytes[node] = node.GetMemoryBytes("VmRSS")
	}

	hasher := xxh3.New()
	info, err := store.Upload(t.Context(), io.TeeReader(newContent(1, size), hasher), client.Attributes{})
	require.NoError(t, err)
	require.Equal(t, size, info.Size)
	require.NoError(t, checkFile(t.Context(), store, info.ID, hasher.Sum128()))
	for _, server := range c.VolumeServers {
		response, err := http.Get(server.URL("/" + info.ID))
		require.NoError(t, err)
		digest, err := computeDigest(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, hasher.Sum128(), digest, server.Name())
	}
	for _, node := range c.Nodes() {
		addedBytes := node.GetMemoryBytes("VmHWM") - initialBytes[node]
		t.Logf("%s: peak memory %d MiB above idle", node.Name(), addedBytes>>20)
		require.Less(t, addedBytes, int64(64<<20), node.Name())
	}
}
