package transfer

import (
	"io"
	"net/http"
	"testing"
	"time"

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
	initialBytes := measureMemory(c)

	hasher := xxh3.New()
	info, err := store.Upload(t.Context(), io.TeeReader(newContent(1, size), hasher), client.Attributes{})
	require.NoError(t, err)
	require.Equal(t, size, info.Size)
	require.NoError(t, checkFile(t.Context(), store, info.ID, hasher.Sum128()))
	requireServedByAll(t, c, info.ID, hasher.Sum128())
	requireBoundedMemory(t, c, initialBytes)
}

// The replica catches up from a disk once, and later misses the end of the upload. It then serves the file from the others.
func TestLaggingReplicaKeepsMemoryBounded(t *testing.T) {
	const partSize = 80 << 20
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, VolumeSize: "64MiB", DiskSize: "8GiB"})
	assignment, err := newClient(t, c).Assign(t.Context())
	require.NoError(t, err)
	coordinator, lagging, initialBytes := c.VolumeServers[0], c.VolumeServers[1], measureMemory(c)

	hasher := xxh3.New()
	body, sender := io.Pipe()
	defer sender.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, coordinator.URL("/"+assignment.ID), body)
	require.NoError(t, err)
	reply := startUpload(request, nil)
	content := io.TeeReader(newContent(1, 2*partSize), hasher)
	sendPart := func() {
		_, err := io.CopyN(sender, content, partSize)
		require.NoError(t, err)
	}
	cluster.Pause(lagging)
	sendPart()
	cluster.Resume(lagging)
	waitForMetric(t, lagging, "smalti_volume_streamed_bytes", partSize)
	cluster.Pause(lagging)
	sendPart()
	require.NoError(t, sender.Close())
	require.Contains(t, <-reply, "201 Created")
	waitForMetric(t, coordinator, "smalti_volume_missed_copies_total", 1)
	cluster.Resume(lagging)
	requireServedByAll(t, c, assignment.ID, hasher.Sum128())
	requireBoundedMemory(t, c, initialBytes)
}

// waitForMetric polls slowly, because the garbage of each scrape counts toward the peak.
func waitForMetric(t *testing.T, node *cluster.Node, name string, minValue float64) {
	for deadline := time.Now().Add(time.Minute); node.ReadMetric(name) < minValue; time.Sleep(500 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%s of %s is below %v", name, node.Name(), minValue)
	}
}

func measureMemory(c *cluster.Cluster) map[*cluster.Node]int64 {
	residentBytes := map[*cluster.Node]int64{}
	for _, node := range c.Nodes() {
		residentBytes[node] = node.GetMemoryBytes("VmRSS")
	}
	return residentBytes
}

func requireServedByAll(t *testing.T, c *cluster.Cluster, id string, expected xxh3.Uint128) {
	for _, server := range c.VolumeServers {
		response, err := http.Get(server.URL("/" + id))
		require.NoError(t, err)
		digest, err := computeDigest(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, digest, server.Name())
	}
}

func requireBoundedMemory(t *testing.T, c *cluster.Cluster, initialBytes map[*cluster.Node]int64) {
	for _, node := range c.Nodes() {
		addedBytes := node.GetMemoryBytes("VmHWM") - initialBytes[node]
		t.Logf("%s: peak memory %d MiB above idle", node.Name(), addedBytes>>20)
		require.Less(t, addedBytes, int64(64<<20), node.Name())
	}
}
