package httpserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalOfAMalformedHeaderOmitsItsValue(t *testing.T) {
	_, address := startServer(t, newTestConfig(serveScript))
	for _, line := range []string{"Authorization: Bearer secret\x00", "Authorization Bearer secret"} {
		_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n"+line+"\r\n\r\n")
		status, body, _ := readResponse(t, reader)
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, body, "header line")
		require.NotContains(t, body, "secret")
	}
}
