package httpserver

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

// A proxy with a slow client reads in bursts, and acknowledges nothing between them.
func TestReaderMayPauseUntilMemoryIsLow(t *testing.T) {
	writeErr := make(chan error, 1)
	config := newTestConfig(newEndlessHandler(writeErr))
	config.StallTimeout = time.Hour // The test runs the checks.
	memory := bufferpool.NewBudget(100)
	config.Admission.WatchReadMemory(memory)
	server, address := startServer(t, config)
	_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	readBurst := func() {
		_, err := io.CopyN(io.Discard, reader, 64<<20)
		require.NoError(t, err)
	}
	runChecks := func(count int) {
		for range count {
			time.Sleep(10 * time.Millisecond)
			server.checkConnections()
		}
	}
	readBurst()
	runChecks(maxWriteCheckCount - 1)
	readBurst()
	require.NoError(t, memory.Reserve(75, bufferpool.ShareStream))
	runChecks(4)
	require.EqualValues(t, stallCheckCount, server.writeCheckLimit)
	require.Eventually(t, func() bool {
		server.checkConnections()
		return len(writeErr) == 1
	}, testTimeout, time.Millisecond)

	memory.Unreserve(75)
	for range 2 * maxWriteCheckCount {
		server.checkConnections()
	}
	require.EqualValues(t, maxWriteCheckCount, server.writeCheckLimit)
}
