package s3

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// dropIncomingPackets makes the client look as it does behind a partition: it neither closes nor acknowledges.
// The kernel discards each packet with a TTL below IP_MINTTL. Unlike a socket filter, that option needs no root.
func dropIncomingPackets(t *testing.T, connection net.Conn) {
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 255)
	}))
	require.NoError(t, err)
}

func TestOnlyAReachableClientsDelayedWriteTakesEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	paused, running := newGatewayClient(t, c, 0), newGatewayClient(t, c, 1)
	paused.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	sendRequest := func(method, target string, body []byte) net.Conn {
		request, err := paused.NewRequest(t.Context(), method, target, body)
		require.NoError(t, err)
		connection, err := net.Dial("tcp", c.Gateways[0].S3Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, request.Write(connection))
		return connection
	}

	cluster.Pause(c.Gateways[0])
	dropIncomingPackets(t, sendRequest("DELETE", "/photos/partitioned", nil))
	reachable := sendRequest("PUT", "/photos/reachable", []byte("delayed"))
	time.Sleep(time.Second) // The timeout of the partitioned client.
	for _, target := range []string{"/photos/partitioned", "/photos/reachable"} {
		running.expectStatus(http.StatusOK, "PUT", target, []byte("later"))
	}
	cluster.Resume(c.Gateways[0])
	response, err := http.ReadResponse(bufio.NewReader(reachable), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Equal(t, "delayed", string(running.expectStatus(http.StatusOK, "GET", "/photos/reachable", nil)))
	require.Equal(t, "later", string(running.expectStatus(http.StatusOK, "GET", "/photos/partitioned", nil)))
}
