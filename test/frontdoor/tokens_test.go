package frontdoor

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func testBatches(c caller) {
	batch := c.assign("?count=4")
	require.Len(c.t, batch.FIDs, 4)
	for index, id := range batch.FIDs {
		suffixed, separate := batch.withID(fmt.Sprint(batch.FID, "_", index)), batch.withID(id)
		content := makeContent([]int{smallSize, photoSize}[index%2] + index)
		response := []file{suffixed, separate}[index/2].put(content).expect(201, "")
		require.Equal(c.t, id, response.decode().FID)
		require.NotContains(c.t, response.body, batch.FID)
		suffixed.get().expectContent(200, content)
		separate.get().expectContent(200, content)
	}
	// The signature of one id opens neither the next key nor the batch.
	const macLength = 16
	mac := batch.FIDs[0][len(batch.FID)-macLength:]
	batch.withID(batch.FIDs[0]+"_1").get().expect(400, "batch index")
	for _, other := range []string{batch.FIDs[1], batch.FID} {
		batch.withID(other[:len(other)-macLength]+mac).get().expect(404, "signature")
	}
	next := c.assign("")
	next.Auth = batch.Auth
	next.put("x").expect(403, "another file id")
}

func testTokenLimits(c caller) {
	for _, size := range []int{smallSize, photoSize} {
		f, content := c.assign(fmt.Sprintf("?maxSize=%d&contentType=Image/*,+video/mp4", size)), makeContent(size)
		image := []string{"Content-Type", "image/png"}
		f.put(content+"x", image...).expectCode(413, "too_large")
		f.put(content+"x", append(image, "Transfer-Encoding", "chunked")...).expectCode(413, "too_large")
		f.put(compress(strings.Repeat("0", 2*size)), append(image, "Content-Encoding", "gzip")...).expectCode(413, "too_large")
		for _, contentType := range []string{"", "text/html", "video/mp4x", "image/png;a=b,text/html"} {
			f.put(content, "Content-Type", contentType).expect(403, "permits only image/*, video/mp4")
		}
		stripped := f
		stripped.Auth, _, _ = strings.Cut(f.Auth, ".")
		stripped.put(content).expect(401, "signature")
		f.get().expect(404, "")
		f.put(formatForm("a.jpg", content), formHeaders...).expect(201, `"mime":"image/jpeg"`)
	}
	for _, parameter := range []string{"maxSize=0", "maxSize=", "maxSize=big", "contentType=jpeg", "contentType="} {
		c.send("GET", "/dir/assign?"+parameter, "", bearer(c.Token)...).expectCode(400, "invalid_argument")
	}

	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes), TLS: c.TLS})
	require.NoError(c.t, err)
	defer store.Close()
	f := c.assign("?maxSize=1&contentType=image/png")
	assignment := client.Assignment{ID: f.FID, Token: f.Auth}
	_, err = store.Put(c.t.Context(), assignment, strings.NewReader("xx"), client.Attributes{ContentType: "image/png"})
	require.ErrorIs(c.t, err, client.ErrTooLarge)
	_, err = store.Put(c.t.Context(), assignment, strings.NewReader("x"), client.Attributes{ContentType: "text/html"})
	require.ErrorIs(c.t, err, client.ErrUnauthorized)
}

func testAssignScope(c caller) {
	token := c.issueToken("assign")
	c.send("GET", "/dir/assign", "", bearer(token)...).expect(200, "auth")
	c.send("POST", "/submit", "x", bearer(token)...).expect(201, "")
	c.send("GET", "/metrics", "", bearer(token)...).expect(403, "scope")
	c.send("GET", "/debug/pprof/", "", bearer(token)...).expect(403, "scope")
	c.send("GET", "/dir/assign", "", bearer(c.issueToken("monitor"))...).expect(403, "scope")
	f := c.save("x")
	f.delete(token).expect(403, "scope")
	f.delete(f.Auth).expect(403, "scope")
	f.get().expectContent(200, "x")
}

