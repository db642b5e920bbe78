// Package frontdoor sends what real HTTP clients send to a secured cluster, directly and through a gateway.
package frontdoor

import (
	"bufio"
	"compress/gzip"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	waitTimeout = 2 * time.Minute
	// The Go client sends these sizes in a frame, as a hedged HTTP request, and as a stream.
	smallSize, photoSize, videoSize = 100, 300 << 10, 9 << 20
)

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

type deployment struct {
	*cluster.Cluster
	gateway *cluster.Node
	http    *http.Client
}

// newDeployment starts no process, so that a test can add flags.
func newDeployment(t *testing.T) *deployment {
	return wrapCluster(cluster.DeployOnFreePorts(t, []string{"a", "b", "c", "d"}), "256MiB")
}

func wrapCluster(c *cluster.Cluster, diskSize string) *deployment {
	for _, server := range c.VolumeServers {
		addFlags(server, "--disk-size", diskSize)
	}
	return &deployment{Cluster: c, gateway: c.NewGateway(0), http: &http.Client{
		Transport:     &http.Transport{TLSClientConfig: c.TLS},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func addFlags(node *cluster.Node, flags ...string) { node.Command = append(node.Command, flags...) }

func (d *deployment) start(t *testing.T) *deployment {
	nodes := append(d.Nodes(), d.gateway)
	for _, node := range nodes {
		addFlags(node, "--threads", "2")
	}
	cluster.Launch(nodes...)
	cluster.WaitUntilReady(nodes...)
	cluster.WaitUntil(t, waitTimeout, "a volume is writable", func() bool {
		return d.connectDirectly(t).send("GET", "/dir/assign", "", bearer(d.Token)...).StatusCode == http.StatusOK
	})
	return d
}

func (d *deployment) getSetupPath(name string) string {
	return filepath.Join(d.Directory, "setup", name)
}

func (d *deployment) issueToken(scope string) string {
	return strings.TrimSpace(string(d.RunCommand("token", scope, "--setup-dir", d.getSetupPath(""))))
}

// caller is an application that starts its requests at baseURL.
type caller struct {
	*deployment
	t               *testing.T
	scheme, baseURL string
}

func (d *deployment) connect(t *testing.T, baseURL string) caller {
	scheme, _, _ := strings.Cut(baseURL, "://")
	return caller{d, t, scheme + "://", baseURL}
}

func (d *deployment) connectDirectly(t *testing.T) caller {
	return d.connect(t, d.MetadataNodes[0].URL(""))
}

func (d *deployment) connectToGateway(t *testing.T) caller { return d.connect(t, d.gateway.URL("")) }

func (d *deployment) runOnBothRoutes(t *testing.T, name string, test func(caller)) {
	t.Run(name+"/direct", func(t *testing.T) { test(d.connectDirectly(t)) })
	t.Run(name+"/gateway", func(t *testing.T) { test(d.connectToGateway(t)) })
}

func bearer(token string, headers ...string) []string {
	return append([]string{"Authorization", "Bearer " + token}, headers...)
}

type reply struct {
	*http.Response
	t    *testing.T
	body string
}

// send takes a URL or a path, and alternating header names and values.
func (c caller) send(method, target, body string, headers ...string) reply {
	c.t.Helper()
	if strings.HasPrefix(target, "/") {
		target = c.baseURL + target
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, target, strings.NewReader(body))
	require.NoError(c.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	request.TransferEncoding = request.Header["Transfer-Encoding"]
	return c.readReply(c.http.Do(request))
}

func (c caller) readReply(response *http.Response, err error) reply {
	c.t.Helper()
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return reply{response, c.t, string(content)}
}

// beginRequest sends a request's head on a new connection. headers ends with a line break.
func (c caller) beginRequest(method, target, headers string) net.Conn {
	parsed, err := url.Parse(target)
	require.NoError(c.t, err)
	var conn net.Conn
	if parsed.Scheme == "https" {
		conn, err = tls.Dial("tcp", parsed.Host, c.TLS)
	} else {
		conn, err = net.Dial("tcp", parsed.Host)
	}
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n%s\r\n", method, parsed.RequestURI(), parsed.Host, headers)
	require.NoError(c.t, err)
	return conn
}

func (c caller) receiveReply(conn net.Conn) reply {
	c.t.Helper()
	return c.readReply(http.ReadResponse(bufio.NewReader(conn), nil))
}

func (r reply) expect(status int, substring string) reply {
	r.t.Helper()
	require.Equal(r.t, status, r.StatusCode, "%.300s", r.body)
	require.True(r.t, strings.Contains(r.body, substring), "%.300q lacks %q", r.body, substring)
	return r
}

func (r reply) expectCode(status int, code string) reply {
	r.t.Helper()
	return r.expect(status, `"code":"`+code+`"`)
}

func (r reply) expectContent(status int, content string) reply {
	r.t.Helper()
	require.True(r.t, r.expect(status, "").body == content, "got other content of %d bytes, expected %d bytes", len(r.body), len(content))
	return r
}

// fields has those of all JSON replies.
type fields struct {
	FID, URL, PublicURL, FileURL, Auth, Name string
	FIDs                                     []string
}

func (r reply) decode() (decoded fields) {
	require.NoError(r.t, json.Unmarshal([]byte(r.body), &decoded))
	return decoded
}

// file is an assigned id.
type file struct {
	caller
	fields
}

func (c caller) assign(query string) file {
	c.t.Helper()
	return file{c, c.send("GET", "/dir/assign"+query, "", bearer(c.Token)...).expect(200, "").decode()}
}

func (f file) withID(id string) file {
	f.FID = id
	return f
}

func (f file) getURL() string { return f.scheme + f.URL + "/" + f.FID }

func (f file) put(body string, headers ...string) reply {
	f.t.Helper()
	return f.send("PUT", f.getURL(), body, bearer(f.Auth, headers...)...)
}

func (f file) get(headers ...string) reply { return f.send("GET", f.getURL(), "", headers...) }

func (f file) delete(token string) reply { return f.send("DELETE", f.getURL(), "", bearer(token)...) }

func (c caller) save(body string, headers ...string) file {
	c.t.Helper()
	f := c.assign("")
	f.put(body, headers...).expect(201, "")
	return f
}

var formHeaders = []string{"Content-Type", "multipart/form-data; boundary=BOUNDARY"}

// formatForm takes the text after "filename=", which may include further header lines.
func formatForm(fileName, content string) string {
	return "--BOUNDARY\r\nContent-Disposition: form-data; name=file; filename=" + fileName + "\r\n\r\n" + content + "\r\n--BOUNDARY--\r\n"
}

func makeContent(size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return string(content)
}

func compress(content string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, _ = io.WriteString(writer, content)
	_ = writer.Close()
	return compressed.String()
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
