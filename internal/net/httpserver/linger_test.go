package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/admission"
)

func TestRefusedBodiesDoNotCountAsConnections(t *testing.T) {
	config := newTestConfig(serveScript)
	config.Admission = admission.NewController(admission.Config{MaxConnections: 2, ThreadCount: 1})
	_, address := startServer(t, config)
	for range 4 {
		conn, reader := sendText(t, address, "PUT /ignore HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000000\r\n\r\n")
		readResponse(t, reader)
		require.NoError(t, conn.SetDeadline(time.Time{}))
		go func() {
			for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = conn.Write(make([]byte, drainStep))
			}
		}()
	}
	require.Eventually(t, func() bool {
		conn, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		defer conn.Close()
		status, _, _ := readResponse(t, reader)
		return status == http.StatusOK
	}, testTimeout, 10*time.Millisecond)
}

func TestDiscardingABodyIgnoresTheDeadlineOfTheHandler(t *testing.T) {
	_, address := startServer(t, newTestConfig(func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now())
	}))
	conn, reader := sendText(t, address, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\n")
	readResponse(t, reader)
	_, err := io.WriteString(conn, "bodyGET / HTTP/1.1\r\nHost: h\r\n\r\n")
	require.NoError(t, err)
	status, _, _ := readResponse(t, reader)
	require.Equal(t, http.StatusOK, status)
}
