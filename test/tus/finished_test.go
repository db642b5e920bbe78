package tus

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func checkDeletedFile(t *testing.T, c *cluster.Cluster, first, second gatewayClient) {
	c.RunCommand("admin", "collection", "create", "drafts", "--private")
	for _, query := range []string{"", "?collection=drafts"} {
		target := first.createUpload(query, 5)
		fileID := first.expectPatch(http.StatusNoContent, target, 0, []byte("video")).Get(fileIDHeader)
		require.Equal(t, fileID, second.describeUpload(target).Get(fileIDHeader))
		first.expectStatus(http.StatusAccepted, http.MethodDelete, "/"+fileID, nil)
		second.expectStatus(http.StatusNotFound, http.MethodHead, target, nil)
		second.expectPatch(http.StatusNotFound, target, 5, nil)
		second.expectStatus(http.StatusNoContent, http.MethodDelete, target, nil)
	}
}

// checkOrphans follows the manual's procedure while a client has not yet learned the id of its file.
func checkOrphans(t *testing.T, c *cluster.Cluster, g gatewayClient) {
	finishUpload := func(target string) string {
		return g.expectPatch(http.StatusNoContent, target, 0, []byte("video")).Get(fileIDHeader)
	}
	pending, terminated := g.createUpload("", 5), g.createUpload("", 5)
	pendingID, terminatedID, knownID := finishUpload(pending), finishUpload(terminated), finishUpload(g.createUpload("", 5))
	var orphan struct{ FID string }
	require.NoError(t, json.Unmarshal(g.expectStatus(http.StatusCreated, http.MethodPost, "/submit", []byte("video")).body, &orphan))
	orphanID := orphan.FID
	g.expectStatus(http.StatusNoContent, http.MethodDelete, terminated, nil)
	candidatesPath, exportPath := filepath.Join(t.TempDir(), "candidates"), filepath.Join(t.TempDir(), "export")
	require.NoError(t, os.WriteFile(candidatesPath, []byte(pendingID+"\n"+terminatedID+"\n"+orphanID+"\n"+knownID+"\n"), 0o600))
	require.NoError(t, os.WriteFile(exportPath, []byte(knownID+"\n"), 0o600))
	arguments := []string{"ls", "--candidates", candidatesPath, "--except", exportPath}
	require.Equal(t, orphanID+"\n", string(c.RunCommand(arguments...)))

	// An upload may have reported its id after this export, and expired since.
	require.NoError(t, os.Chtimes(candidatesPath, time.Time{}, time.Now().Add(-26*time.Hour)))
	output, err := c.NewCommand(arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "predates the start")
	require.NoError(t, os.Chtimes(exportPath, time.Time{}, time.Now().Add(-25*time.Hour)))
	output, err = c.NewCommand(arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "above the index's upload-expiry")
}

func checkIgnoredHeaders(t *testing.T, g, _ gatewayClient) {
	target := g.createUpload("", 5)
	for _, name := range []string{"Upload-Checksum", "Content-MD5", "Content-Digest", "If-Match", "If-None-Match"} {
		reply := g.expectStatus(http.StatusBadRequest, http.MethodPatch, target, []byte("video"), append(listPatchHeaders(0), name, "x")...)
		require.Contains(t, strings.ToLower(string(reply.body)), strings.ToLower(name))
	}
	require.Zero(t, g.describeUpload(target).getOffset())
}

func checkExcessBytes(t *testing.T, g, _ gatewayClient) {
	sendChunked := func(target string, offset int, body []byte) int {
		return g.sendRequest(http.MethodPatch, target, io.MultiReader(bytes.NewReader(body)), listPatchHeaders(offset)...).status
	}
	for _, size := range []int{3, 2 << 20} { // The second size is that of a whole part.
		target, content := g.createUpload("", size), generateContent(size+1)
		require.Equal(t, http.StatusRequestEntityTooLarge, sendChunked(target, 0, content))
		reply := g.describeUpload(target)
		require.Empty(t, reply.Get("Smalti-File-Id"))
		offset := reply.getOffset()
		require.Equal(t, http.StatusNoContent, sendChunked(target, offset, content[offset:size]))

		g.expectPatch(http.StatusRequestEntityTooLarge, target, size, content[size:])
		require.Equal(t, http.StatusRequestEntityTooLarge, sendChunked(target, size, content[size:]))
		require.Equal(t, http.StatusNoContent, sendChunked(target, size, nil))
		g.expectContent(g.expectPatch(http.StatusNoContent, target, size, nil).Get("Smalti-File-Id"), content[:size])
	}
}

// checkClassOfAssign runs in a cluster without credentials.
func checkClassOfAssign(t *testing.T, c *cluster.Cluster, g gatewayClient) {
	c.RunCommand("admin", "collection", "create", "letters", "--private")
	assignToken := func(node *cluster.Node, query string) []string {
		reply := gatewayClient{t, node}.expectStatus(http.StatusOK, http.MethodGet, "/dir/assign?"+query, nil)
		return []string{"Authorization", reply.Get("Authorization")}
	}
	for _, node := range []*cluster.Node{c.MetadataNodes[0], g.node} {
		for _, query := range []string{"collection=letters", "collection=letters&maxSize=5"} {
			token := assignToken(node, query)
			fileID := g.expectPatch(http.StatusNoContent, g.createUpload("", 5, token...), 0, []byte("video")).Get(fileIDHeader)
			g.expectStatus(http.StatusUnauthorized, http.MethodGet, "/"+fileID, nil)
			g.expectCreation(http.StatusForbidden, "", 5, token...)
		}
	}

	permanent := g.createUpload("", 5, assignToken(g.node, "collection=letters")...)
	c.RunCommand("admin", "collection", "set", "letters", "--ttl", "48h")
	longLived, unspecified := g.createUpload("", 5, assignToken(g.node, "collection=letters")...), g.createUpload("?collection=letters", 5)
	c.RunCommand("admin", "collection", "set", "letters", "--ttl", "24h")
	for _, target := range []string{permanent, longLived} {
		require.Contains(t, string(g.expectPatch(http.StatusBadRequest, target, 0, []byte("video")).body), "ttl")
		g.expectStatus(http.StatusBadRequest, http.MethodHead, target, nil)
	}
	g.expectPatch(http.StatusNoContent, unspecified, 0, []byte("video"))
	c.RunCommand("admin", "collection", "set", "letters", "--ttl", "48h")
	require.NotEmpty(t, g.describeUpload(longLived).Get(fileIDHeader))
}

func TestLocationLeadsThroughTheProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	direct, proxied := gatewayClient{t, c.Gateways[0]}, gatewayClient{t, c.Gateways[1]}
	requireLocation := func(expected string, g gatewayClient, headers ...string) {
		location, err := url.Parse(g.expectCreation(http.StatusCreated, "", 1, headers...).Get("Location"))
		require.NoError(t, err)
		resolved := (&url.URL{Scheme: "https", Host: "browser.example"}).ResolveReference(location)
		require.Regexp(t, "^"+expected+"/files/[0-9a-f]{48}$", resolved.String())
	}
	requireLocation("http://"+direct.node.Address, direct)
	requireLocation("https://"+direct.node.Address, direct, "X-Forwarded-For", "192.0.2.1")
	requireLocation("http://"+direct.node.Address, direct, "X-Forwarded-For", "192.0.2.1", "X-Forwarded-Proto", "http")
	proxied.node.Command = append(proxied.node.Command, "--public-address", "https://example.com/media")
	cluster.Restart(proxied.node)
	requireLocation("https://example.com/media", proxied)
}
