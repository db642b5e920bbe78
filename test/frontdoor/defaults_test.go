package frontdoor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultsAreSafe(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start(t)
	d.runOnBothRoutes(t, "resumable protocols", testResumableProtocols)
	d.runOnBothRoutes(t, "unclean paths", testUncleanPaths)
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
		if response.StatusCode == 307 {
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
