package faults

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// timeoutSlack is how much earlier or later than documented a connection may be closed.
const timeoutSlack = 15 * time.Second

// TestDocumentedLimits checks the size limits and timeouts of docs/security.md at a node of
// each role. It waits for real timeouts, so it runs only with the other long tests.
func TestDocumentedLimits(t *testing.T) {
	cluster.RequireNamespaces(t)
	c := cluster.DeployOnFreePorts(t, []string{"rack1", "rack2", "rack3"})
	gateway := c.NewGateway(0)
	cluster.Restart(append(c.Nodes(), gateway)...)
	cluster.WaitUntil(t, progressTimeout, "the cluster is healthy", func() bool { return c.NewCommand("status", "--check").Run() == nil })
	headers := " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + c.Token + "\r\n"
	const formHeaders = "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: 5000\r\n\r\n"

	var running sync.WaitGroup
	defer running.Wait()
	for _, node := range []*cluster.Node{c.MetadataNodes[0], c.VolumeServers[0], gateway} {
		sendText := func(t *testing.T, text string) net.Conn {
			connection, err := net.Dial("tcp", node.Address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			if node != gateway && text != "" {
				connection = tls.Client(connection, &tls.Config{RootCAs: c.TLS.RootCAs, ServerName: node.Host()})
			}
			_, err = io.WriteString(connection, text)
			require.NoError(t, err)
			return connection
		}
		checkRefusal := func(name, request string, expectedStatus int) {
			t.Run(fmt.Sprint(node.Role, "/", name), func(t *testing.T) { requireRefusal(t, sendText(t, request), expectedStatus) })
		}
		checkTimeout := func(name, request string, timeout time.Duration) {
			running.Go(func() {
				t.Run(fmt.Sprint(node.Role, "/", name), func(t *testing.T) { requireTimeout(t, sendText(t, request), timeout) })
			})
		}

		checkRefusal("large headers", "GET /healthz"+headers+"Padding: "+strings.Repeat("x", 24<<10)+"\r\n\r\n", http.StatusRequestHeaderFieldsTooLarge)
		checkRefusal("large file", "POST /submit"+headers+"Content-Length: 17179869185\r\n\r\n"+strings.Repeat("x", 9<<20), http.StatusRequestEntityTooLarge)
		if node.Role != cluster.RoleVolume {
			checkRefusal("large form", "POST /dir/assign"+headers+formHeaders+strings.Repeat("x", 5000), http.StatusRequestEntityTooLarge)
		}
		if node != gateway {
			checkTimeout("no handshake", "", 10*time.Second)
		}
		checkTimeout("unfinished headers", "GET /healthz"+headers, 10*time.Second)
		checkTimeout("idle connection", "GET /healthz"+headers+"\r\n", 75*time.Second)
		checkTimeout("stalled body", "POST /submit"+headers+"Content-Length: 100\r\n\r\nx", 30*time.Second)
	}
}

func requireRefusal(t *testing.T, connection net.Conn, expectedStatus int) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(progressTimeout)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	var body struct{ Error, Code string }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
	require.Equal(t, expectedStatus, response.StatusCode, body)
	require.NotEmpty(t, body.Error)
	require.NotEmpty(t, body.Code, body)
}

// requireTimeout requires that the node closes the connection after about timeout.
func requireTimeout(t *testing.T, connection net.Conn, timeout time.Duration) {
	start := time.Now()
	require.NoError(t, connection.SetReadDeadline(start.Add(timeout+timeoutSlack)))
	reply, err := io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Greater(t, time.Since(start), max(timeout/2, timeout-timeoutSlack), "%s", reply)
}
