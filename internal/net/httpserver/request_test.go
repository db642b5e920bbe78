package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectIsRefused(t *testing.T) {
	_, address := startServer(t, newTestConfig(serveScript))
	for _, requestLine := range []string{"CONNECT photos.example:443/healthz", "CONNECT photos.example:443", "CONNECT /healthz", "connect /healthz"} {
		_, reader := sendText(t, address, requestLine+" HTTP/1.1\r\nHost: h\r\n\r\n")
		status, _, closes := readResponse(t, reader)
		require.Equal(t, http.StatusNotImplemented, status, requestLine)
		require.True(t, closes)
	}
}

func TestTimeoutWithinAHeaderLineGets408(t *testing.T) {
	config := newTestConfig(serveScript)
	config.HeaderTimeout = 50 * time.Millisecond
	_, address := startServer(t, config)
	_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHos")
	status, _, _ := readResponse(t, reader)
	require.Equal(t, http.StatusRequestTimeout, status)
}
