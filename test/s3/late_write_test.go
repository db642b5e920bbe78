package s3

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestWriteThatWaitedAtAPausedGatewayDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	paused, running := newGatewayClient(t, c, 0), newGatewayClient(t, c, 1)
	paused.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	paused.expectStatus(http.StatusOK, "PUT", "/photos/kept", []byte("first"))

	cluster.Pause(c.Gateways[0])
	pauseTime := time.Now()
	var connections []net.Conn
	for method, target := range map[string]string{"PUT": "/photos/deleted", "DELETE": "/photos/kept"} {
		request, err := paused.NewRequest(t.Context(), method, target, nil)
		require.NoError(t, err)
		connection, err := net.Dial("tcp", c.Gateways[0].S3Address)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, request.Write(connection))
		// The gateway sees this as it sees a client's timeout, but the test can still wait for the end of the request.
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		connections = append(connections, connection)
	}
	running.expectStatus(http.StatusNoContent, "DELETE", "/photos/deleted", nil)
	running.expectStatus(http.StatusOK, "PUT", "/photos/kept", []byte("second"))
	cluster.Resume(c.Gateways[0])
	// This is the requestTimeout of package admission, less the resolution of the age of a socket's data.
	const minResetAge = timeouts.Promised - timeouts.Request - 60*time.Millisecond
	for _, connection := range connections {
		response, err := io.ReadAll(connection)
		if errors.Is(err, syscall.ECONNRESET) && len(response) == 0 && time.Since(pauseTime) >= minResetAge {
			continue // After a long pause, the gateway refuses a closed connection before it parses the request.
		}
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(response, []byte("HTTP/1.1 503")), "response: %s", response)
	}
	running.expectStatus(http.StatusNotFound, "GET", "/photos/deleted", nil)
	require.Equal(t, "second", string(running.expectStatus(http.StatusOK, "GET", "/photos/kept", nil)))
}
