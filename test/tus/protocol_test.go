package tus

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func checkResumption(t *testing.T, first, second gatewayClient) {
	options := first.expectStatus(http.StatusOK, http.MethodOptions, "/files/", nil)
	require.Equal(t, "creation,creation-with-upload,termination,expiration", options.Get("Tus-Extension"))
	require.Equal(t, "17179869184", options.Get("Tus-Max-Size"))

	content, metadata := generateContent(9<<20), encodeMetadata("filename", "é.mp4", "filetype", "video/mp4", "album", "")
	created := first.expectStatus(http.StatusCreated, http.MethodPost, "/files", content[:1000],
		"Upload-Length", "9437184", "Upload-Metadata", metadata, "Content-Type", chunkType)
	target, isAbsolute := strings.CutPrefix(created.Get("Location"), "http://"+first.node.Address)
	require.True(t, isAbsolute)
	require.Equal(t, 1000, created.getOffset())
	expiry, err := http.ParseTime(created.Get("Upload-Expires"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(24*time.Hour), expiry, time.Hour)

	described := second.describeUpload(target)
	require.Equal(t, []string{"1000", "9437184", strings.TrimSpace(metadata), "no-store", ""}, []string{
		described.Get("Upload-Offset"), described.Get("Upload-Length"), described.Get("Upload-Metadata"), described.Get("Cache-Control"), described.Get(fileIDHeader),
	})
	second.expectPatch(http.StatusConflict, target, 999, content[:1])
	require.Equal(t, 1000, second.expectPatch(http.StatusNoContent, target, 1000, nil).getOffset())
	second.expectStatus(http.StatusNoContent, http.MethodPost, target, content[1000:2000], append(listPatchHeaders(1000), "X-HTTP-Method-Override", "PATCH")...)
	// The body has no length, so it is chunked.
	finished := first.sendRequest(http.MethodPatch, target, io.MultiReader(bytes.NewReader(content[2000:])), listPatchHeaders(2000)...)
	require.Equal(t, len(content), finished.getOffset(), "%s", finished.body)
	fileID := finished.Get(fileIDHeader)
	file := second.expectContent(fileID, content)
	require.Equal(t, "video/mp4", file.Get("Content-Type"))
	require.Contains(t, file.Get("Content-Disposition"), "%C3%A9.mp4")
	require.Equal(t, fileID, second.describeUpload(target).Get(fileIDHeader))
	require.Equal(t, fileID, second.expectPatch(http.StatusNoContent, target, len(content), nil).Get(fileIDHeader))

	first.expectStatus(http.StatusNoContent, http.MethodDelete, target, nil)
	second.expectStatus(http.StatusNotFound, http.MethodHead, target, nil)
	second.expectContent(fileID, content)
	second.expectContent(first.expectCreation(http.StatusCreated, "", 0).Get(fileIDHeader), nil)
}

func checkRefusals(t *testing.T, g gatewayClient) {
	for _, refusal := range []struct {
		status       int
		query, cause string
		headers      []string
	}{
		{400, "?collection=missing", "missing", nil},
		{400, "?collection=.uploads", ".uploads", nil},
		{400, "?ttl=soon", "ttl", nil},
		{400, "?maxSize=5", "maxSize", nil},
		{400, "?collection=a", "both", []string{"Upload-Metadata", encodeMetadata("collection", "b")}},
		{400, "", "base64", []string{"Upload-Metadata", "collection private"}},
		{400, "", "limit of 8192", []string{"Upload-Metadata", encodeMetadata("a", strings.Repeat("a", 6200))}},
		{400, "", "Upload-Concat", []string{"Upload-Concat", "partial"}},
		{400, "", "Content-Encoding", []string{"Content-Encoding", "gzip"}},
		{412, "", "Tus-Resumable", []string{"Tus-Resumable", "0.2.2"}},
	} {
		var reply struct{ Error, Code string }
		require.NoError(t, json.Unmarshal(g.expectCreation(refusal.status, refusal.query, 1, refusal.headers...).body, &reply))
		require.Contains(t, reply.Error, refusal.cause)
		require.NotEqual(t, "internal", reply.Code)
	}
	g.expectCreation(http.StatusBadRequest, "", -1)
	g.expectCreation(http.StatusRequestEntityTooLarge, "", 16<<30+1)
	g.expectStatus(http.StatusNotImplemented, http.MethodPost, "/files/", nil, "Upload-Defer-Length", "1")
	target := g.createUpload("", 2)
	g.expectPatch(http.StatusNoContent, target, 0, []byte("a"))
	g.expectPatch(http.StatusRequestEntityTooLarge, target, 1, []byte("bc"))
	g.expectStatus(http.StatusMethodNotAllowed, http.MethodGet, target, nil)
	g.expectStatus(http.StatusNotFound, http.MethodHead, target[:len(target)-32]+strings.Repeat("0", 32), nil)
	g.expectStatus(http.StatusNotFound, http.MethodHead, "/files/upload", nil)
	g.expectStatus(http.StatusNoContent, http.MethodDelete, target, nil)
	g.expectPatch(http.StatusNotFound, target, 1, []byte("b"))
}

func checkCollections(t *testing.T, c *cluster.Cluster, first, second gatewayClient) {
	c.RunCommand("admin", "collection", "create", "stories", "--private", "--quota", "1KiB")
	content := generateContent(2000)
	byQuery := first.createUpload("?collection=stories", len(content))
	byMetadata := first.createUpload("", len(content), "Upload-Metadata", encodeMetadata("collection", "stories"))
	second.expectStatus(http.StatusUnauthorized, http.MethodGet, "/"+second.expectPatch(http.StatusNoContent, byQuery, 0, content).Get(fileIDHeader), nil)
	cluster.WaitUntil(t, time.Minute, "the quota refuses a creation", func() bool {
		return first.sendRequest(http.MethodPost, "/files/?collection=stories", nil, "Upload-Length", "1").status == http.StatusInsufficientStorage
	})
	// Each metadata node notices the usage by itself, so this copy may still succeed.
	reply := second.sendRequest(http.MethodPatch, byMetadata, bytes.NewReader(content), listPatchHeaders(0)...)
	if reply.status != http.StatusNoContent {
		require.Equal(t, http.StatusServiceUnavailable, reply.status, "%s", reply.body)
		require.Contains(t, string(reply.body), "can be resumed once there is space")
	}
	reply = second.sendRequest(http.MethodHead, byMetadata, nil)
	require.Contains(t, []int{http.StatusLocked, http.StatusOK}, reply.status)
	c.RunCommand("admin", "collection", "set", "stories", "--quota", "1GiB")
	second.expectStatus(http.StatusUnauthorized, http.MethodGet, "/"+first.describeUpload(byMetadata).Get(fileIDHeader), nil)
}

func TestCreationChecksTheToken(t *testing.T) {
	t.Parallel()
	c := cluster.DeployWithIndex(t, []string{"a", "b", "c"})
	g := gatewayClient{t, c.NewGateway(0)}
	g.node.Environment = nil
	cluster.Restart(append(c.Nodes(), g.node)...)
	c.RunCommand("admin", "collection", "create", "stories", "--private")
	issueToken := func(scope string) []string {
		return []string{"Authorization", "Bearer " + strings.TrimSpace(string(c.RunCommand("token", scope, "--setup-dir", filepath.Join(c.Directory, "setup"))))}
	}
	assignToken := issueToken("assign")
	g.expectCreation(http.StatusUnauthorized, "", 1)
	g.expectCreation(http.StatusForbidden, "", 1, issueToken("monitor")...)
	// The path alone authorizes the other requests.
	g.expectContent(g.expectPatch(http.StatusNoContent, g.createUpload("", 1, assignToken...), 0, []byte("a")).Get(fileIDHeader), []byte("a"))

	assigned := g.expectStatus(http.StatusOK, http.MethodGet, "/dir/assign?collection=stories&count=2&maxSize=5&contentType=video/*", nil, assignToken...)
	uploadToken := assigned.Get("Authorization")
	listHeaders := func(token, contentType string) []string {
		return []string{"Authorization", token, "Upload-Metadata", encodeMetadata("filetype", contentType)}
	}
	permitted := listHeaders(uploadToken, "video/mp4")
	g.expectCreation(http.StatusRequestEntityTooLarge, "", 6, permitted...)
	g.expectCreation(http.StatusForbidden, "", 5, listHeaders(uploadToken, "text/html")...)
	g.expectCreation(http.StatusForbidden, "", 5, "Authorization", uploadToken)
	withoutLimits, _, _ := strings.Cut(uploadToken, ".")
	g.expectCreation(http.StatusUnauthorized, "", 6, listHeaders(withoutLimits, "video/mp4")...)
	g.expectCreation(http.StatusBadRequest, "?collection=other", 5, permitted...)
	for range 2 {
		target := g.createUpload("", 5, permitted...)
		g.expectStatus(http.StatusUnauthorized, http.MethodGet, "/"+g.expectPatch(http.StatusNoContent, target, 0, []byte("video")).Get(fileIDHeader), nil)
		g.expectStatus(http.StatusNoContent, http.MethodDelete, target, nil)
	}
	require.Contains(t, string(g.expectCreation(http.StatusForbidden, "", 5, permitted...).body), "already created 2 uploads")

	t.Run("limited token of the gateway", func(t *testing.T) {
		token := c.RunCommand("admin", "token", "create", "stories-app", "--scope", "api", "--collection", "stories")
		tokenPath := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(tokenPath, token, 0o600))
		limited := gatewayClient{t, c.NewGateway(1)}
		limited.node.Environment, limited.node.Command = nil, append(limited.node.Command, "--token-file", tokenPath)
		cluster.Restart(limited.node)
		require.Contains(t, string(limited.expectCreation(http.StatusForbidden, "?collection=stories", 1, assignToken...).body), "--token-file")
	})
}

