package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestStalledDownloadEndsAfterStallTimeout(t *testing.T) {
	writeErr := make(chan error, 1)
	config := newTestConfig(newEndlessHandler(writeErr))
	config.StallTimeout = time.Hour // The test runs the checks.
	server, address := startServer(t, config)
	_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	_, err := reader.ReadByte()
	require.NoError(t, err)
	for range 4 * stallCheckCount { // The first checks may see the buffers fill.
		server.checkConnections()
		time.Sleep(10 * time.Millisecond)
	}
	knownbug.ExpectFailure(t, "A stalled download stays open for up to 5 minutes", `but has 0`, func(t require.TestingT) {
		require.Len(t, writeErr, 1, "the write is still blocked after the checks of four times StallTimeout")
	})
	require.Eventually(t, func() bool {
		server.checkConnections()
		return len(writeErr) == 1
	}, testTimeout, time.Millisecond)
}

// newEndlessHandler returns a handler that writes until that fails, and sends the error to writeErr.
func newEndlessHandler(writeErr chan<- error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		var err error
		for block := make([]byte, 1<<20); err == nil; {
			_, err = w.Write(block)
		}
		writeErr <- err
	}
}
