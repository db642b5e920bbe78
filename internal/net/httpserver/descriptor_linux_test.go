package httpserver

import (
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestSpareDescriptorIsHeldBetweenConnections(t *testing.T) {
	goleak.VerifyNone(t) // It waits for the connections of earlier tests, which would free descriptors.
	_, address := startServer(t, newTestConfig(serveScript))
	_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	status, _, _ := readResponse(t, reader)
	require.Equal(t, http.StatusOK, status)
	checks := []func(){prepareResetCheck(t, address), prepareResetCheck(t, address)}
	exhaustDescriptors(t)
	for _, requireReset := range checks {
		requireReset()
		time.Sleep(10 * acceptRetryDelay)
		_, err := os.Open(os.DevNull)
		require.ErrorIs(t, err, syscall.EMFILE)
	}
}
