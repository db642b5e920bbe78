package frontdoor

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const reloadedMessage = "reloaded the credentials"

// reloadNodes sends SIGHUP, and waits until each node logs expectedMessage.
func (d *deployment) reloadNodes(t *testing.T, expectedMessage string, nodes ...*cluster.Node) {
	for _, node := range nodes {
		countMessages := func() int {
			return strings.Count(readFile(t, filepath.Join(d.Directory, node.Name()+".restarted.log")), expectedMessage)
		}
		previousCount := countMessages()
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
		cluster.WaitUntil(t, waitTimeout, expectedMessage, func() bool { return countMessages() > previousCount })
	}
}

func TestGatewayCredentials(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	addFlags(d.gateway, "--retry-timeout", "1m")
	d.start(t)
	t.Run("reload", d.testTokenReload)
	t.Run("stalled upload", d.testStalledUploadReachesReplica)
	t.Run("metadata outage", d.testTokenCallsAreRetried)
	t.Run("retired upload token", d.testUploadOutlivesItsToken)
}

func (d *deployment) testTokenReload(t *testing.T) {
	c := d.connectToGateway(t)
	reloadToken := func(token, expectedMessage string, expectedStatus int) {
		require.NoError(t, os.WriteFile(d.getSetupPath("gateway/api.token"), []byte(token), 0o600))
		d.reloadNodes(t, expectedMessage, d.gateway)
		c.save("x").delete(d.Token).expect(expectedStatus, "")
	}
	var foreign auth.Authority
	foreign.SetKeys([]*auth.Key{auth.GenerateKey()})
	for range 12 { // The gateway then has a connection to every server.
		c.save("x").delete(d.Token).expect(202, "")
	}
	reloadToken(d.issueToken("assign"), reloadedMessage, 403)
	reloadToken(d.Token, reloadedMessage, 202)
	for _, invalidToken := range []string{"", d.Token[:40], foreign.IssueToken(auth.ScopeAPI, time.Now().Add(time.Hour))} {
		reloadToken(invalidToken, "reload failed", 202)
	}
	reloadToken(d.Token, reloadedMessage, 202)
}

// A volume is sealed once its ids have expired, unless a replica knows of an upload.
func (d *deployment) testStalledUploadReachesReplica(t *testing.T) {
	c, content := d.connectToGateway(t), makeContent(photoSize)
	f := c.assign("")
	conn := c.beginRequest("PUT", f.getURL(), fmt.Sprintf("Content-Length: %d\r\n", len(content)))
	d.waitForUploadAtReplica(t)
	_, err := io.WriteString(conn, content)
	require.NoError(t, err)
	c.receiveReply(conn).expect(201, "")
	f.get().expectContent(200, content)
}

func (d *deployment) waitForUploadAtReplica(t *testing.T) {
	cluster.WaitUntil(t, 25*time.Second, "a volume server has the upload", func() bool {
		return slices.ContainsFunc(d.VolumeServers, func(server *cluster.Node) bool { return server.ReadMetric("smalti_volume_request_memory_bytes") > 0 })
	})
}

func (d *deployment) testTokenCallsAreRetried(t *testing.T) {
	c, token := d.connectToGateway(t), d.issueToken("admin")
	uploaded, deleted := c.assign(""), c.save("x")
	cluster.Pause(d.MetadataNodes...)
	upload := c.beginRequest("PUT", uploaded.getURL(), "Content-Length: 0\r\n")
	deletion := c.beginRequest("DELETE", deleted.getURL(), "Authorization: Bearer "+token+"\r\n")
	time.Sleep(4 * time.Second) // A call to a silent node fails after 2.5 s.
	cluster.Resume(d.MetadataNodes...)
	c.receiveReply(upload).expect(201, "")
	c.receiveReply(deletion).expect(202, "")
}

func (d *deployment) testUploadOutlivesItsToken(t *testing.T) {
	c, content := d.connectToGateway(t), makeContent(videoSize)
	f := c.assign("")
	conn := c.beginRequest("PUT", f.getURL(), fmt.Sprintf("Authorization: Bearer %s\r\nContent-Length: %d\r\n", f.Auth, len(content)))
	_, err := io.WriteString(conn, content[:len(content)-1])
	require.NoError(t, err)
	d.waitForUploadAtReplica(t)
	for _, step := range []string{"add", "activate", "retire"} {
		d.RunCommand("rotate-key", step, "--setup-dir", d.getSetupPath(""))
		d.reloadNodes(t, reloadedMessage, append(d.Nodes(), d.gateway)...)
	}
	for _, server := range d.VolumeServers {
		cluster.Kill(server)
		cluster.Restart(server)
	}
	_, err = io.WriteString(conn, content[len(content)-1:])
	require.NoError(t, err)
	c.receiveReply(conn).expect(201, "")
	f.get().expectContent(200, content)
	for _, size := range []int{smallSize, photoSize} {
		f.put(content[:size]).expect(401, "retired")
	}
}
