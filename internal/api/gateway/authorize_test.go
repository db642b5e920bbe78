package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLoopbackPeersAreLocal(t *testing.T) {
	for peer, expected := range map[string]bool{
		"127.0.0.1:5": true, "127.3.0.1:5": true, "[::1]:5": true, "[::ffff:127.0.0.1]:5": true,
		"192.0.2.1:5": false, "[2001:db8::1]:5": false, "": false,
	} {
		request := httptest.NewRequest(http.MethodGet, "http://localhost:9380/dir/assign", nil)
		request.RemoteAddr = peer
		require.Equal(t, expected, findRemoteEvidence(request, "9380") == "", peer)
	}
}