// The client follows each redirect without its Authorization header.
func (d *deployment) testRedirects(t *testing.T) {
	c := d.connectDirectly(t)
	for _, isInQuery := range []bool{false, true} {
		f, other := c.assign(""), c.save("other")
		locations := c.send("GET", "/dir/lookup?volumeId="+f.FID, "").body
		for _, node := range slices.DeleteFunc(d.Nodes(), func(node *cluster.Node) bool { return strings.Contains(locations, node.Address) }) {
			getLocation := func(method, token string) string {
				target, headers := node.URL("/"+f.FID+"?dl=true"), bearer(token)
				if isInQuery {
					target, headers = target+"&jwt="+token, nil
				}
				location := c.send(method, target, "", headers...).expect(307, "").Header.Get("Location")
				require.NotContains(t, location, d.Token)
				require.Contains(t, location, "dl=true")
				return location
			}
			uploadURL, readURL, deleteURL := getLocation("PUT", f.Auth), getLocation("GET", d.Token), getLocation("DELETE", d.Token)
			_, deleteToken, _ := strings.Cut(deleteURL, "jwt=")
			other.delete(deleteToken).expect(403, "another file id")
			c.send("GET", "/dir/assign", "", bearer(deleteToken)...).expect(403, "scope")
			c.send("DELETE", node.URL("/"+f.FID), "", bearer(f.Auth)...).expect(403, "scope")
			c.send("PUT", node.URL("/"+f.FID), "", bearer(d.Token)...).expect(403, "scope")
			if node.Role == cluster.RoleVolume {
				c.send("PUT", uploadURL, "x").expect(201, "")
				c.send("GET", readURL, "").expectContent(200, "x")
				c.send("DELETE", deleteURL, "").expect(202, "")
			}
		}
		f.get().expect(404, "deleted")
	}
}

func (d *deployment) testLending(t *testing.T) {
	c := d.connectToGateway(t)
	f := file{c, c.send("GET", "/dir/assign", "", "Sec-Fetch-Mode", "cors").expect(200, "").decode()}
	require.Equal(t, d.gateway.Address, f.URL)
	requests := [][2]string{{"GET", "/dir/assign"}, {"POST", "/submit"}, {"PUT", "/" + f.FID}, {"DELETE", "/" + f.FID}, {"GET", "/metrics"}}
	_, port, _ := net.SplitHostPort(d.gateway.Address)
	for _, header := range [][]string{
		{"X-Forwarded-For", "192.0.2.1"}, {"Forwarded", "for=192.0.2.1"}, {"X-Real-IP", "192.0.2.1"}, {"Via", "1.1 proxy"},
		{"Origin", "null"}, {"Sec-Fetch-Site", "cross-site"}, {"Host", "rebound.example:" + port}, {"Host", "localhost"},
	} {
		for _, request := range requests {
			c.send(request[0], request[1], "", header...).expect(401, "does not use its own")
		}
	}
	strict := d.NewGateway(1)
	strict.Environment = nil // It has only the settings that "smalti init" writes.
	overridden := d.NewGateway(2)
	addFlags(overridden, "--lend-token", "--require-token")
	cluster.Restart(strict, overridden)
	for _, request := range requests {
		c.send(request[0], overridden.URL(request[1]), "").expect(401, "with --require-token")
		c.send(request[0], strict.URL(request[1]), "").expect(401, "without --lend-token")
	}
	d.connect(t, strict.URL("")).save(makeContent(photoSize)).get().expect(200, "")

	c.send("PUT", f.getURL(), "x").expect(201, "")
	f.get("Via", "1.1 cdn").expectContent(200, "x")
	c.send("DELETE", f.getURL(), "").expect(202, "")
	c.send("GET", "/metrics", "").expect(200, "smalti_gateway_request_seconds")
	c.send("GET", "/debug/pprof/", "").expect(403, "the gateway's own")
	c.send("GET", "/debug/pprof/", "", bearer(d.issueToken("admin"))...).expect(200, "")
	c.send("GET", "/rpc", "", "Connection", "Upgrade", "Upgrade", "smalti-rpc/1").expect(404, "")
}
