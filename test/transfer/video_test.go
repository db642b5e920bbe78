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

// The upload goes over HTTPS, without a retry.
func TestVideoSurvivesPausesAndRestartsOfItsOtherReplicas(t *testing.T) {
	const partCount, extentSize, catchUpTimeout = 5, 4 << 20, 2 * time.Minute
	partSize := int64(6 * extentSize) // More than a coordinator keeps in memory.
	if isFullSize {
		partSize = 1 << 30
	}
	c := cluster.DeployOnFreePorts(t, []string{"a", "b", "c"})
	cluster.Restart(c.Nodes()...)
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes), TLS: c.TLS, Token: c.Token})
	require.NoError(t, err)
	defer store.Close()
	assignment, err := store.Assign(t.Context())
	require.NoError(t, err)

	coordinator, others := c.VolumeServers[0], c.VolumeServers[1:]
	body, sender := io.Pipe()
	defer sender.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, coordinator.URL("/"+assignment.ID), body)
	require.NoError(t, err)
	request.ContentLength = partCount * partSize
	request.Header.Set("Authorization", "Bearer "+assignment.Token)
	reply := startUpload(request, c.TLS)

	hasher := xxh3.New()
	content, sentSize := io.TeeReader(newContent(1, request.ContentLength), hasher), int64(0)
	sendBytes := func(size int64) {
		if _, err := io.CopyN(sender, content, size); err != nil {
			t.Fatalf("the upload ended after %d bytes: %s", sentSize, <-reply)
		}
		sentSize += size
	}
	waitForContent := func(server *cluster.Node) {
		sendTime := time.Now()
		cluster.WaitUntil(t, catchUpTimeout, server.Name()+" has the content so far", func() bool {
			// The coordinator aborts an upload that sends nothing for 30 s, and a catch-up of gigabytes can take longer.
			if time.Since(sendTime) > 20*time.Second {
				sendBytes(extentSize)
				sendTime = time.Now()
			}
			return server.ReadMetric("smalti_volume_streamed_bytes") == float64(sentSize)
		})
	}
	for index, server := range others {
		cluster.Pause(server)
		sendBytes(partSize)
		waitForContent(others[1-index])
		cluster.Resume(server)
	}
	for index, server := range others {
		cluster.Kill(server)
		sendBytes(partSize)
		waitForContent(others[1-index])
		cluster.Restart(server)
		waitForContent(server)
	}
	sendBytes(request.ContentLength - sentSize)
	require.Contains(t, <-reply, "201 Created")

	cluster.Kill(coordinator)
	require.NoError(t, checkFile(t.Context(), store, assignment.ID, hasher.Sum128()))
}
