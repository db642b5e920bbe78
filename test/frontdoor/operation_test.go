package frontdoor

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestGatewayHidesFaultsBetweenAssignAndUpload(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start(t)
	c := d.connectToGateway(t)
	for index, fault := range []struct{ inject, undo func(...*cluster.Node) }{
		{cluster.Pause, cluster.Resume}, {cluster.Kill, cluster.Restart}, {cluster.Restart, cluster.WaitUntilReady}, {cluster.Stop, cluster.Restart},
	} {
		sizes := []int{smallSize, smallSize, smallSize, photoSize, photoSize, photoSize, videoSize}
		// Consecutive keys start at different replicas, and the server of the rack has one.
		batch := c.assign(fmt.Sprintf("?count=%d&rack=%c", len(sizes), 'a'+index))
		faultyNodes := []*cluster.Node{d.VolumeServers[index], d.MetadataNodes[index]}
		fault.inject(faultyNodes...)
		for position, size := range slices.Backward(sizes) {
			f, content := batch.withID(batch.FIDs[position]), makeContent(size)
			f.put(content).expect(201, "")
			f.get().expectContent(200, content)
		}
		c.save("x").delete(d.Token).expect(202, "")
		fault.undo(faultyNodes...)
		cluster.WaitUntilReady(faultyNodes...)
	}
	cluster.Kill(d.MetadataNodes[:3]...)
	c.send("GET", "/readyz", "").expectCode(503, "unavailable")
	startTime := time.Now()
	c.send("POST", d.MetadataNodes[4].URL("/submit"), "x", bearer(d.Token)...).expect(503, "no majority of the metadata nodes answers")
	t.Logf("the refusal of /submit took %v", time.Since(startTime))
}

func TestGatewayStreamsWhenMemoryIsShort(t *testing.T) {
	t.Parallel()
	const memoryLimit = 8 << 20
	d := newDeployment(t)
	addFlags(d.gateway, "--memory-limit", fmt.Sprint(memoryLimit))
	c, content := d.start(t).connectToGateway(t), makeContent(7<<20)
	uploads := map[net.Conn]file{}
	for range 3 {
		f := c.assign("")
		conn := c.beginRequest("PUT", f.getURL(), fmt.Sprintf("Content-Length: %d\r\n", len(content)))
		_, err := io.WriteString(conn, content[:len(content)-1])
		require.NoError(t, err)
		uploads[conn] = f
	}
	for conn, f := range uploads {
		require.Less(t, d.gateway.ReadMetric("smalti_gateway_request_memory_bytes"), float64(memoryLimit))
		_, err := io.WriteString(conn, content[len(content)-1:])
		require.NoError(t, err)
		c.receiveReply(conn).expect(201, "")
		f.get().expectContent(200, content)
	}
	cluster.WaitUntil(t, waitTimeout, "the memory is released", func() bool { return d.gateway.ReadMetric("smalti_gateway_request_memory_bytes") == 0 })
}

// writePublicCertificate returns the flags that serve a certificate for the name.
func (d *deployment) writePublicCertificate(t *testing.T, name string) []string {
	authority := auth.KeyPair{Certificate: []byte(readFile(t, d.getSetupPath("ca.crt"))), PrivateKey: []byte(readFile(t, d.getSetupPath("ca.key")))}
	pair, err := auth.IssueNodeCertificate(authority, name)
	require.NoError(t, err)
	path := d.getSetupPath("public.pem")
	require.NoError(t, os.WriteFile(path, append(pair.Certificate, pair.PrivateKey...), 0o600))
	return []string{"--public-cert-file", path, "--public-key-file", path}
}

func TestPublicNamesAndReload(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	certificateFlags, logPath := d.writePublicCertificate(t, "media.example"), filepath.Join(t.TempDir(), "access.json")
	for _, server := range d.VolumeServers {
		addFlags(server, append(certificateFlags, "--public-address", "HTTPS://Media.example/")...)
	}
	addFlags(d.gateway, "--public-address", "https://media.example", "--access-log", logPath)
	d.start(t)

	d.runOnBothRoutes(t, "public URL", func(c caller) {
		f := c.assign("")
		require.Equal(c.t, "media.example", f.PublicURL)
		require.Equal(c.t, "https://media.example/"+f.FID, c.send("GET", d.MetadataNodes[0].URL("/"+f.FID), "").Header.Get("Location"))
	})
	t.Run("client certificate", func(t *testing.T) {
		for name, expected := range map[string]bool{"media.example": false, "127.0.0.1": true} {
			config, isRequested := d.TLS.Clone(), false
			config.ServerName = name
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
				isRequested = true
				return new(tls.Certificate), nil
			}
			conn, err := tls.Dial("tcp", d.VolumeServers[0].Address, config)
			require.NoError(t, err)
			require.NoError(t, conn.Close())
			require.Equal(t, expected, isRequested, name)
		}
	})
	t.Run("access log", func(t *testing.T) {
		require.NoError(t, os.Rename(logPath, logPath+".1"))
		d.reloadNodes(t, reloadedMessage, d.gateway)
		d.connectToGateway(t).send("POST", "/a%0Ab?jwt="+d.Token, "body").expect(404, "")
		cluster.WaitUntil(t, waitTimeout, "the record", func() bool {
			return strings.Contains(readFile(t, logPath), `"method":"POST","path":"/a\nb","status":404,"request_bytes":4`)
		})
		require.NotContains(t, readFile(t, logPath), d.Token)
	})
	t.Run("key rotation", func(t *testing.T) {
		c := d.connectToGateway(t)
		for _, step := range []string{"add", "activate", "retire"} {
			d.RunCommand("rotate-key", step, "--setup-dir", d.getSetupPath(""))
			d.reloadNodes(t, reloadedMessage, append(d.Nodes(), d.gateway)...)
			c.send("POST", "/submit", "x").expect(201, "")
		}
		c.send("DELETE", "/"+c.send("GET", "/dir/assign", "").decode().FID, "", bearer(d.Token)...).expect(401, "retired")
	})
	t.Run("status with a stale key", func(t *testing.T) {
		for _, step := range []string{"add", "activate"} {
			d.RunCommand("rotate-key", step, "--setup-dir", d.getSetupPath(""))
			d.reloadNodes(t, reloadedMessage, d.MetadataNodes...)
		}
		token := d.issueToken("monitor")
		cluster.WaitUntil(t, waitTimeout, "the dry runs fail", func() bool {
			output, _ := d.NewCommand("status", "--token", token).Output()
			return strings.Contains(string(output), "a new upload token is refused")
		})
	})
}
