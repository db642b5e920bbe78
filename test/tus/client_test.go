// Package tus tests resumable uploads on real processes.
package tus

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	chunkType    = "application/offset+octet-stream"
	fileIDHeader = "Smalti-File-Id"
)

func startCluster(t *testing.T, arguments ...string) *cluster.Cluster {
	return cluster.Start(t, cluster.Options{
		HasIndex: true, MetadataNodeCount: 3, VolumeSize: "1GiB", DiskSize: "64GiB", ExtraArguments: append(arguments, "--gateways=2"),
	})
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

// encodeMetadata takes alternating keys and values.
func encodeMetadata(keysAndValues ...string) string {
	var pairs []string
	for index := 0; index < len(keysAndValues); index += 2 {
		pairs = append(pairs, keysAndValues[index]+" "+base64.StdEncoding.EncodeToString([]byte(keysAndValues[index+1])))
	}
	return strings.Join(pairs, ",")
}

// gatewayClient sends requests to one gateway. Its headers are alternating names and values.
type gatewayClient struct {
	t    *testing.T
	node *cluster.Node
}

type response struct {
	status int
	http.Header
	body []byte
}

func (r response) getOffset() int {
	offset, _ := strconv.Atoi(r.Get("Upload-Offset"))
	return offset
}

// sendRequest returns the status 0 after a network error.
func (g gatewayClient) sendRequest(method, target string, body io.Reader, headers ...string) response {
	request, err := http.NewRequestWithContext(g.t.Context(), method, "http://"+g.node.Address+target, body)
	if !assert.NoError(g.t, err) {
		return response{}
	}
	request.Close = true // Gateways are killed between requests.
	if strings.HasPrefix(target, "/files") {
		request.Header.Set("Tus-Resumable", "1.0.0")
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	assert.NoError(g.t, err)
	return response{reply.StatusCode, reply.Header, content}
}

func (g gatewayClient) expectStatus(status int, method, target string, body []byte, headers ...string) response {
	g.t.Helper()
	reply := g.sendRequest(method, target, bytes.NewReader(body), headers...)
	require.Equal(g.t, status, reply.status, "%s %s %.200q: %.500s", method, target, headers, reply.body)
	return reply
}

func (g gatewayClient) expectCreation(status int, query string, size int, headers ...string) response {
	g.t.Helper()
	return g.expectStatus(status, http.MethodPost, "/files/"+query, nil, append(headers, "Upload-Length", strconv.Itoa(size))...)
}

// createUpload returns the path of the upload.
func (g gatewayClient) createUpload(query string, size int, headers ...string) string {
	g.t.Helper()
	location, err := url.Parse(g.expectCreation(http.StatusCreated, query, size, headers...).Get("Location"))
	require.NoError(g.t, err)
	return location.Path
}

func listPatchHeaders(offset int) []string {
	return []string{"Content-Type", chunkType, "Upload-Offset", strconv.Itoa(offset)}
}

func (g gatewayClient) expectPatch(status int, target string, offset int, chunk []byte) response {
	g.t.Helper()
	return g.expectStatus(status, http.MethodPatch, target, chunk, listPatchHeaders(offset)...)
}

func (g gatewayClient) describeUpload(target string) response {
	g.t.Helper()
	return g.expectStatus(http.StatusOK, http.MethodHead, target, nil)
}

func (g gatewayClient) expectContent(fileID string, expected []byte) response {
	g.t.Helper()
	reply := g.expectStatus(http.StatusOK, http.MethodGet, "/"+fileID, nil)
	require.True(g.t, bytes.Equal(expected, reply.body), "%s has other content, of %d bytes", fileID, len(reply.body))
	return reply
}

// indexClient reads the name index directly.
type indexClient struct {
	t *testing.T
	*indexclient.Client
}

func connectToIndex(t *testing.T, c *cluster.Cluster) indexClient {
	files, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, files.Close()) })
	return indexClient{t, indexclient.Connect(files.MetadataNodes())}
}

func (i indexClient) readUpload(target string) *schema.Upload {
	id, err := hex.DecodeString(path.Base(target))
	require.NoError(i.t, err)
	ctx, cancel := context.WithTimeout(i.t.Context(), time.Minute)
	defer cancel()
	result, err := i.RunQuery(ctx, &schema.Query{Kind: &schema.Query_ListParts{ListParts: &schema.ListParts{Upload: &schema.UploadRef{Id: id}}}})
	require.NoError(i.t, err)
	return result.Upload
}
