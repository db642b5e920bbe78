// Package s3 tests the S3 API on the processes of "smalti dev".
package s3

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

func startCluster(t *testing.T) *cluster.Cluster {
	return cluster.Start(t, cluster.Options{HasIndex: true, VolumeSize: "128MiB", DiskSize: "8GiB", ExtraArguments: []string{"--gateways=2"}})
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

// gatewayClient reports each unexpected status as a failure of its test.
type gatewayClient struct {
	s3client.Client
	t *testing.T
}

func newGatewayClient(t *testing.T, c *cluster.Cluster, index int) *gatewayClient {
	return &gatewayClient{s3client.Client{Endpoint: "http://" + c.Gateways[index].S3Address, AccessKey: c.S3AccessKey, SecretKey: c.S3SecretKey}, t}
}

func (g *gatewayClient) expectStatus(status int, method, target string, body []byte, headers ...string) []byte {
	response, err := g.SendRequest(g.t.Context(), method, target, body, headers...)
	if !assert.NoError(g.t, err) {
		return nil
	}
	assert.Equal(g.t, status, response.Status, "%s %s: %.500s", method, target, response.Body)
	return response.Body
}

// hookReader is an empty reader that calls a function.
type hookReader func()

func (h hookReader) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}

func TestGateways(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	newGatewayClient(t, c, 0).expectStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	t.Run("the operator's commands take effect at once", func(t *testing.T) { checkAccessChanges(t, c) })
	t.Run("no request fails with a node of each role", func(t *testing.T) { checkNodeFailures(t, c) })
}

func checkAccessChanges(t *testing.T, c *cluster.Cluster) {
	newGatewayClient(t, c, 0).expectStatus(http.StatusOK, http.MethodPut, "/photos/cat", []byte("cat"))
	client := newGatewayClient(t, c, 1)
	_, err := fmt.Sscanf(string(c.RunCommand("admin", "access-key", "create", "--read-only")), "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", &client.AccessKey, &client.SecretKey)
	require.NoError(t, err)
	client.expectStatus(http.StatusForbidden, http.MethodDelete, "/photos/cat", nil)
	client.expectStatus(http.StatusOK, http.MethodGet, "/photos/cat", nil)
	c.RunCommand("admin", "access-key", "delete", client.AccessKey)
	client.expectStatus(http.StatusForbidden, http.MethodGet, "/photos/cat", nil)

	client.AccessKey = ""
	client.expectStatus(http.StatusForbidden, http.MethodGet, "/photos/cat", nil)
	c.RunCommand("admin", "bucket", "set", "photos", "--public")
	client.expectStatus(http.StatusOK, http.MethodGet, "/photos/cat", nil)
	require.Regexp(t, `photos +public +1 +3 B`, string(c.RunCommand("admin", "bucket", "list")))
	c.RunCommand("admin", "bucket", "set", "photos", "--private")
	client.expectStatus(http.StatusForbidden, http.MethodGet, "/photos/cat", nil)
}

// checkNodeFailures kills the nodes in the middle of a streamed PUT, and between small ones.
func checkNodeFailures(t *testing.T, c *cluster.Cluster) {
	writer, reader := newGatewayClient(t, c, 0), newGatewayClient(t, c, 1)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, stopWorkers := context.WithCancel(t.Context())
	defer stopWorkers()
	var writeCount atomic.Int64
	for _, size := range []int{1, 4096, 300_000} {
		workers.Go(func() {
			for target := fmt.Sprint("/photos/", size); ctx.Err() == nil && !t.Failed(); writeCount.Add(1) {
				content := generateContent(size)
				writer.expectStatus(http.StatusOK, http.MethodPut, target, content)
				assert.True(t, bytes.Equal(content, reader.expectStatus(http.StatusOK, http.MethodGet, target, nil)), "content of %s", target)
			}
		})
	}
	video := generateContent(24 << 20)
	request, err := writer.NewRequest(t.Context(), http.MethodPut, "/photos/video", video)
	require.NoError(t, err)
	killNodes := hookReader(func() { cluster.Kill(c.IndexNodes[0], c.MetadataNodes[0], c.VolumeServers[0]) })
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(video[:16<<20]), killNodes, bytes.NewReader(video[16<<20:])))
	response, err := writer.ExchangeRequest(request)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
	require.True(t, bytes.Equal(video, reader.expectStatus(http.StatusOK, http.MethodGet, "/photos/video", nil)))
	expectedCount := writeCount.Load() + 30
	cluster.WaitUntil(t, time.Minute, "30 more writes have ended", func() bool { return writeCount.Load() >= expectedCount || t.Failed() })
}