func TestClusterWithoutAnIndexNamesTheCause(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, ExtraArguments: []string{"--gateways=1"}})
	g := gatewayClient{t, c.Gateways[0]}
	require.Contains(t, string(g.expectCreation(http.StatusNotImplemented, "", 1).body), "the cluster has no name index")
	g.expectStatus(http.StatusNotImplemented, http.MethodHead, "/files/"+strings.Repeat("0", 48), nil)
}

func TestHeadInAnOutageMakesClientsWait(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g := gatewayClient{t, c.Gateways[0]}
	target := g.createUpload("", 2)
	g.node.Command = append(g.node.Command, "--retry-timeout", "1s")
	cluster.Restart(g.node)
	cluster.Kill(c.IndexNodes...)
	require.Equal(t, "1", g.expectStatus(http.StatusLocked, http.MethodHead, target, nil).Get("Retry-After"))
	g.expectPatch(http.StatusServiceUnavailable, target, 0, []byte("a"))
}

func TestHeadPastTheConnectionLimitMakesClientsWait(t *testing.T) {
	t.Parallel()
	g := gatewayClient{t, startCluster(t).Gateways[0]}
	target := g.createUpload("", 2)
	g.node.Command = append(g.node.Command, "--max-connections", "64")
	cluster.Restart(g.node)
	for range 70 {
		connection, err := net.Dial("tcp", g.node.Address)
		require.NoError(t, err)
		defer connection.Close()
		_, err = connection.Write([]byte("PUT /submit HTTP/1.1\r\nHost: gateway\r\nContent-Length: 100000\r\n\r\n" + strings.Repeat("a", 1000)))
		require.NoError(t, err)
	}
	status := http.StatusOK
	cluster.WaitUntil(t, time.Minute, "the gateway refuses a HEAD", func() bool {
		status = g.sendRequest(http.MethodHead, target, nil).status
		return status != http.StatusOK
	})
	require.Equal(t, http.StatusLocked, status)
}
