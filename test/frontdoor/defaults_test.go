package frontdoor

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDefaultsAreSafe(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start(t)
	d.runOnBothRoutes(t, "resumable protocols", testResumableProtocols)
	d.runOnBothRoutes(t, "unclean paths", testUncleanPaths)
	d.runOnBothRoutes(t, "separate signatures", testSeparateSignatures)
	d.runOnBothRoutes(t, "revalidation", testRevalidation)
	d.runOnBothRoutes(t, "repeated upload", testRepeatedUploadReportsStoredAttributes)
}

func TestOptInSettings(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	for _, node := range append([]*cluster.Node{d.gateway}, d.MetadataNodes...) {
		addFlags(node, "--shared-batch-signatures")
	}
	for _, node := range append([]*cluster.Node{d.gateway}, d.VolumeServers...) {
		addFlags(node, "--cache-max-age", "1h")
	}
	d.start(t).runOnBothRoutes(t, "batches", testBatches)
	d.runOnBothRoutes(t, "caching", func(c caller) {
		require.Equal(c.t, "max-age=3600", c.save("content").get().Header.Get("Cache-Control"))
	})
}

func testSeparateSignatures(c caller) {
	batch := c.assign("?count=2")
	require.Equal(c.t, batch.FIDs[0], batch.FID)
	suffixed := batch.withID(batch.FID + "_1")
	for _, size := range []int{smallSize, photoSize} {
		suffixed.put(makeContent(size)).expect(400, "shared-batch-signatures")
	}
	for _, id := range batch.FIDs {
		batch.withID(id).put(id).expect(201, "")
	}
	suffixed.get().expect(400, "shared-batch-signatures")
	suffixed.delete(c.Token).expect(400, "shared-batch-signatures")
	batch.withID(batch.FIDs[1]).get().expectContent(200, batch.FIDs[1])
}

func testRevalidation(c caller) {
	f := c.save("content")
	etag := f.get().Header.Get("Etag")
	for status, headers := range map[int][]string{200: nil, 206: {"Range", "bytes=1-"}, 304: {"If-None-Match", etag}} {
		require.Equal(c.t, "no-cache", f.get(headers...).expect(status, "").Header.Get("Cache-Control"))
	}
	f.delete(c.Token).expect(202, "")
	f.get("If-None-Match", etag).expectCode(404, "not_found")
}

func testRepeatedUploadReportsStoredAttributes(c caller) {
	for _, size := range []int{smallSize, photoSize, videoSize} {
		f, content := c.assign(""), makeContent(size)
		first := f.withID(f.FID+"?ts=1700000000").put(content, "Content-Type", "image/png", "Content-Disposition", "inline; filename=first.png").expect(201, "first.png")
		for _, headers := range [][]string{nil, {"Content-Type", "image/gif", "Content-Disposition", "inline; filename=second.gif"}} {
			repeated := f.put(content, headers...).expect(201, "")
			require.Equal(c.t, first.body, repeated.body, size)
			require.Equal(c.t, first.Header.Get("Last-Modified"), repeated.Header.Get("Last-Modified"), size)
		}
	}
}

func testResumableProtocols(c caller) {
	formatChunk := func(chunkCount string) string {
		return "--BOUNDARY\r\nContent-Disposition: form-data; name=dztotalchunkcount\r\n\r\n" + chunkCount + "\r\n" + formatForm("a.jpg", "chunk")
	}
	f := c.assign("")
	for _, request := range []struct {
		query, body string
		headers     []string
	}{
		{headers: []string{"Tus-Resumable", "1.0.0", "Upload-Length", "7"}},
		{body: "con", headers: []string{"tus-resumable", "1.0.0", "Content-Type", "application/offset+octet-stream"}},
		{headers: []string{"Upload-Complete", "?0"}},
		{headers: []string{"Upload-Incomplete", "?1"}},
		{headers: []string{"X-Goog-Resumable", "start"}},
		{query: "?uploadType=resumable", body: "{}"},
		{query: "?uploads"},
		{query: "?comp=block&blockid=AA", body: "con"},
		{query: "?resumableTotalChunks=10", body: "con"},
		{body: formatChunk("2"), headers: formHeaders},
	} {
		for target, token := range map[string]string{f.getURL(): f.Auth, "/submit": c.Token, c.VolumeServers[0].URL("/submit"): c.Token} {
			c.send("POST", target+request.query, request.body, bearer(token, request.headers...)...).expect(400, "resumable upload protocol")
		}
	}
	f.get().expectCode(404, "not_found")
	f.put("content", "Upload-Complete", "?1", "Upload-Length", "7").expect(201, "")
	f.get().expectContent(200, "content")
	c.save(formatChunk("1"), formHeaders...).get().expectContent(200, "chunk")
}

func testUncleanPaths(c caller) {
	f := c.save("content")
	for _, prefix := range []string{"//", "///", "/./", "/photos/../"} {
		response := c.send("GET", prefix+f.FID, "")
		if response.StatusCode == http.StatusTemporaryRedirect {
			response = c.send("GET", response.Header.Get("Location"), "")
		}
		response.expectContent(200, "content")
		c.send("GET", f.scheme+f.URL+prefix+f.FID+"/", "").expectContent(200, "content")
		require.NotEmpty(c.t, c.send("GET", prefix+"dir//assign/", "", bearer(c.Token)...).expect(200, "").decode().FID)
		c.send("GET", c.MetadataNodes[0].URL(prefix+"dir/assign"), "").expectCode(401, "unauthenticated")
		c.send("POST", prefix+"submit", "content", bearer(c.Token)...).expect(201, "")
		c.send("GET", prefix+"readyz", "").expect(200, "ready")
	}
}
