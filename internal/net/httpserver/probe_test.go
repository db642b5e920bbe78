package httpserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProbesDoNotChangeTheResponse(t *testing.T) {
	_, address := startServer(t, newTestConfig(func(w http.ResponseWriter, r *http.Request) {
		probe, hasProbe := NewProbe(w)
		assert.True(t, hasProbe)
		for range len(statusLinePrefix) {
			assert.NoError(t, probe.SendPrefixByte())
			_, err := probe.WaitForAcknowledgment(r.Context())
			assert.NoError(t, err)
		}
		assert.ErrorContains(t, probe.SendPrefixByte(), "all of its 9 probes")
		http.Error(w, "late", http.StatusConflict)
	}))
	const request = "DELETE / HTTP/1.1\r\nHost: a\r\n\r\n"
	_, reader := sendText(t, address, request+request)
	for range 2 {
		status, body, _ := readResponse(t, reader)
		require.Equal(t, http.StatusConflict, status)
		require.Equal(t, "late\n", body)
	}
}
